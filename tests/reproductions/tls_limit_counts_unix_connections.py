"""A gateway allows 256 TLS connections per pool.

256 clients attach through the Unix socket, which has no such limit. The pool's first TLS client must be admitted.
CONTROL=1 attaches 16 clients through the Unix socket.
Usage: tls_limit_counts_unix_connections.py BINARY. Exit code 1 if it is refused, 0 if not, 2 on a set-up error.
"""

import nbd

from clients_support import IS_CONTROL, RawConnection, connect_tls, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 32, iops=1000)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    socket_path = start_gateway(fleet, "g0", port)
    connections = [RawConnection(socket_path, "p/v") for _ in range(16 if IS_CONTROL else 256)]
    for connection in connections:
        connection.read_range(0, 4096)
    try:
        connect_tls(port, "p/v", key_path).pread(4096, 0)
    except nbd.Error as error:
        log_message(f"the first TLS client is refused beside {len(connections)} Unix connections: {error}")
        return 1
    return 0


exit_with_result(run_test)
