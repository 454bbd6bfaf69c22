#!/usr/bin/python3
"""Measure the latency that the hosts alone impose on a hedged write: 4 KiB to four hosts, until the third echo.

Prints one JSON array with a histogram for each 10 s window, in the buckets of nbd_load. A lost request takes 10 s.
"""

import argparse
import json
import math
import random
import select
import socket
import time
from collections import Counter

REQUEST_RATE = 50
WINDOW_S = 10
LOST_LATENCY_S = 10
PEER_COUNT = 4
QUORUM = 3
IDENTIFIER_BYTES = 8
REQUEST_BYTES = 4096


def measure_echoes(local_address: str, addresses: list[str], port: int, duration_s: float) -> list[Counter[int]]:
    endpoint = socket.socket(type=socket.SOCK_DGRAM)
    endpoint.bind((local_address, port))
    peers = [(socket.gethostbyname(address), port) for address in addresses]
    start_time = time.monotonic()
    # The peers start and end at slightly different times.
    next_time, end_time = start_time + 1, start_time + duration_s - 1
    send_times: list[float] = []
    echo_counts: Counter[int] = Counter()
    latencies_s: dict[int, float] = {}
    while (now := time.monotonic()) < end_time + 2:
        if next_time <= min(now, end_time):
            for peer in random.choices(peers, k=PEER_COUNT):
                endpoint.sendto(len(send_times).to_bytes(IDENTIFIER_BYTES).ljust(REQUEST_BYTES), peer)
            send_times.append(next_time)
            next_time += random.expovariate(REQUEST_RATE)
        elif select.select([endpoint], [], [], next_time - now if next_time <= end_time else 0.1)[0]:
            message, sender = endpoint.recvfrom(REQUEST_BYTES)
            if len(message) == REQUEST_BYTES:
                endpoint.sendto(message[:IDENTIFIER_BYTES], sender)
                continue
            index = int.from_bytes(message)
            echo_counts[index] += 1
            if echo_counts[index] == QUORUM:
                latencies_s[index] = time.monotonic() - send_times[index]
    histograms: list[Counter[int]] = [Counter() for _ in range(math.ceil(duration_s / WINDOW_S))]
    for index, send_time in enumerate(send_times):
        bucket = int(8 * math.log2(1e6 * latencies_s.get(index, LOST_LATENCY_S)))
        histograms[int((send_time - start_time) / WINDOW_S)][bucket] += 1
    return histograms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int)
    parser.add_argument("duration_s", type=float)
    parser.add_argument("local_address")
    parser.add_argument("addresses", nargs="+")
    arguments = parser.parse_args()
    histograms = measure_echoes(arguments.local_address, arguments.addresses, arguments.port, arguments.duration_s)
    print(json.dumps([list(histogram.items()) for histogram in histograms]))


if __name__ == "__main__":
    main()
