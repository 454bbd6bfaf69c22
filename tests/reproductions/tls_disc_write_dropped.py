"""The requests before NBD_CMD_DISC complete.

No process or link fails. A TLS client opens two connections, as NBD_FLAG_CAN_MULTI_CONN permits. On the first it sends
one write of 4 KiB and NBD_CMD_DISC, which both reach the gateway, and closes the socket. The write must be stored.
CONTROL=1 opens only the first connection.
Usage: tls_disc_write_dropped.py BINARY. Exit code 1 if a write is dropped, 0 if not, 2 on a set-up error.
"""

import socket
import time

import nbd

from clients_support import IS_CONTROL, RawConnection, connect_tls, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message

ROUND_COUNT = 30
NEW_BLOCK = b"N" * 4096


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 32, iops=1000)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    reader = RawConnection(start_gateway(fleet, "g0", port), "p/v")
    dropped_count = 0
    for offset in range(0, ROUND_COUNT * 4096, 4096):
        first = connect_tls(port, "p/v", key_path)
        second = None if IS_CONTROL else connect_tls(port, "p/v", key_path)
        time.sleep(0.1)
        # Sends both requests in one segment. Without network latency, the close wins the race only in some rounds.
        with socket.fromfd(first.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            duplicate.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        first.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), offset)
        first.aio_disconnect(0)
        del first
        time.sleep(0.5)
        dropped_count += reader.read_range(offset, 4096) != NEW_BLOCK
        del second
    log_message(f"{dropped_count} of {ROUND_COUNT} writes were dropped")
    return 1 if dropped_count else 0


exit_with_result(run_test)
