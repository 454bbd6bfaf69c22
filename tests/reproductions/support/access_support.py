"""Helpers for tests of credentials, the HTTP API and monitoring. Extends loopback_fleet."""

import http.client
import json
import os
import socket
import sys
import traceback

import nbd

from loopback_fleet import log_message, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def run_main(test_function):
    """Exits with 1 if `test_function` returns violations, with 0 if it returns none, and with 2 if it raises."""
    try:
        violations = test_function()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        log_message("VIOLATION:", violation)
    log_message("RESULT:", "FAIL" if violations else "PASS")
    sys.exit(1 if violations else 0)


def is_port_open(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def write_file_atomically(path, text):
    with open(path + ".new", "w") as output_file:
        output_file.write(text)
    os.replace(path + ".new", path)


class Gateway:
    """A gateway with a Unix socket, an NBD port at BASE_PORT + 100 + 2 * index, and an HTTP port after it."""

    def __init__(self, fleet, name, index, secret_path=None, flags=()):
        self.fleet, self.name = fleet, name
        self.socket_path = f"{fleet.directory}/{name}.sock"
        self.nbd_port = fleet.base_port + 100 + 2 * index
        self.http_port = self.nbd_port + 1
        self.secret_path = secret_path or fleet.environment["FEDPOOL_SECRET_FILE"]
        self.flags = flags
        self.start_process()

    def start_process(self):
        self.fleet.start_process(
            self.name,
            "gateway",
            "run",
            "--name",
            self.name,
            "--nbd-socket",
            self.socket_path,
            "--serial-poll",
            "0",
            "--nbd-listen",
            f"127.0.0.1:{self.nbd_port}",
            "--http-listen",
            f"127.0.0.1:{self.http_port}",
            "--secret-file",
            self.secret_path,
            *self.flags,
        )
        assert wait_until(lambda: is_port_open(self.http_port), 30, 0.05), (
            f"gateway {self.name} does not listen on port {self.http_port}"
        )
        self.token = self.get_token()

    def get_token(self, *flags):
        return self.fleet.run_command(
            "secret", "token", "--secret-file", self.secret_path, *flags, check=True
        ).stdout.strip()

    def send_request(self, method, path, body=None, token=None, timeout_s=90):
        """Returns (status_code, document). The document is text unless the response is JSON."""
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=timeout_s)
        try:
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token or self.token}"},
            )
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text and "json" in response.getheader(
                "Content-Type", ""
            ) else text
        finally:
            connection.close()

    def read_log(self):
        return read_log(self.fleet, self.name)

    def connect_unix(self, export_name):
        handle = nbd.NBD()
        handle.set_export_name(export_name)
        handle.connect_unix(self.socket_path)
        return handle

    def connect_tls(self, export_name, key_path, is_option_mode=False):
        """`key_path` holds the output of `credential issue`. With `is_option_mode`, returns before NBD_OPT_GO."""
        handle = nbd.NBD()
        with open(key_path) as key_file:
            handle.set_tls_username(key_file.read().split(":")[0])
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_psk_file(key_path)
        handle.set_export_name(export_name)
        handle.set_opt_mode(is_option_mode)
        handle.connect_tcp("127.0.0.1", str(self.nbd_port))
        return handle


def read_log(fleet, name):
    with open(f"{fleet.directory}/logs/{name}.log", errors="replace") as log_file:
        return log_file.read()


def issue_pool_credential(fleet, name, file_name):
    path = f"{fleet.directory}/{file_name}"
    write_file_atomically(path, fleet.run_command("credential", "issue", name, check=True).stdout)
    return path


def issue_gateway_credential(fleet, name):
    path = f"{fleet.directory}/{name}.credential"
    write_file_atomically(path, fleet.run_command("gateway", "credential", name, check=True).stdout)
    return path
