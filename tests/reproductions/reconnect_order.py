"""After NBD_CMD_DISC a connection's requests complete, and a new connection through that gateway waits for them.

No fault is injected. Connection 1 sends a large write, DISC, and closes. Connection 2 sends the write "OLD" of block 0,
DISC, and closes. Connection 3 then writes "NEW" to block 0 and receives the acknowledgment. Block 0 must hold "NEW".
CONTROL=1 omits connection 1.
Usage: reconnect_order.py BINARY. Exit code 1 if an acknowledged write is rolled back, 0 if not, 2 on a set-up error.
"""

import os
import socket
import struct
import sys
import time
import traceback

from loopback_fleet import MIB, Fleet, log_message

ROUND_COUNT = 20
READ, WRITE, DISC = 0, 1, 2


class NbdConnection:
    def __init__(self, socket_path, export_name):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(socket_path)
        self.receive_bytes(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name.encode())
        self.receive_bytes(10)

    def receive_bytes(self, length):
        data = self.socket.recv(length, socket.MSG_WAITALL)
        while 0 < len(data) < length and (part := self.socket.recv(length - len(data))):
            data += part
        assert len(data) == length, "the gateway closed the connection"
        return data

    def send_request(self, command, offset=0, length=0, payload=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + payload)

    def receive_reply(self, length=0):
        error_code = struct.unpack(">IIQ", self.receive_bytes(16))[1]
        assert error_code == 0, f"request failed with error_code={error_code}"
        return self.receive_bytes(length) if length else b""

    def write_and_disconnect(self, offset, payload):
        self.send_request(WRITE, offset, len(payload), payload)
        self.send_request(DISC)
        self.socket.close()


def make_block(label, round_index):
    return f"{label} {round_index}".encode().ljust(4096, b".")


def run_test():
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 128, iops=2000)
    socket_path = fleet.start_gateway("g0")
    large_payload = os.urandom(16 * MIB)
    rollback_count = 0
    for round_index in range(ROUND_COUNT):
        if os.environ.get("CONTROL") != "1":
            NbdConnection(socket_path, "p/v").write_and_disconnect(64 * MIB, large_payload)
        NbdConnection(socket_path, "p/v").write_and_disconnect(0, make_block("OLD", round_index))
        connection = NbdConnection(socket_path, "p/v")
        connection.send_request(WRITE, 0, 4096, make_block("NEW", round_index))
        connection.receive_reply()
        time.sleep(0.5)
        connection.send_request(READ, 0, 4096)
        block = connection.receive_reply(4096)
        connection.socket.close()
        if block != make_block("NEW", round_index):
            rollback_count += 1
            log_message(
                f"round {round_index}: 'NEW {round_index}' was acknowledged, but block 0 holds "
                f"{block.rstrip(b'.')[:20]}"
            )
    log_message(f"rollback_count={rollback_count} round_count={ROUND_COUNT}")
    return 1 if rollback_count else 0


try:
    exit_code = run_test()
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
