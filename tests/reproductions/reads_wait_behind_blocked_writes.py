"""With fewer racks than copies, reads continue, writes fail after 25 s, and no connection stalls another.

One of three racks is killed. Eight connections each send 16 writes of 2 MiB, as eight QEMU disks would. Another
connection reads 1 MiB of another volume of the pool. The read must complete within 10 s, and the writes must fail
within 35 s.
CONTROL=1 sends writes of 4 KiB.
Usage: reads_wait_behind_blocked_writes.py BINARY. Exit code 1 if a limit is exceeded, 0 if not, 2 on a set-up error.
"""

import concurrent.futures
import time

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

WRITER_COUNT = 8
QUEUE_DEPTH = 16
WRITE_BYTES = 4096 if IS_CONTROL else 2 * MIB
MAX_READ_LATENCY_S = 10
MAX_WRITE_LATENCY_S = 35


def measure_write_latency(handle, first_offset):
    """Returns the time until all QUEUE_DEPTH writes have been answered."""
    start_time = time.monotonic()
    payload = nbd.Buffer.from_bytearray(bytearray(b"w" * WRITE_BYTES))
    for index in range(QUEUE_DEPTH):
        handle.aio_pwrite(payload, first_offset + index * WRITE_BYTES)
    while handle.aio_in_flight() and time.monotonic() < start_time + 150:
        handle.poll(100)
    return time.monotonic() - start_time


def measure_read_latency(handle, length):
    start_time = time.monotonic()
    assert handle.pread(length, 0) == b"r" * length, "the read returned wrong data"
    return time.monotonic() - start_time


def run_test():
    fleet = Fleet(3, 1)
    fleet.create_pool("p", 320, iops=10000, volume_mib=256)
    fleet.run_command("volume", "create", "p/other", "--size", "16MiB", check=True)
    socket_path = start_gateway(fleet, "g0", flags=["--threads", "1"])
    reader = connect_unix(socket_path, "p/other")
    reader.pwrite(b"r" * MIB, 0)
    writers = [connect_unix(socket_path, "p/v") for _ in range(WRITER_COUNT)]
    fleet.stop_processes(fleet.get_rack_servers(0))
    time.sleep(3)
    log_message(f"two of three racks run; a read of 1 MiB takes {measure_read_latency(reader, MIB):.3f} s")
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [
            executor.submit(measure_write_latency, handle, index * 32 * MIB) for index, handle in enumerate(writers)
        ]
        time.sleep(3)
        log_message(f"beside the writes, a read of 4 KiB takes {measure_read_latency(reader, 4096):.3f} s")
        read_latency_s = measure_read_latency(reader, MIB)
        log_message(f"beside the writes, a read of 1 MiB takes {read_latency_s:.3f} s (limit {MAX_READ_LATENCY_S} s)")
        write_latency_s = max(future.result() for future in futures)
    log_message(f"the last write was answered after {write_latency_s:.1f} s (limit {MAX_WRITE_LATENCY_S} s)")
    return 1 if read_latency_s > MAX_READ_LATENCY_S or write_latency_s > MAX_WRITE_LATENCY_S else 0


exit_with_result(run_test)
