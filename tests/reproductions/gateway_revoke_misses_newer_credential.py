"""After `gateway revoke` succeeds, the servers that answered must refuse the gateway, and the others must follow.

A revoked name is readmitted while only one server runs. That server then stops, the others start, and the operator
revokes the name again. Finally all servers run.

Usage: SCRIPT BINARY. With CONTROL=1, the name is readmitted while all servers run.
"""

import time

import nbd

from access_support import IS_CONTROL, Gateway, issue_gateway_credential, run_main
from loopback_fleet import Fleet, log_message


def can_write(gateway):
    try:
        gateway.connect_unix("db/v").pwrite(b"w" * 4096, 0)
        return True
    except nbd.Error as error:
        log_message(f"write through {gateway.name}: {error}")
        return False


def run_test():
    fleet = Fleet(4, 2)
    fleet.create_pool("db", 16, iops=1000)
    fleet.run_command("gateway", "revoke", "host-7", check=True)
    first_server, *other_servers = fleet.servers
    if IS_CONTROL:
        credential_path = issue_gateway_credential(fleet, "host-7")
    fleet.stop_processes(other_servers)
    if not IS_CONTROL:
        credential_path = issue_gateway_credential(fleet, "host-7")
    fleet.stop_processes([first_server])
    fleet.start_servers(other_servers)
    assert fleet.wait_until_healthy(["db"], 90), "pool db is not healthy"
    gateway = Gateway(fleet, "host-7", 0, credential_path)
    assert can_write(gateway), "the readmitted gateway cannot write"

    log_message(fleet.run_command("gateway", "revoke", "host-7", check=True).stdout)
    violations = []
    if can_write(gateway):
        violations.append(
            "after `gateway revoke` returned, the servers that answered acknowledged a write of the gateway"
        )
    fleet.start_servers([first_server])
    time.sleep(20)
    if can_write(gateway):
        violations.append(f"20 s after {first_server} returned, the revoked gateway still writes")
    return violations


run_main(run_test)
