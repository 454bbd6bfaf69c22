"""Usage: slow_disk_backlog_fails_requests.py BINARY   (needs root)

A request must succeed while its quorum answers and completes writes, also if one member has a slow disk.

Four racks hold a pool with three copies. The disk of r1s0 becomes slower by SLOWDOWN. A client writes 256 KiB at a
time for 5 s, within the pool's budget. Standbys complete these writes, and all are acknowledged. The load ends, and
r0s0 is killed. A client then sends one request of 4 KiB at a time.
Expected: every request succeeds. Got: EIO after 25 s, while r1s0 still stores the acknowledged writes.

Environment: CONTROL=1 sends no write before the kill. SLOWDOWN (300).
COMMAND=read reads through a second gateway; it needs SLOWDOWN=1000.
Exit code: 1 if a request fails, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from history_support import (
    MIB,
    RANDOM_BYTES,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    get_time,
    log_message,
    run_in_namespaces,
)

SLOWDOWN = int(os.environ.get("SLOWDOWN", "300"))
COMMAND = READ if os.environ.get("COMMAND") == "read" else WRITE
WRITE_BYTES = 256 * 1024


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, gateway_count=2, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 128MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(64):
        assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    time.sleep(2)
    fleet.set_slowdown("r1s0", SLOWDOWN)
    deadline = get_time() + 5
    while get_time() < deadline:
        if os.environ.get("CONTROL") != "1":
            offset = client.next_cookie * 67 * WRITE_BYTES % (48 * MIB)
            assert client.run_request(WRITE, offset, WRITE_BYTES, os.urandom(WRITE_BYTES))[0] == 0, "a write failed"
        time.sleep(0.015)
    fleet.stop_processes(["r0s0"])
    log_message(f"killed r0s0 after write_count={client.next_cookie - 64}")
    client = NbdClient(get_socket_path("g1" if COMMAND == READ else "g0"), "p/v")
    deadline, latencies_s, failure_count = get_time() + 50, [], 0
    while (start_time := get_time()) < deadline:
        offset = 48 * MIB + client.next_cookie * 67 * 4096 % (16 * MIB)
        error_code = client.run_request(COMMAND, offset, 4096, os.urandom(4096) if COMMAND == WRITE else b"")[0]
        latencies_s.append(get_time() - start_time)
        if error_code or latencies_s[-1] > 5:
            log_message(f"{error_code=} latency_s={latencies_s[-1]:.1f}")
        failure_count += error_code != 0
        time.sleep(0.2)
    pool = fleet.get_json("pool show p", {})
    log_message(f"request_count={len(latencies_s)} {failure_count=} max_latency_s={max(latencies_s):.1f}")
    log_message(pool.get("state"), pool.get("reasons"))
    return 1 if failure_count else 0


run_in_namespaces(run_test)
