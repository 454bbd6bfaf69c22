"""Usage: one_copy_pool_misses_iops.py BINARY   (needs root)

Three servers with emulated devices admit a pool with one copy and 100% writes. One client sends evenly spaced writes
of 16 KiB, at 97% of the pool's IOPS. There is no fault, so the pool must meet its p99. A refused target is
lowered in steps of 300 IOPS.

With CONTROL=1, the pool has three copies and a third of the IOPS, which gives each server the same writes.
Exit code: 1 if the median latency exceeds the p99 target, 0 otherwise, 2 on a set-up error.
"""

import os
import random
import sys
import threading
import time

from history_support import (
    MIB,
    RANDOM_BYTES,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    get_time,
    log_message,
    run_in_namespaces,
)

WRITE_BYTES = 16384
VOLUME_MIB = 96
P99_MS = 20
DURATION_S = 12


def run_test():
    copies = 3 if os.environ.get("CONTROL") == "1" else 1
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, capacity_mib=400, iops=1000)
    for iops in range(2400 // copies, 0, -300):
        target = f"--capacity {VOLUME_MIB}MiB --iops {iops} --p99 {P99_MS}ms --copies {copies} --write-percent 100"
        if fleet.run_command(f"pool create p {target}").returncode == 0:
            break
    fleet.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    write_count = int(0.97 * iops * DURATION_S)
    send_times, latencies_ms = {}, []

    def receive_replies():
        for _ in range(write_count):
            cookie, error, _ = client.receive_reply()
            if error == 0:
                latencies_ms.append(1000 * (get_time() - send_times[cookie]))

    receiver = threading.Thread(target=receive_replies)
    receiver.start()
    generator, start_time = random.Random(1), get_time()
    for index in range(write_count):
        time.sleep(max(0, start_time + index * DURATION_S / write_count - get_time()))
        send_times[client.next_cookie + 1] = get_time()
        offset = generator.randrange(0, VOLUME_MIB * MIB, WRITE_BYTES)
        client.send_request(WRITE, offset, WRITE_BYTES, RANDOM_BYTES[:WRITE_BYTES])
    receiver.join()
    assert len(latencies_ms) == write_count, "a write failed"
    latencies_ms.sort()
    median_ms, p99_ms = latencies_ms[write_count // 2], latencies_ms[write_count * 99 // 100]
    log_message(
        f"target: {iops} IOPS at p99 {P99_MS} ms; sent {write_count // DURATION_S} IOPS; got: "
        f"{write_count / (get_time() - start_time):.0f} IOPS, median {median_ms:.1f} ms, p99 {p99_ms:.1f} ms"
    )
    return 1 if median_ms > P99_MS else 0


run_in_namespaces(run_test)
