"""After `gateway revoke HOST` succeeds, no gateway of that host can write. Usage: SCRIPT BINARY OLD_BINARY.

A gateway of 0.3.0 has a client that writes. A gateway of BINARY runs on the same host and has no attachment, like one
that serves only the dashboard. The command must cut off the first or fail. CONTROL=1 omits the second gateway.
"""

import socket
import time

from loopback_fleet import connect_volume, log_message, send_requests
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 1)
    fleet.create_pool("p", 16)
    fleet.binaries["old"] = OLD_BINARY
    handle = connect_volume(fleet.start_gateway("old"), "p")
    if not IS_CONTROL:
        fleet.start_gateway("new")
    time.sleep(2)
    assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, "the first write failed"
    if fleet.log_command("gateway", "revoke", socket.gethostname()).returncode != 0:
        return 0
    result = send_requests(handle, "write", 2, [0])[0]
    log_message(f"write after the revocation: {result}")
    return int(result == "ok")


run_main(main)
