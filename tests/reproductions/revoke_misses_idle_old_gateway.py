"""After `gateway revoke HOST` succeeds, no gateway of that host can write. Usage: SCRIPT BINARY OLD_BINARY.

A gateway of 0.3.0 has an attached client. TRIGGER=restart (default): the client is idle during a rolling restart of the
servers. TRIGGER=second_gateway: a gateway of BINARY runs on the same host. CONTROL=1 does neither.
"""

import os
import socket
import time

from loopback_fleet import connect_volume, log_message, send_requests
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main

TRIGGER = "none" if IS_CONTROL else os.environ.get("TRIGGER", "restart")


def main():
    fleet = OperatorFleet(4, 1)
    fleet.create_pool("p", 16)
    fleet.binaries["old"] = OLD_BINARY
    handle = connect_volume(fleet.start_gateway("old"), "p")
    assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, "the first write failed"
    if TRIGGER == "restart":
        time.sleep(15)
        for name in fleet.servers:
            fleet.upgrade_servers([name], ["p"])
    elif TRIGGER == "second_gateway":
        second_handle = connect_volume(fleet.start_gateway("new"), "p")
        assert send_requests(second_handle, "read", 1, [0]) == {0: "ok"}, "the read failed"
        assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, "the second write failed"
    time.sleep(10)
    if fleet.log_command("gateway", "revoke", socket.gethostname()).returncode != 0:
        return 0
    result = send_requests(handle, "write", 2, [0])[0]
    log_message(f"write after the revocation: {result}")
    return int(result == "ok")


run_main(main)
