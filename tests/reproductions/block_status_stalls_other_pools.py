"""One connection's requests stall no other connection and stay within the gateway's memory limit.

A volume of 256 MiB is written in 4 KiB blocks. One connection then sends 2,000 block status requests for the whole
volume at once, well within the limit of 16,384 requests. A client of another pool reads 4 KiB every 5 ms through the
same gateway. Its longest read must stay below 2 s, and the gateway's resident memory below the default limit of 1 GiB.
CONTROL=1 sends 2,000 reads of 1 MiB instead.
Usage: block_status_stalls_other_pools.py BINARY. Exit code 1 if a limit is exceeded, 0 if not, 2 on a set-up error.
"""

import concurrent.futures
import threading
import time

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

VOLUME_BYTES = 256 * MIB
REQUEST_COUNT = 2000
MAX_LATENCY_S = 2
MEMORY_LIMIT_MIB = 1024


def wait_for_requests(handle, max_count=0):
    while handle.aio_in_flight() > max_count:
        handle.poll(100)


def measure_max_latency(handle, stop_event):
    max_latency_s = 0
    while not stop_event.wait(0.005):
        start_time = time.monotonic()
        try:
            handle.pread(4096, 0)
        except nbd.Error as error:
            log_message(f"a read of the other pool failed: {error}")
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    return max_latency_s


def run_test():
    fleet = Fleet(4, 1, capacity="512MiB", iops=40000)
    fleet.create_pool("p", 256, iops=15000)
    fleet.create_pool("other", 16, iops=1000)
    socket_path = start_gateway(fleet, "g0", flags=["--threads", "1"])
    handle = connect_unix(socket_path, "p/v")
    bystander = connect_unix(socket_path, "other/v")
    block = nbd.Buffer.from_bytearray(bytearray(b"x" * 4096))
    for offset in range(0, VOLUME_BYTES, 4096):
        handle.aio_pwrite(block, offset, lambda error: 1)
        wait_for_requests(handle, 64)
    wait_for_requests(handle)
    stop_event, error_codes = threading.Event(), []

    def record_result(error):
        return (error_codes.append(error.value), 1)[1]

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(measure_max_latency, bystander, stop_event)
        start_time, read_buffer = time.monotonic(), nbd.Buffer(MIB)
        try:
            for _ in range(REQUEST_COUNT):
                if IS_CONTROL:
                    handle.aio_pread(read_buffer, 0, record_result)
                else:
                    handle.aio_block_status(VOLUME_BYTES, 0, lambda *_: 0, record_result)
            wait_for_requests(handle)
        finally:
            stop_event.set()
    with open(f"/proc/{fleet.processes['g0'].pid}/status") as status_file:
        peak_memory_mib = next(int(line.split()[1]) for line in status_file if line.startswith("VmHWM")) // 1024
    log_message(
        f"elapsed_s={time.monotonic() - start_time:.1f} failed_request_count={sum(map(bool, error_codes))} "
        f"other_pool_max_latency_s={future.result():.2f} peak_memory_mib={peak_memory_mib}"
    )
    return 1 if future.result() > MAX_LATENCY_S or peak_memory_mib > MEMORY_LIMIT_MIB else 0


exit_with_result(run_test)
