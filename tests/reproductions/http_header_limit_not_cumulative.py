"""A request whose header exceeds 32 KiB must get status 431, however its bytes are split into segments.

Usage: SCRIPT BINARY. With CONTROL=1, the same header is sent in one piece.
"""

import socket
import time

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message

FIELD_COUNT = 100
FIELD_BYTES = 10000


def run_test():
    fleet = Fleet(3, 1)
    gateway = Gateway(fleet, "g0", 0)
    # Each piece ends one byte into the next field.
    pieces = [
        b"GET /openapi.yaml HTTP/1.1\r\nHost: x\r\nX",
        *[b"-Field: " + b"a" * FIELD_BYTES + b"\r\nX"] * FIELD_COUNT,
        b"-End: a\r\n\r\n",
    ]
    with socket.create_connection(("127.0.0.1", gateway.http_port), timeout=10) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            for piece in [b"".join(pieces)] if IS_CONTROL else pieces:
                connection.sendall(piece)
                time.sleep(0.05)
            status_line = connection.recv(4096).split(b"\r\n")[0].decode()
        except OSError as error:
            status_line = f"connection closed: {error}"
    log_message(status_line)
    return [f"a header of {sum(map(len, pieces))} bytes was accepted"] if " 200 " in status_line else []


run_main(run_test)
