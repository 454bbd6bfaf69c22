"""Usage: stalled_disk_hangs_writes_past_timeout.py BINARY   (needs root)

A write must fail after about 25 s if a stalled disk leaves no write quorum.

Three servers hold a pool with three copies. One has a link of 100 Mbit/s, and its disk stalls while the pool is idle.
Then a client keeps 32 writes of 1 MiB outstanding, until the first 32 are answered.

Environment: CONTROL=1 does not limit the link. RATE (100mbit), TIMEOUT_S (45).
Exit code: 1 if one of these writes has no reply after TIMEOUT_S, 0 otherwise, 2 on a set-up error.
"""

import contextlib
import os
import sys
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
    run_shell,
)

RATE = os.environ.get("RATE", "100mbit")
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "45"))


def send_write(client):
    return client.send_request(WRITE, client.next_cookie * 3 % 32 * MIB, MIB, RANDOM_BYTES[:MIB])


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, capacity_mib=400, iops=20000)
    fleet.run_command("pool create p --capacity 64MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("volume create p/v --size 64MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(64):
        assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
    if os.environ.get("CONTROL") != "1":
        run_shell(f"tc qdisc add dev vr0s0 root tbf rate {RATE} burst 128k latency 50ms")
    fleet.set_slowdown("r0s0", 100000000)
    time.sleep(1)  # The server polls the slowdown file.
    start_time = get_time()
    cookies = {send_write(client) for _ in range(32)}
    with contextlib.suppress(TimeoutError):
        while cookies and get_time() < start_time + TIMEOUT_S:
            client.socket.settimeout(max(0.1, start_time + TIMEOUT_S - get_time()))
            cookies.discard(client.receive_reply()[0])
            send_write(client)
    log_message(f"{RATE=} unanswered_count={len(cookies)} elapsed_s={get_time() - start_time:.1f}")
    return 1 if cookies else 0


run_in_namespaces(run_test)
