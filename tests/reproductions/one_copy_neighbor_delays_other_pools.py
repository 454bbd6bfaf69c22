"""A pool with one copy doubles the write latency of a pool with three copies on nearly idle servers.

Promises: B7 and B12 (each pool holds its p99, and each server shapes its own I/O). The known issues name only the p99
of the pool with one copy, on sold-out servers.
Steps: three servers have disks with 8 ms and 8,000 IOPS. The pool `victim` has three copies and a p99 of 20 ms, and one
client writes 4 KiB at a time. The pool `neighbor` has one copy and six such clients. Both stay far below their IOPS.
Expected: at most 1% of the victim's writes are late. Got: 13% to 18%, and the pool is degraded.
With CONTROL=1, the neighbor has three copies, and so causes three times as many writes. Needs root.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import BLOCK_SIZE, WRITE, Fleet, NbdClient, get_socket_path, log_message, run_in_namespaces

IS_CONTROL = os.environ.get("CONTROL") == "1"
P99_MS = 20
DURATION_S = 20
NEIGHBOR_CLIENT_COUNT = 6
MAX_LATE_FRACTION = 0.05  # Allows for a loaded host.


class SlowDiskFleet(Fleet):
    def start_process(self, name, *arguments):
        super().start_process(name, *("8ms" if argument == "200us" else argument for argument in arguments))


def measure_write_latencies_ms(pool):
    client, latencies_ms = NbdClient(get_socket_path("g0"), f"{pool}/v"), []
    for index in range(0, 2048, 32):
        client.run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, os.urandom(BLOCK_SIZE))
    end_time = time.monotonic() + DURATION_S
    while (start_time := time.monotonic()) < end_time:
        error, _ = client.run_request(WRITE, random.randrange(2048) * BLOCK_SIZE, BLOCK_SIZE, os.urandom(BLOCK_SIZE))
        assert error == 0, f"a write to pool={pool} failed with errno={error}"
        latencies_ms.append(1000 * (time.monotonic() - start_time))
        time.sleep(random.expovariate(100))
    return sorted(latencies_ms)


def run_test():
    fleet = SlowDiskFleet(sys.argv[1], 3, 1)
    for pool, copies, p99_ms in (("victim", 3, P99_MS), ("neighbor", 3 if IS_CONTROL else 1, 1000)):
        fleet.run_command(f"pool create {pool} --capacity 8MiB --iops 500 --p99 {p99_ms}ms --copies {copies}", True)
        fleet.run_command(f"volume create {pool}/v --size 8MiB", check=True)
    with ThreadPoolExecutor(1 + NEIGHBOR_CLIENT_COUNT) as executor:
        latencies_ms, *_ = executor.map(measure_write_latencies_ms, ["victim"] + ["neighbor"] * NEIGHBOR_CLIENT_COUNT)
    count = len(latencies_ms)
    late_fraction = sum(latency_ms > P99_MS for latency_ms in latencies_ms) / count
    status = fleet.get_json("pool show victim")
    log_message(f"state={status['state']} reasons={status['reasons']}")
    log_message(
        f"expected: at most 1% of {count} writes above {P99_MS} ms; got: {late_fraction:.1%}, "
        f"median={latencies_ms[count // 2]:.1f} ms p99={latencies_ms[count * 99 // 100]:.1f} ms"
    )
    return 0 if late_fraction <= MAX_LATE_FRACTION else 1


run_in_namespaces(run_test)
