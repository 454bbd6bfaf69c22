"""Additions to loopback_fleet: exit code 2 on set-up errors, an HTTP API client and servers of mixed sizes."""

import http.client
import json
import os
import sys
import threading
import time
import traceback

import nbd

from loopback_fleet import log_message, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
FAILURES = []


def check_condition(condition, description):
    log_message("ok:" if condition else "FAILED:", description)
    if not condition:
        FAILURES.append(description)
    return condition


def run_test(test_function):
    """Exits with 1 if a check_condition() failed, with 2 if `test_function` raised, and otherwise with 0."""
    try:
        test_function()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if FAILURES else 0)


def run_logged_command(fleet, *arguments):
    result = fleet.run_command(*arguments)
    log_message("fedpool", *arguments, f"-> exit_code={result.returncode}", result.stderr.strip()[:300])
    return result


def connect_export(socket_path, export_name):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_unix(socket_path)
    return handle


class HttpApi:
    """Starts a gateway whose HTTP listener has the port BASE_PORT + `port_offset`. Keeps one connection per thread."""

    def __init__(self, fleet, port_offset):
        self.port, self.thread_state = fleet.base_port + port_offset, threading.local()
        self.socket_path = f"{fleet.directory}/api.sock"
        fleet.start_process(
            "api",
            "gateway",
            "run",
            "--nbd-socket",
            self.socket_path,
            "--serial-poll",
            "0",
            "--http-listen",
            f"127.0.0.1:{self.port}",
        )
        self.headers = {"Authorization": "Bearer " + fleet.run_command("secret", "token", check=True).stdout.strip()}
        assert wait_until(lambda: os.path.exists(self.socket_path), 30, 0.05), "the gateway did not start"
        time.sleep(0.5)

    def send_request(self, method, path, body=None):
        """Returns (status_code, document)."""
        if time.monotonic() > getattr(self.thread_state, "expiry_time", 0):
            self.thread_state.connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)
        self.thread_state.connection.request(method, "/api/v1" + path, json.dumps(body) if body else None, self.headers)
        response = self.thread_state.connection.getresponse()
        self.thread_state.expiry_time = time.monotonic() + 10
        return response.status, json.loads(response.read() or "null")
