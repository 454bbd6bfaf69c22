"""Usage: stalled_writes_time_out_per_volume.py BINARY

One of three racks has a stalled disk, so no write can complete. Six clients, each with its own volume of one pool,
each send 16 writes of 2 MiB. All writes must fail within 35 s.

CONTROL=1 attaches all clients to one volume.
Exit code: 1 if a write is answered late, 0 if none is, 2 on a set-up error.
"""

import concurrent.futures
import time

import nbd

from clients_support import connect_unix, start_gateway
from loopback_fleet import MIB, log_message
from replication_support import IS_CONTROL, EmulatedFleet, run_main

POOL_IOPS = 200
WRITER_COUNT = 6
QUEUE_DEPTH = 16
WRITE_BYTES = 2 * MIB
MAX_WRITE_LATENCY_S = 35
TIMEOUT_S = 120


def measure_write_latency(handle, delay_s):
    """Returns the seconds until all QUEUE_DEPTH writes are answered, or TIMEOUT_S."""
    time.sleep(delay_s)
    start_time = time.monotonic()
    payload = nbd.Buffer.from_bytearray(bytearray(b"w" * WRITE_BYTES))
    for index in range(QUEUE_DEPTH):
        handle.aio_pwrite(payload, index * WRITE_BYTES)
    while handle.aio_in_flight() and time.monotonic() < start_time + TIMEOUT_S:
        handle.poll(100)
    return round(time.monotonic() - start_time, 1)


def run_test():
    fleet = EmulatedFleet(rack_count=3, servers_per_rack=1)
    fleet.create_pool("p", 320, iops=POOL_IOPS, volume_mib=32)
    for index in range(WRITER_COUNT):
        fleet.run_command("volume", "create", f"p/v{index}", "--size", "32MiB", check=True)
    socket_path = start_gateway(fleet, "g0", flags=["--threads", "1"])
    writers = [connect_unix(socket_path, "p/v" if IS_CONTROL else f"p/v{index}") for index in range(WRITER_COUNT)]
    manager = fleet.get_pool("p")["manager"]
    fleet.stall_disk(next(name for name in fleet.servers if name != manager))
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        latencies_s = list(executor.map(measure_write_latency, writers, [3 * index for index in range(WRITER_COUNT)]))
    log_message(f"expected write errors within {MAX_WRITE_LATENCY_S} s; got {latencies_s=}")
    return max(latencies_s) <= MAX_WRITE_LATENCY_S


if __name__ == "__main__":
    run_main(run_test)
