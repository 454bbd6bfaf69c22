"""Every administrative request, and every HTTP request other than GET, must appear in an audit line.

Usage: SCRIPT BINARY. With CONTROL=1, the HTTP requests have the full token, and the gateway name was revoked before.
"""

import time

from access_support import IS_CONTROL, Gateway, read_log, run_main
from loopback_fleet import Fleet, log_message


def list_audit_lines(fleet, names, text):
    time.sleep(0.5)
    return [line for name in names for line in read_log(fleet, name).splitlines() if "audit:" in line and text in line]


def run_test():
    fleet = Fleet(3, 1)
    gateway = Gateway(fleet, "g0", 0)
    violations = []
    for pool, token in (("with-read-only-token", gateway.get_token("--read-only")), ("with-wrong-token", "0" * 64)):
        status_code, _ = gateway.send_request("DELETE", f"/api/v1/pools/{pool}", token=None if IS_CONTROL else token)
        lines = list_audit_lines(fleet, ["g0"], pool)
        log_message(f"DELETE /api/v1/pools/{pool}: status_code={status_code} audit_lines={lines}")
        if not lines:
            violations.append(f"DELETE /api/v1/pools/{pool} (status_code={status_code}) has no audit line")
    if IS_CONTROL:
        fleet.run_command("gateway", "revoke", "host-7", check=True)
    previous_count = len(list_audit_lines(fleet, fleet.servers, "host-7"))
    fleet.run_command("gateway", "credential", "host-7", check=True)
    added_count = len(list_audit_lines(fleet, fleet.servers, "host-7")) - previous_count
    log_message(f"gateway credential host-7: added_count={added_count}")
    if added_count == 0:
        violations.append("`gateway credential host-7` issued a key to all volumes, and no server logged it")
    return violations


run_main(run_test)
