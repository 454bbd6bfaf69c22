"""Measure the latency of the hosts themselves, beside a multi-host scenario. Run it on every host.

A sample sends 4 KiB to three random hosts and waits for their echoes, like a write without a gateway or disks.
Each output line has the Unix time and the latency in milliseconds from the scheduled send time. The echo service has
no authentication, so use a private network.
"""

import argparse
import itertools
import random
import socket
import threading
import time
from contextlib import suppress

PAYLOAD_BYTES = 4096
SEQUENCE_BYTES = 8
COPY_COUNT = 3
SAMPLE_INTERVAL_S = 0.2


def serve_echoes(server: socket.socket) -> None:
    while True:
        server.sendto(*server.recvfrom(SEQUENCE_BYTES))


def exchange_payload(client: socket.socket, addresses: list[tuple[str, int]], sequence: int) -> None:
    """Return after the last echo, or after the timeout of client."""
    header = sequence.to_bytes(SEQUENCE_BYTES, "little")
    for address in addresses:
        client.sendto(header.ljust(PAYLOAD_BYTES), address)
    with suppress(TimeoutError):
        for _ in addresses:
            while client.recv(SEQUENCE_BYTES) != header:
                pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="comma-separated addresses")
    parser.add_argument("--listen", required=True, help="the address of this host")
    parser.add_argument("--port", type=int, required=True, help="UDP port, the same on all hosts")
    arguments = parser.parse_args()
    peers = [(socket.gethostbyname(host), arguments.port) for host in arguments.hosts if host != arguments.listen]
    if len(peers) < COPY_COUNT:
        parser.error(f"--hosts has {len(peers)} other hosts, but {COPY_COUNT} are required")
    server, client = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    server.bind((arguments.listen, arguments.port))
    client.settimeout(SAMPLE_INTERVAL_S / 2)
    threading.Thread(target=serve_echoes, args=[server], daemon=True).start()
    start_time = time.monotonic()
    for sequence in itertools.count():
        send_time = start_time + sequence * SAMPLE_INTERVAL_S
        time.sleep(max(0, send_time - time.monotonic()))
        exchange_payload(client, random.sample(peers, COPY_COUNT), sequence)
        print(f"{time.time():.1f} {(time.monotonic() - send_time) * 1000:.1f}", flush=True)


if __name__ == "__main__":
    main()
