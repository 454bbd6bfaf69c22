"""Usage: slow_link_amplifies_writes.py BINARY   (needs root)

A slow link to one replica must delay writes, not fail them, while its queue is far below the timeout of 25 s.

Three servers hold a pool with three copies. The link to one server is limited to 10 Mbit/s. One NBD connection keeps
128 writes of 16 KiB outstanding, which that link transmits in 1.7 s. Every write must succeed.

Environment: CONTROL=1 does not limit the link.
Exit code: 1 if a write fails, 0 otherwise, 2 on a set-up error.
"""

import os
import sys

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
    run_shell,
)

WRITE_BYTES = 16384
VOLUME_MIB = 64
QUEUE_DEPTH = 128
DURATION_S = 35


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, capacity_mib=400, iops=20000)
    fleet.run_command(f"pool create p --capacity {VOLUME_MIB}MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(VOLUME_MIB):
        assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    if os.environ.get("CONTROL") != "1":
        run_shell("tc qdisc add dev vr0s0 root tbf rate 10mbit burst 128k latency 50ms")
    send_times, latencies_s, failure_count = {}, [], 0
    deadline = get_time() + DURATION_S
    while send_times or get_time() < deadline:
        while len(send_times) < QUEUE_DEPTH and get_time() < deadline:
            offset = client.next_cookie * 67 * WRITE_BYTES % (VOLUME_MIB * MIB)
            send_times[client.send_request(WRITE, offset, WRITE_BYTES, RANDOM_BYTES[:WRITE_BYTES])] = get_time()
        cookie, error, _ = client.receive_reply()
        latencies_s.append(get_time() - send_times.pop(cookie))
        failure_count += error != 0
    latencies_s.sort()
    log_message(
        f"write_count={len(latencies_s)} {failure_count=} "
        f"median_s={latencies_s[len(latencies_s) // 2]:.1f} max_s={latencies_s[-1]:.1f}"
    )
    return 1 if failure_count else 0


run_in_namespaces(run_test)
