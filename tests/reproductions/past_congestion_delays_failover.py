"""Usage: past_congestion_delays_failover.py BINARY   (needs root)

The failure of one server must cost a hedge delay, also if the gateway's link was saturated a few seconds earlier.

Four racks hold a pool with three copies. The gateway's link is limited to 20 Mbit/s for 10 s under write load. The
limit is removed, all writes complete, and serial writes are fast for 3 s. Then the disk of one server stalls.

Environment: CONTROL=1 does not limit the link. FAULT=pause pauses the server instead.
Exit code: 1 if a write after the fault fails or takes over MAX_LATENCY_S, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import threading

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

MAX_LATENCY_S = 0.45


def run_writes(client, queue_depth, size, duration_s):
    """Returns (the highest latency in seconds, the number of failed writes)."""
    send_times, max_latency_s, failure_count = {}, 0, 0
    deadline = get_time() + duration_s
    while True:
        while len(send_times) < queue_depth and get_time() < deadline:
            offset = client.next_cookie * 67 * size % (64 * MIB)
            send_times[client.send_request(WRITE, offset, size, RANDOM_BYTES[:size])] = get_time()
        if not send_times:
            return max_latency_s, failure_count
        cookie, error, _ = client.receive_reply()
        max_latency_s = max(max_latency_s, get_time() - send_times.pop(cookie))
        failure_count += error != 0


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 64MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(64):
        assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    if os.environ.get("CONTROL") != "1":
        run_shell("ip netns exec g0 tc qdisc add dev eth0 root tbf rate 20mbit burst 128k latency 50ms")
        threading.Timer(10, run_shell, ["ip netns exec g0 tc qdisc del dev eth0 root"]).start()
    log_message("load:", run_writes(client, 128, 16384, 10))
    log_message("before the fault:", run_writes(client, 1, 4096, 3))
    if os.environ.get("FAULT") == "pause":
        fleet.set_paused(["r0s0"], True)
    else:
        fleet.set_slowdown("r0s0", 100000000)
    max_latency_s, failure_count = run_writes(client, 1, 4096, 5)
    log_message(f"after the fault: {max_latency_s=:.2f} {failure_count=}")
    return 1 if failure_count or max_latency_s > MAX_LATENCY_S else 0


run_in_namespaces(run_test)
