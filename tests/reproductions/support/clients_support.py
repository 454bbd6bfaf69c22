"""Helpers for the NBD client reproductions: gateways with a TLS port, libnbd connections and a raw NBD connection."""

import os
import socket
import struct
import subprocess
import sys
import traceback

import nbd

from loopback_fleet import wait_until

READ, WRITE, DISC, FLUSH, TRIM, WRITE_ZEROES, BLOCK_STATUS = 0, 1, 2, 3, 4, 6, 7
IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_gateway(fleet, name, tls_port=None, flags=()):
    """Starts a gateway with a Unix socket and, if `tls_port` is set, a TCP port. Returns the socket path."""
    socket_path = f"{fleet.directory}/{name}.sock"
    if os.path.exists(socket_path):
        os.unlink(socket_path)
    listen_flags = ["--nbd-listen", f"127.0.0.1:{tls_port}"] if tls_port else []
    fleet.start_process(
        name, "gateway", "run", "--name", name, "--nbd-socket", socket_path, "--serial-poll", "0", *listen_flags, *flags
    )
    assert wait_until(lambda: os.path.exists(socket_path), 30, 0.02), f"gateway {name} did not create {socket_path}"
    return socket_path


def issue_credential(fleet, pool):
    """Issues the credential POOL/host and returns the path of its key file."""
    key_path = f"{fleet.directory}/keys.psk"
    with open(key_path, "a") as key_file:
        key_file.write(fleet.run_command("credential", "issue", f"{pool}/host", check=True).stdout)
    return key_path


def limit_request_rate(port):
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 50mbit quantum 65536",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def connect_tls(port, export_name, key_path, host="127.0.0.1"):
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_username(export_name.split("/")[0] + "+host")
    handle.set_tls_psk_file(key_path)
    handle.set_export_name(export_name)
    handle.add_meta_context("base:allocation")
    handle.connect_tcp(host, str(port))
    return handle


def connect_unix(socket_path, export_name):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.add_meta_context("base:allocation")
    handle.connect_unix(socket_path)
    return handle


class RawConnection:
    """An NBD connection with simple replies on a Unix socket."""

    def __init__(self, socket_path, export_name, timeout_s=120):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout_s)
        self.socket.connect(socket_path)
        self.receive_bytes(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name.encode())
        self.size_bytes = struct.unpack(">QH", self.receive_bytes(10))[0]

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(length - len(data))
            if not part:
                raise ConnectionError("the gateway closed the connection")
            data += part
        return bytes(data)

    def send_request(self, command, offset=0, length=0, payload=b"", cookie=1, flags=0):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, flags, command, cookie, offset, length) + payload)

    def receive_reply(self):
        """Returns (error_code, cookie). The caller receives the data of a successful read."""
        return struct.unpack(">IIQ", self.receive_bytes(16))[1:]

    def read_range(self, offset, length):
        self.send_request(READ, offset, length)
        error_code, _ = self.receive_reply()
        if error_code:
            raise OSError(error_code, os.strerror(error_code))
        return self.receive_bytes(length)

    def write_range(self, offset, payload):
        self.send_request(WRITE, offset, len(payload), payload)
        error_code, _ = self.receive_reply()
        if error_code:
            raise OSError(error_code, os.strerror(error_code))


def exit_with_result(test_function):
    """Exits with the return value of `test_function`, or with 2 if it raises an exception."""
    try:
        exit_code = test_function()
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
