"""Usage: stalled_disk_and_slow_link_block_reads.py BINARY   (needs root)

Reads must succeed while a majority of the copies is reachable.

Four servers hold a pool with three copies. The link to r1s0 is limited to 10 Mbit/s. One connection keeps 64 writes of
16 KiB outstanding, and another reads 4 KiB at a time from the same range. After 5 s the disk of r0s0 stalls.

Environment: CONTROL=1 does not limit the link. READ_OFFSET_MIB=32 reads blocks that are not being written.
TIMEOUT_S (30) is the timeout of a read.
Exit code: 1 if a read fails or times out, 0 otherwise, 2 on a set-up error.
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

READ_OFFSET = int(os.environ.get("READ_OFFSET_MIB", "0")) * MIB
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "30"))


def run_writes(client, success_times):
    while True:
        while len(client.pending) < 64:
            client.send_request(WRITE, client.next_cookie * 67 * 16384 % (32 * MIB), 16384, RANDOM_BYTES[:16384])
        if client.receive_reply()[1] == 0:
            success_times.append(get_time())


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 80MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    writer = NbdClient(get_socket_path("g0"), "p/v", 700)
    reader = NbdClient(get_socket_path("g0"), "p/v", TIMEOUT_S)
    for index in range(64):
        assert writer.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    if os.environ.get("CONTROL") != "1":
        run_shell("tc qdisc add dev vr1s0 root tbf rate 10mbit burst 128k latency 50ms")
    success_times = [get_time()]
    threading.Thread(target=run_writes, args=(writer, success_times), daemon=True).start()
    threading.Timer(5, fleet.set_slowdown, ["r0s0", 100000000]).start()
    deadline, max_read_s, error = get_time() + 25, 0, 0
    while not error and get_time() < deadline:
        start_time = get_time()
        try:
            error = reader.run_request(READ, READ_OFFSET + reader.next_cookie * 67 * 4096 % (32 * MIB), 4096)[0]
        except TimeoutError:
            error = "timeout"
        max_read_s = max(max_read_s, get_time() - start_time)
        time.sleep(0.02)
    log_message(f"{error=} {max_read_s=:.1f} last_write_age_s={get_time() - success_times[-1]:.1f}")
    return 1 if error else 0


run_in_namespaces(run_test)
