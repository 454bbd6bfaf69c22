"""A gateway logs each HTTP request other than GET with the client's address and the result.

A PUT with a body of 65 KiB gets 413, and a DELETE with a header of 33 KiB gets 431. Both must be in the gateway's log.
CONTROL=1 sends both requests within the limits.
Usage: audit_log_omits_oversized_request.py BINARY. Exit code 1 if a request is not logged, 0 if both are, 2 on a set-up
error.
"""

import http.client

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, wait_until


def run_test():
    gateway = Gateway(Fleet(3, 1, capacity="256MiB"), "g0", 0)
    unit_bytes = 1 if IS_CONTROL else 1024
    violations = []
    for method, path, body, padding in (
        ("PUT", "/api/v1/pools/first", " " * 65 * unit_bytes, "x"),
        ("DELETE", "/api/v1/pools/second", None, "x" * 33 * unit_bytes),
    ):
        connection = http.client.HTTPConnection("127.0.0.1", gateway.http_port, timeout=30)
        connection.request(method, path, body, {"Authorization": f"Bearer {gateway.token}", "Cookie": padding})
        status_code = connection.getresponse().status
        if not wait_until(lambda entry=f"{method} {path}": entry in gateway.read_log(), 3):
            violations.append(f"{method} {path} got status_code={status_code} and is not in the log")
    return violations


run_main(run_test)
