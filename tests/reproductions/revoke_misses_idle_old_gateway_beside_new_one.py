"""After `gateway revoke HOST` succeeds, no gateway of that host can write. Usage: SCRIPT BINARY OLD_BINARY.

A gateway of 0.3.0 has a client that is idle during a rolling restart of the servers. A gateway of BINARY runs on the
same host. The command must cut off the first or fail. CONTROL=1 omits the second gateway.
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
    assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, "the first write failed"
    time.sleep(15)  # The gateway sends its last traffic report.
    for name in fleet.servers:
        fleet.upgrade_servers([name], ["p"])
    if not IS_CONTROL:
        connect_volume(fleet.start_gateway("new"), "p").shutdown()
    if fleet.log_command("gateway", "revoke", socket.gethostname()).returncode != 0:
        return 0
    result = send_requests(handle, "write", 2, [0])[0]
    log_message(f"write after the revocation: {result}")
    return int(result == "ok")


run_main(main)
