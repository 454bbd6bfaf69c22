"""After NBD_CMD_DISC the requests complete, unless none does for 10 s.

A client sends 24 reads of 1 MiB and DISC, and shuts down its sending side, as libnbd does. It receives one reply per
second, as on a link of 8 Mbit/s. All replies must arrive.
CONTROL=1 does not shut down the sending side.
Usage: disc_cuts_off_slow_reader.py BINARY. Exit code 1 if a reply is missing, 0 if not, 2 on a set-up error.
"""

import contextlib
import socket
import time

from clients_support import DISC, IS_CONTROL, READ, RawConnection, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

READ_COUNT = 24


def run_test():
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 64)
    connection = RawConnection(start_gateway(fleet, "g0"), "p/v")
    for index in range(READ_COUNT):
        connection.send_request(READ, index * MIB, MIB, cookie=index)
    connection.send_request(DISC)
    if not IS_CONTROL:
        connection.socket.shutdown(socket.SHUT_WR)
    reply_count = 0
    with contextlib.suppress(ConnectionError):
        while reply_count < READ_COUNT:
            error_code, cookie = connection.receive_reply()
            assert error_code == 0, f"the read with cookie={cookie} failed with error_code={error_code}"
            connection.receive_bytes(MIB)
            reply_count += 1
            time.sleep(1)
    log_message(f"received {reply_count} of {READ_COUNT} replies")
    return 1 if reply_count < READ_COUNT else 0


exit_with_result(run_test)
