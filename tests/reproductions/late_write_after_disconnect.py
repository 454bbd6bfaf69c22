"""The requests before NBD_CMD_DISC are cancelled if none completes for 10 s.

A client attaches through the first gateway, which is paused (SIGSTOP) right after the handshake. The client sends the
write "OLD", gets no reply, sends NBD_CMD_DISC and closes. 25 s later it writes "NEW" through a second gateway and
receives the acknowledgment. The first gateway then resumes. The block must keep "NEW".
CONTROL=1 pauses the gateway 1 s after the handshake.
Usage: late_write_after_disconnect.py BINARY. Exit code 1 after a rollback, 0 without one, 2 on a set-up error.
"""

import signal
import time

from clients_support import DISC, IS_CONTROL, WRITE, RawConnection, exit_with_result, start_gateway
from loopback_fleet import Fleet, log_message

GATEWAY_COUNT = 4
PAUSE_DURATION_S = 25
OLD_BLOCK, NEW_BLOCK = b"OLD".ljust(4096, b"."), b"NEW".ljust(4096, b".")


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 32, iops=1000)
    second_socket_path = start_gateway(fleet, "second")
    paused_names = [f"first{index}" for index in range(GATEWAY_COUNT)]  # Independent trials, each with its own block.
    for index, name in enumerate(paused_names):
        socket_path = start_gateway(fleet, name, flags=["--threads", "2"])
        time.sleep(0.5)
        connection = RawConnection(socket_path, "p/v")
        if IS_CONTROL:
            time.sleep(1)
        fleet.send_signal([name], signal.SIGSTOP)
        time.sleep(0.1)
        connection.send_request(WRITE, index * 4096, 4096, OLD_BLOCK)
        time.sleep(1)
        connection.send_request(DISC)
        connection.socket.close()
    time.sleep(PAUSE_DURATION_S)
    connection = RawConnection(second_socket_path, "p/v")
    connection.write_range(0, NEW_BLOCK * GATEWAY_COUNT)
    assert connection.read_range(0, GATEWAY_COUNT * 4096) == NEW_BLOCK * GATEWAY_COUNT
    fleet.send_signal(paused_names, signal.SIGCONT)
    time.sleep(5)
    labels = [connection.read_range(index * 4096, 4096)[:3].decode() for index in range(GATEWAY_COUNT)]
    log_message(f"expected NEW in all {GATEWAY_COUNT} blocks, got {labels}")
    return 0 if set(labels) == {"NEW"} else 1


exit_with_result(run_test)
