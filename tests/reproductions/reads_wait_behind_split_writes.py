"""Usage: reads_wait_behind_split_writes.py BINARY

One of three racks is down, so reads have a majority and writes have no quorum. A client queues 32 writes of 4 MiB on
one connection, each followed by a 4 KiB read. Each read must complete within 10 s, and each write must fail within
35 s.

CONTROL=1 sends the same bytes as writes of 2 MiB, which the gateway does not split.
Exit code: 1 if a request is late, 0 if none is, 2 on a set-up error.
"""

import time

import nbd

from clients_support import connect_unix, start_gateway
from loopback_fleet import MIB, log_message, make_block
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, run_main

READ_COUNT = 32
BYTES_PER_READ = 4 * MIB
WRITE_BYTES = 2 * MIB if IS_CONTROL else 4 * MIB
READ_OFFSET = 200 * MIB
MAX_READ_LATENCY_S = 10
MAX_WRITE_LATENCY_S = 35
TIMEOUT_S = 110


def run_test():
    fleet = TrackedFleet(3, 1)
    fleet.create_pool("p", 256)
    handle = connect_unix(start_gateway(fleet, "g0"), "p/v")
    handle.pwrite(make_block(1, READ_OFFSET), READ_OFFSET)
    fleet.stop_processes(["r2s0"])
    time.sleep(5)

    payload = nbd.Buffer.from_bytearray(bytearray(b"w" * WRITE_BYTES))
    buffers = [nbd.Buffer(BLOCK_SIZE) for _ in range(READ_COUNT)]
    start_time, read_latencies_s, write_latencies_s = time.monotonic(), [], []

    def make_completion(latencies_s):
        return lambda _: latencies_s.append(round(time.monotonic() - start_time, 1)) or 1

    for index, buffer in enumerate(buffers):
        for offset in range(index * BYTES_PER_READ, (index + 1) * BYTES_PER_READ, WRITE_BYTES):
            handle.aio_pwrite(payload, offset, make_completion(write_latencies_s))
        handle.aio_pread(buffer, READ_OFFSET, make_completion(read_latencies_s))
    while handle.aio_in_flight() and time.monotonic() < start_time + TIMEOUT_S:
        handle.poll(100)
    log_message(f"{read_latencies_s=}")
    log_message(f"{write_latencies_s=}")
    return (
        not handle.aio_in_flight()
        and all(buffer.to_bytearray() == make_block(1, READ_OFFSET) for buffer in buffers)
        and max(read_latencies_s) <= MAX_READ_LATENCY_S
        and max(write_latencies_s) <= MAX_WRITE_LATENCY_S
    )


if __name__ == "__main__":
    run_main(run_test)
