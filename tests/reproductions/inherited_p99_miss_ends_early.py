"""Usage: inherited_p99_miss_ends_early.py BINARY   (needs root)

All disks are slow, and every write (one per 6 s) misses the p99. The manager is killed while that continues.
The pool must stay degraded, because `healthy` means that the p99 was met for the last 30 s.

With CONTROL=1, the manager keeps running.
Exit code: 1 if the pool is reported as healthy, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import threading
import time

from history_support import (
    BLOCK_SIZE,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    get_time,
    log_message,
    make_block,
    run_in_namespaces,
    wait_until,
)

P99_S = 0.02
WRITE_INTERVAL_S = 6
WINDOW_WRITE_COUNT = 5


def send_writes(latencies_s: list[float]) -> None:
    client = NbdClient(get_socket_path("g0"), "p/v")
    while True:
        time.sleep(WRITE_INTERVAL_S)
        start_time = get_time()
        client.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 1))
        latencies_s.append(get_time() - start_time)


def run_test() -> int:
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 20ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    for name in fleet.servers:
        fleet.set_slowdown(name, 300)
    latencies_s = []
    threading.Thread(target=send_writes, args=(latencies_s,), daemon=True).start()

    def is_healthy() -> bool:
        return fleet.get_json("pool show p", {}).get("state") == "healthy"

    assert wait_until(lambda: not is_healthy(), 40), "the pool has not missed its p99"
    assert not wait_until(is_healthy, 3), "the pool was healthy before the kill"
    if os.environ.get("CONTROL") != "1":
        manager = fleet.get_json("pool show p")["manager"]
        fleet.stop_processes([manager])
        fleet.start_servers([manager])
    was_healthy = wait_until(is_healthy, 22, 0.2)
    late_count = sum(latency_s > P99_S for latency_s in latencies_s[-WINDOW_WRITE_COUNT:])
    log_message(f"was_healthy={was_healthy}; late_count={late_count} of the last {WINDOW_WRITE_COUNT} writes")
    return 1 if was_healthy and late_count == WINDOW_WRITE_COUNT else 0


run_in_namespaces(run_test)
