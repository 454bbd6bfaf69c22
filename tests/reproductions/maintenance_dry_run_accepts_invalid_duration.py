"""`dry_run=true` checks a request, and an invalid value gets 400.

A maintenance request with a duration of 48 h is sent with and without `dry_run=true`. Both must get the same status.
CONTROL=1 uses a duration of 1 h.
Usage: maintenance_dry_run_accepts_invalid_duration.py BINARY. Exit code 1 if the statuses differ, 0 if not, 2 on a
set-up error.
"""

import http.client
import json
import time

from clients_support import IS_CONTROL, exit_with_result, start_gateway
from loopback_fleet import Fleet, log_message

HTTP_PORT = 11080
DURATION_MS = (1 if IS_CONTROL else 48) * 3600 * 1000


def request_maintenance(token, query):
    connection = http.client.HTTPConnection("127.0.0.1", HTTP_PORT)
    connection.request(
        "PUT",
        f"/api/v1/servers/r0s0/maintenance{query}",
        json.dumps({"duration_ms": DURATION_MS}),
        {"Authorization": f"Bearer {token}"},
    )
    response = connection.getresponse()
    log_message(f"query={query!r} status={response.status} body={response.read().decode().strip()}")
    return response.status


def run_test():
    fleet = Fleet(4, 1)
    start_gateway(fleet, "g0", flags=["--http-listen", f"127.0.0.1:{HTTP_PORT}"])
    time.sleep(1)
    token = fleet.run_command("secret", "token", check=True).stdout.strip()
    return 0 if request_maintenance(token, "?dry_run=true") == request_maintenance(token, "") else 1


exit_with_result(run_test)
