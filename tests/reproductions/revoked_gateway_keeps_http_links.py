"""After `gateway revoke NAME`, the servers must refuse every link of that gateway process.

Usage: SCRIPT BINARY. With CONTROL=1, the gateway has a gateway credential instead of the cluster secret.
"""

from access_support import IS_CONTROL, Gateway, issue_gateway_credential, run_main
from loopback_fleet import Fleet, log_message


def run_test():
    fleet = Fleet(4, 1)
    fleet.create_pool("db", 16, iops=1000)
    gateway = Gateway(fleet, "host-7", 0, issue_gateway_credential(fleet, "host-7") if IS_CONTROL else None)
    assert gateway.send_request("GET", "/api/v1/pools")[0] == 200, "GET /api/v1/pools failed before the revocation"
    log_message(fleet.run_command("gateway", "revoke", "host-7", check=True).stdout)
    violations = []
    for method, path in (
        ("GET", "/api/v1/pools/db"),
        ("DELETE", "/api/v1/pools/db/volumes/v"),
        ("PUT", "/api/v1/gateways/host-7/credential"),
    ):
        status_code, _ = gateway.send_request(method, path)
        log_message(f"{method} {path}: status_code={status_code}")
        if status_code < 300:
            violations.append(f"the revoked gateway executed {method} {path}")
    return violations


run_main(run_test)
