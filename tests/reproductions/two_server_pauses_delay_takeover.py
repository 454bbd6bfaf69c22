"""Usage: two_server_pauses_delay_takeover.py BINARY   (needs root)

A gateway must take over from an unresponsive one after about 1 s, if all servers answer at once.

Three servers hold a pool with three copies. Gateway g1 runs 200 serial reads per second, while one server is paused
twice for 8 s. Two seconds later g0 writes a block and is paused, and g1 reads that block.

Environment: CONTROL=1 pauses the server once.
Exit code: 1 if that read fails or takes over MAX_TAKEOVER_S, 0 otherwise, 2 on a set-up error.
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

MAX_TAKEOVER_S = 4


def run_reads(client, duration_s):
    deadline = get_time() + duration_s
    while get_time() < deadline:
        assert client.run_request(READ, client.next_cookie * 67 * 4096 % (64 * MIB), 4096)[0] == 0, "a read failed"
        time.sleep(0.005)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, gateway_count=2, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 64MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    writer, reader = (NbdClient(get_socket_path(name), "p/v") for name in fleet.gateways)
    run_reads(reader, 2)
    for _ in range(1 if os.environ.get("CONTROL") == "1" else 2):
        fleet.set_paused(["r0s0"], True)
        run_reads(reader, 8)
        fleet.set_paused(["r0s0"], False)
        run_reads(reader, 2)
    assert writer.run_request(WRITE, 0, 4096, RANDOM_BYTES[:4096])[0] == 0, "the write failed"
    fleet.set_paused(["g0"], True)
    start_time = get_time()
    error, data = reader.run_request(READ, 0, 4096)
    takeover_s = get_time() - start_time
    log_message(f"{takeover_s=:.2f} {error=}")
    return 1 if error or data != RANDOM_BYTES[:4096] or takeover_s > MAX_TAKEOVER_S else 0


run_in_namespaces(run_test)
