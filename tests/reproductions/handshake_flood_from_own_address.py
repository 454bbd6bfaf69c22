"""A client with a valid key attaches, also while others open connections without one.

The client has received the gateway's greeting. Before it answers, 300 connections are opened from its own address, and
send nothing. The gateway must still answer the client's NBD_OPT_STARTTLS. CONTROL=1 opens them from another address.
Usage: SCRIPT BINARY. Exit code 1 if the gateway closes the client's connection, 0 if not, 2 on a set-up error.
"""

import socket
import struct
from contextlib import ExitStack

from clients_support import IS_CONTROL, exit_with_result, start_gateway
from loopback_fleet import Fleet, log_message, wait_until

CONNECTION_COUNT = 300
OPTION_STARTTLS = 5
GREETING_BYTES = 18
REPLY_BYTES = 20


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def open_connection(port, source_host):
    connection = socket.create_connection(("127.0.0.1", port), 10, (source_host, 0))
    assert len(connection.recv(GREETING_BYTES)) == GREETING_BYTES, "the gateway sent no greeting"
    return connection


def run_test():
    fleet = Fleet(3, 1)
    port = fleet.base_port + 100
    start_gateway(fleet, "g0", port)
    assert wait_until(lambda: is_listening(port), 10), f"the gateway does not listen on {port=}"
    with open_connection(port, "127.0.0.1") as client, ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            stack.enter_context(open_connection(port, "127.0.0.2" if IS_CONTROL else "127.0.0.1"))
        try:
            client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", OPTION_STARTTLS, 0))
            is_answered = bool(client.recv(REPLY_BYTES))
        except ConnectionError:
            is_answered = False
    log_message(f"{is_answered=}")
    return 0 if is_answered else 1


exit_with_result(run_test)
