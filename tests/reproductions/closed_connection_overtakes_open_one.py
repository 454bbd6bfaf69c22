"""A write of a closed connection never replaces a later acknowledged write.

The links to the servers carry 1 Gbit/s. A client has two connections to one gateway's Unix socket. It sends most of a
32 MiB write on the first one, and closes it without DISC. It then zeroes that range on the second one. After the
acknowledgment, the range must read as zeros.
CONTROL=1 opens the second connection after the close.
Needs its own network namespace, because it limits the rate of `lo`.
Usage: closed_connection_overtakes_open_one.py BINARY. Exit code 1 if old data remains, 0 if not, 2 on a set-up error.
"""

import contextlib
import socket
import subprocess
import time

from clients_support import IS_CONTROL, WRITE, WRITE_ZEROES, RawConnection, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

ROUND_COUNT = 20
WRITE_BYTES = 32 * MIB
MIN_SENT_BYTES = 20 * MIB
OLD_BLOCK = b"O" * 4096


def count_replaced_blocks(socket_path):
    first = RawConnection(socket_path, "p/v")
    second = None if IS_CONTROL else RawConnection(socket_path, "p/v")
    first.send_request(WRITE, 0, WRITE_BYTES, b"O" * MIN_SENT_BYTES)
    # Continues until the gateway's backpressure blocks the sender.
    first.socket.settimeout(0.002)
    with contextlib.suppress(TimeoutError):
        for _ in range((WRITE_BYTES - MIN_SENT_BYTES) // len(OLD_BLOCK)):
            first.socket.sendall(OLD_BLOCK)
    first.socket.close()
    second = second or RawConnection(socket_path, "p/v")
    second.send_request(WRITE_ZEROES, 0, WRITE_BYTES)
    error_code, _ = second.receive_reply()
    assert error_code == 0, f"write-zeroes failed with error_code={error_code}"
    time.sleep(0.3)
    block_count = second.read_range(0, WRITE_BYTES).count(OLD_BLOCK)
    second.socket.close()
    return block_count


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(4, 1, iops=50000, bandwidth="1GiB/s")
    fleet.run_command("pool", "create", "p", "--capacity", "128MiB", "--iops", 10000, "--p99", "10ms", check=True)
    fleet.run_command("volume", "create", "p/v", "--size", "128MiB", check=True)
    socket_path = start_gateway(fleet, "g0")
    subprocess.run(
        ["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "1gbit", "burst", "128k", "limit", "8m"], check=True
    )
    block_counts = [count_replaced_blocks(socket_path) for _ in range(ROUND_COUNT)]
    log_message(f"zeroed blocks that hold the closed connection's data, per round: {block_counts}")
    return 1 if any(block_counts) else 0


exit_with_result(run_test)
