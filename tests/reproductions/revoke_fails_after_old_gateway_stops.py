"""`gateway revoke` succeeds when no gateway of 0.3.0 runs. Usage: SCRIPT BINARY OLD_BINARY.

A gateway of 0.3.0 writes once and is stopped, as the command's error advises. The operator then revokes another
gateway, which has crashed. CONTROL=1 runs the first gateway with BINARY.
"""

import signal
import time

from loopback_fleet import BINARY, connect_volume, send_requests
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 1)
    fleet.create_pool("p", 16)
    fleet.overrides["host-7"] = {"--name": "host-7"}
    fleet.binaries["retired"] = BINARY if IS_CONTROL else OLD_BINARY
    for name, signal_number in (("host-7", signal.SIGKILL), ("retired", signal.SIGTERM)):
        handle = connect_volume(fleet.start_gateway(name), "p")
        assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, f"the write through {name} failed"
        handle.shutdown()
        fleet.stop_processes([name], signal_number)
    for _ in range(5):
        time.sleep(15)
        if fleet.log_command("gateway", "revoke", "host-7").returncode == 0:
            return 0
    return 1


run_main(main)
