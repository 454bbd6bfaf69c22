"""An oversized HTTP request must be refused, and must not end the gateway and its NBD connections.

The request has no token. Its chunked body ends with one trailer field of TRAILER_BYTES.

Usage: SCRIPT BINARY. With CONTROL=1, the trailer field has 1,000 bytes.
"""

import socket
import time

import nbd

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message

TRAILER_BYTES = 1000 if IS_CONTROL else 70000


def send_request_with_trailer(port):
    """Returns the status line, or the error."""
    with socket.create_connection(("127.0.0.1", port), timeout=10) as connection:
        try:
            connection.sendall(
                b"PUT /api/v1/pools/x HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n"
                b"X-Trailer: " + b"a" * TRAILER_BYTES + b"\r\n\r\n"
            )
            return connection.recv(4096).split(b"\r\n")[0]
        except OSError as error:
            return error


def run_test():
    fleet = Fleet(3, 1)
    fleet.create_pool("db", 16, iops=1000)
    gateway = Gateway(fleet, "g0", 0)
    handle = gateway.connect_unix("db/v")
    handle.pwrite(b"w" * 4096, 0)
    log_message("response:", send_request_with_trailer(gateway.http_port))
    time.sleep(2)
    violations = []
    if (exit_code := fleet.processes["g0"].poll()) is not None:
        violations.append(f"the gateway exited with exit_code={exit_code}: {gateway.read_log().splitlines()[-2:]}")
    try:
        handle.pread(4096, 0)
    except nbd.Error as error:
        violations.append(f"a tenant's read failed: {error}")
    return violations


run_main(run_test)
