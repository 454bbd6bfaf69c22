"""After `gateway revoke HOST` succeeds, the gateway of that host cannot write. Usage: SCRIPT BINARY OLD_BINARY.

Every server is upgraded, and a gateway still runs 0.3.0, as after the upgrade steps of install.md. The command must cut
it off or fail. CONTROL=1 runs the gateway with BINARY.
"""

import socket

from loopback_fleet import BINARY, connect_volume, log_message, send_requests
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 1)
    fleet.create_pool("p", 16)
    fleet.binaries["gateway"] = BINARY if IS_CONTROL else OLD_BINARY
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, "the first write failed"
    if fleet.log_command("gateway", "revoke", socket.gethostname()).returncode != 0:
        return 0
    result = send_requests(handle, "write", 2, [0])[0]
    log_message(f"write after the revocation: {result}")
    return int(result == "ok")


run_main(main)
