"""A connection closes only for a takeover, a revocation or a failed multi-part read, not for unread replies.

A TLS client sends 16 reads of 2 MiB, and then reads nothing from its socket for 75 s, as a stopped process does. Its
host stays reachable. Afterwards the reads must complete.
CONTROL=1 uses the Unix socket.
Usage: paused_tls_client_disconnected.py BINARY. Exit code 1 if a read fails, 0 if not, 2 on a set-up error.
"""

import time

import nbd

from clients_support import IS_CONTROL, connect_tls, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import MIB, Fleet, log_message

READ_COUNT = 16
PAUSE_DURATION_S = 75


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 64)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    socket_path = start_gateway(fleet, "g0", port)
    handle = connect_unix(socket_path, "p/v") if IS_CONTROL else connect_tls(port, "p/v", key_path)
    cookies = [handle.aio_pread(nbd.Buffer(2 * MIB), index * 2 * MIB) for index in range(READ_COUNT)]
    time.sleep(PAUSE_DURATION_S)
    try:
        while handle.aio_in_flight():
            handle.poll(100)
        for cookie in cookies:
            handle.aio_command_completed(cookie)
    except nbd.Error as error:
        log_message(f"the reads failed after a pause of {PAUSE_DURATION_S} s: {error}")
        return 1
    return 0


exit_with_result(run_test)
