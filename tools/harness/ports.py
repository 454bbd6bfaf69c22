"""Allocates port ranges, so that concurrent clusters on one host do not collide."""

import errno
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

# Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped server.
FIRST_PORT = 21000
END_PORT = 32760
BLOCK_SIZE = 20


def _lock_block(first_port: int, locks: ExitStack) -> None:
    locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0fedpool-ports-{first_port}")
    for port in range(first_port, first_port + BLOCK_SIZE):
        socket.create_server(("127.0.0.1", port)).close()


@contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yield the first of port_count consecutive free ports, which no other caller gets meanwhile."""
    for base_port in range(FIRST_PORT, END_PORT - port_count, BLOCK_SIZE):
        with ExitStack() as locks:
            try:
                for first_port in range(base_port, base_port + port_count, BLOCK_SIZE):
                    _lock_block(first_port, locks)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                continue
            yield base_port
            return
    raise RuntimeError(f"no {port_count} consecutive free ports from {FIRST_PORT} to {END_PORT}")
