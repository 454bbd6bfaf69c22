"""If a stalled disk rather than a dead server removes the write quorum, large writes still queue in the gateway.

One of three racks has a stalled disk. Eight connections each send 16 writes of 2 MiB, and another connection reads
another volume of the pool. Each read must complete within 10 s, and the writes must fail within 35 s. With CONTROL=1,
that server is killed instead.
"""

import concurrent.futures
import os
import time

import nbd

from clients_support import connect_unix, start_gateway
from loopback_fleet import MIB, log_message, make_block
from replication_support import IS_CONTROL, EmulatedFleet, check_read, run_main

POOL_IOPS = int(os.environ.get("POOL_IOPS", 1000))
WRITER_COUNT = 8
QUEUE_DEPTH = 16
WRITE_BYTES = 2 * MIB
MAX_READ_LATENCY_S = 10
MAX_WRITE_LATENCY_S = 35
TIMEOUT_S = 110


def measure_write_latency(handle, first_offset):
    """Returns the seconds until all QUEUE_DEPTH writes are answered, or TIMEOUT_S."""
    start_time = time.monotonic()
    payload = nbd.Buffer.from_bytearray(bytearray(b"w" * WRITE_BYTES))
    for index in range(QUEUE_DEPTH):
        handle.aio_pwrite(payload, first_offset + index * WRITE_BYTES)
    while handle.aio_in_flight() and time.monotonic() < start_time + TIMEOUT_S:
        handle.poll(100)
    return round(time.monotonic() - start_time, 1)


def main():
    fleet = EmulatedFleet(rack_count=3, servers_per_rack=1)
    fleet.create_pool("p", 320, iops=POOL_IOPS, volume_mib=256)
    fleet.run_command("volume", "create", "p/other", "--size", "16MiB", check=True)
    socket_path = start_gateway(fleet, "g0", flags=["--threads", "1"])
    reader = connect_unix(socket_path, "p/other")
    reader.pwrite(make_block(1, 0), 0)
    writers = [connect_unix(socket_path, "p/v") for _ in range(WRITER_COUNT)]
    manager = fleet.get_pool("p")["manager"]
    failed_server = next(name for name in fleet.servers if name != manager)
    if IS_CONTROL:
        fleet.stop_processes([failed_server])
    else:
        fleet.stall_disk(failed_server)
    time.sleep(3)

    read_results = []
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [
            executor.submit(measure_write_latency, handle, index * 32 * MIB) for index, handle in enumerate(writers)
        ]
        while not all(future.done() for future in futures):
            time.sleep(0.5)
            read_results.append(check_read(reader, 1, 0))
    write_latency_s = max(future.result() for future in futures)
    read_latency_s = max(elapsed_s for _, elapsed_s in read_results)
    read_outcomes = {outcome for outcome, _ in read_results}
    log_message(
        f"expected: reads within {MAX_READ_LATENCY_S} s and write errors within {MAX_WRITE_LATENCY_S} s;",
        f"got: {read_outcomes=} {read_latency_s=} {write_latency_s=}",
    )
    return read_outcomes == {"ok"} and read_latency_s <= MAX_READ_LATENCY_S and write_latency_s <= MAX_WRITE_LATENCY_S


run_main(main)
