"""A fence waits for a congested link although the two other replicas answer, so reads of an idle pool stall.

Promises: gateway.md, Overload (fences wait longer only if a majority needs the overloaded member), and B7.
Steps: three racks hold the pools `bulk` and `victim`, with three copies. The link to r1s0 has 4 Mbit/s, and a client of
g0 keeps 64 writes of 256 KiB to `bulk` outstanding. One client each on g0 and g1 reads 4 KiB at a time from `victim`.
r0s0 is paused for 0.2 s, once every 0.7 s.
Expected: no read takes over 5 s, because r0s0 and r2s0 are a majority. Got: reads on g0 take 10 s and more.

Usage: fence_waits_for_unneeded_slow_link.py BINARY (needs root). CONTROL=1 pauses no server. RATE_MBIT (4).
Exit code: 1 if a read fails or exceeds MAX_LATENCY_S, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import (
    BLOCK_SIZE,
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

IS_CONTROL = os.environ.get("CONTROL") == "1"
RATE_MBIT = int(os.environ.get("RATE_MBIT", "4"))
WRITE_BYTES = 256 * 1024
DURATION_S = 55
MAX_LATENCY_S = 5


class SingleThreadFleet(Fleet):
    """Each gateway has one thread, so that both pools share its links."""

    def start_process(self, name, *arguments):
        arguments = list(arguments)
        if "--threads" in arguments:
            arguments[arguments.index("--threads") + 1] = "1"
        super().start_process(name, *arguments)


def run_writes():
    client = NbdClient(get_socket_path("g0"), "bulk/v", 700)
    while True:
        while len(client.pending) < 64:
            offset = client.next_cookie * 67 * WRITE_BYTES % (32 * MIB)
            client.send_request(WRITE, offset, WRITE_BYTES, RANDOM_BYTES[:WRITE_BYTES])
        client.receive_reply()


def check_reads(gateway, deadline):
    """Returns whether every read succeeded within MAX_LATENCY_S."""
    client, max_latency_s, error = NbdClient(get_socket_path(gateway), "victim/v", 60), 0, 0
    while not error and max_latency_s <= 4 * MAX_LATENCY_S and (start_time := get_time()) < deadline:
        try:
            error = client.run_request(READ, client.next_cookie * 67 * BLOCK_SIZE % MIB, BLOCK_SIZE)[0]
        except TimeoutError:
            error = "timeout"
        max_latency_s = max(max_latency_s, get_time() - start_time)
        time.sleep(0.02)
    log_message(f"{gateway=} read_count={client.next_cookie} {error=} {max_latency_s=:.1f}")
    return not error and max_latency_s <= MAX_LATENCY_S


def run_test():
    fleet = SingleThreadFleet(sys.argv[1], 3, 1, gateway_count=2, capacity_mib=400, iops=20000)
    fleet.run_command("pool create bulk --capacity 80MiB --iops 4000 --p99 50ms", check=True)
    fleet.run_command("pool create victim --capacity 16MiB --iops 500 --p99 500ms", check=True)
    for pool, size_mib in (("bulk", 32), ("victim", 8)):
        fleet.run_command(f"volume create {pool}/v --size {size_mib}MiB", check=True)
        client = NbdClient(get_socket_path("g0"), f"{pool}/v")
        for index in range(size_mib):
            assert client.run_request(WRITE, index * MIB, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the prefill failed"
        client.close()
    run_shell(f"tc qdisc add dev vr1s0 root tbf rate {RATE_MBIT}mbit burst 128k latency 50ms")
    threading.Thread(target=run_writes, daemon=True).start()
    deadline = get_time() + DURATION_S
    with ThreadPoolExecutor() as executor:
        results = [executor.submit(check_reads, gateway, deadline) for gateway in fleet.gateways]
        while not IS_CONTROL and get_time() < deadline:
            time.sleep(0.5)
            fleet.set_paused(["r0s0"], True)
            time.sleep(0.2)
            fleet.set_paused(["r0s0"], False)
    return 0 if all(result.result() for result in results) else 1


run_in_namespaces(run_test)
