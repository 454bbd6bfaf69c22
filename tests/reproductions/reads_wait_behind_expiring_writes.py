"""Without a write quorum, reads continue and writes fail after 25 s, also in an outage of more than 25 s.

One of three racks is killed. For 35 s, one connection sends a write of 4 MiB and a read of 4 KiB per second, which is
within the pool's budget. No read may take over 5 s, and no write over 32 s.
CONTROL=1 sends each 4 MiB as two writes of 2 MiB, which the gateway does not split.
Usage: reads_wait_behind_expiring_writes.py BINARY. Exit code 1 if a request is late, 0 if not, 2 on a set-up error.
"""

import time

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

DURATION_S = 35
WRITE_BYTES = (2 if IS_CONTROL else 4) * MIB


def make_callback(latencies):
    start_time = time.monotonic()
    return lambda _: latencies.append(time.monotonic() - start_time) or 1


def run_test():
    fleet = Fleet(3, 1)
    fleet.create_pool("p", 256)
    handle = connect_unix(start_gateway(fleet, "g0"), "p/v")
    handle.pwrite(b"o" * 4 * MIB, 0)
    fleet.stop_processes(["r2s0"])
    time.sleep(3)
    payload = nbd.Buffer.from_bytearray(bytearray(b"w" * WRITE_BYTES))
    read_latencies, write_latencies = [], []
    for index in range(1, DURATION_S + 1):
        for offset in range(index * 4 * MIB, (index + 1) * 4 * MIB, WRITE_BYTES):
            handle.aio_pwrite(payload, offset, make_callback(write_latencies))
        handle.aio_pread(nbd.Buffer(4096), 0, make_callback(read_latencies))
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            handle.poll(20)
    while handle.aio_in_flight():
        handle.poll(100)
    log_message("read latencies in s:", [round(latency) for latency in read_latencies])
    log_message(f"max_read_s={max(read_latencies):.1f} max_write_s={max(write_latencies):.1f}")
    return int(max(read_latencies) > 5 or max(write_latencies) > 32)


exit_with_result(run_test)
