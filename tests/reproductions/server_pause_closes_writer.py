"""Usage: server_pause_closes_writer.py BINARY   (needs root)

A connection must stay open if no other connection writes, and the pause of one server must fail no request.

Five racks hold a pool with three copies. A client of g0 keeps 16 writes of 256 KiB outstanding in the first half of a
volume. A client of g1 only reads, in the second half. One server is paused for PAUSE_S, up to 50 times.
No link is slow or cut, and no gateway is paused.
Expected: every write succeeds. Got: g0 closes the connection with "another gateway wrote the same block".

Environment: CONTROL=1 pauses no server. PAUSED_COUNT (1), PAUSE_S (1.5).
Exit code: 1 if the writer's connection closes or a write fails, 0 otherwise, 2 on a set-up error.
"""

import os
import random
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
    log_message,
    run_in_namespaces,
)

PAUSED_COUNT = 0 if os.environ.get("CONTROL") == "1" else int(os.environ.get("PAUSED_COUNT", "1"))
PAUSE_S = float(os.environ.get("PAUSE_S", "1.5"))
WRITE_BYTES = 256 * 1024


def run_reads():
    client = NbdClient(get_socket_path("g1"), "p/v")
    while True:
        while len(client.pending) < 16:
            client.send_request(READ, 32 * MIB + client.next_cookie * 67 * 4096 % (32 * MIB), 4096)
        client.receive_reply()
        time.sleep(0.005)


def run_writes(client, failures):
    try:
        while True:
            while len(client.pending) < 16:
                offset = client.next_cookie * 67 * WRITE_BYTES % (32 * MIB)
                client.send_request(WRITE, offset, WRITE_BYTES, os.urandom(WRITE_BYTES))
            if error_code := client.receive_reply()[1]:
                failures.append(os.strerror(error_code))
    except OSError as error:
        failures.append(repr(error))


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=5, servers_per_rack=1, gateway_count=2, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 64MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(64):
        assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    failures = []
    threading.Thread(target=run_reads, daemon=True).start()
    threading.Thread(target=run_writes, args=(client, failures), daemon=True).start()
    for round_index in range(50):
        names = random.sample(fleet.servers, PAUSED_COUNT)
        fleet.set_paused(names, True)
        time.sleep(PAUSE_S)
        fleet.set_paused(names, False)
        time.sleep(1)
        if failures:
            with open(f"{fleet.log_directory}/g0.log") as log_file:
                log_message(f"{round_index=} {names=} {failures[0]}; g0 logs:", log_file.readlines()[-1].strip())
            return 1
    return 0


run_in_namespaces(run_test)
