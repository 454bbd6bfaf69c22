"""Usage: slow_gateway_link_closes_connection.py BINARY   (needs root)

A connection must stay open if no other connection writes.

Four racks hold a pool with three copies. Gateway g0 has a link of 20 Mbit/s, and its client keeps 128 writes of 16 KiB
outstanding in the first half of a volume. A client of g1 only reads, in the second half.

Environment: CONTROL=1 does not limit the link.
Exit code: 1 if the writer's connection closes or a write fails, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import threading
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
    run_shell,
)


def run_reads():
    client = NbdClient(get_socket_path("g1"), "p/v")
    while True:
        while len(client.pending) < 4:
            client.send_request(READ, 32 * MIB + client.next_cookie * 67 * 4096 % (32 * MIB), 4096)
        client.receive_reply()
        time.sleep(0.01)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, gateway_count=2, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 64MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(64):
        assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    if os.environ.get("CONTROL") != "1":
        run_shell("ip netns exec g0 tc qdisc add dev eth0 root tbf rate 20mbit burst 128k latency 50ms")
    threading.Thread(target=run_reads, daemon=True).start()
    deadline, failure_count = get_time() + 20, 0
    try:
        while get_time() < deadline:
            while len(client.pending) < 128:
                client.send_request(WRITE, client.next_cookie * 67 * 16384 % (32 * MIB), 16384, os.urandom(16384))
            failure_count += client.receive_reply()[1] != 0
    except ConnectionError as error:
        log_message(f"{error}; gateway_exit_code={fleet.processes['g0'].poll()}")
        return 1
    log_message(f"{failure_count=}")
    return 1 if failure_count else 0


run_in_namespaces(run_test)
