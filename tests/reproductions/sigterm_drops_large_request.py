"""On SIGTERM, a gateway answers the requests in progress for up to 5 s.

A client sends one read of 32 MiB, which takes about 1 s on these disks. After 0.1 s, the gateway
receives SIGTERM. The read must complete.
CONTROL=1 uses simple replies, with which the gateway does not split the read.
Usage: sigterm_drops_large_request.py BINARY. Exit code 1 if the read is dropped, 0 if not, 2 on a set-up error.
"""

import os
import signal
import time

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

READ_BYTES = 32 * MIB


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB", iops=1000, bandwidth="10MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", 32, iops=500)
    socket_path = start_gateway(fleet, "g0")
    payload = os.urandom(READ_BYTES)
    connect_unix(socket_path, "p/v").pwrite(payload, 0)
    handle = nbd.NBD()
    handle.set_request_structured_replies(not IS_CONTROL)
    handle.set_export_name("p/v")
    handle.connect_unix(socket_path)
    buffer = nbd.Buffer(READ_BYTES)
    cookie = handle.aio_pread(buffer, 0)
    deadline = time.monotonic() + 0.1
    while time.monotonic() < deadline:
        handle.poll(10)
    assert handle.aio_in_flight(), "the read completed before SIGTERM"
    fleet.send_signal(["g0"], signal.SIGTERM)
    signal_time = time.monotonic()
    try:
        while handle.aio_in_flight():
            handle.poll(100)
        result = "ok" if handle.aio_command_completed(cookie) and buffer.to_bytearray() == payload else "wrong data"
    except nbd.Error as error:
        result = str(error)
    elapsed_s = time.monotonic() - signal_time
    log_message(f"{elapsed_s:.2f} s after SIGTERM: {result}")
    assert result == "ok" or elapsed_s < 4.5, "the read took longer than the shutdown timeout"
    return 0 if result == "ok" else 1


exit_with_result(run_test)
