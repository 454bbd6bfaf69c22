"""A cancelled maintenance window must not count against the next one. Usage: SCRIPT BINARY.

Four racks hold a pool with three copies. A window is started by server name and cancelled by rack, and then the
reverse. After each cancellation, `server maintenance` of another rack must be admitted, as its dry run is.
CONTROL=1 cancels each window with the selection that started it.
"""

import time

from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 1)
    fleet.create_pool("p", 16)
    assert fleet.wait_until_healthy(["p"], 30), "pool p is not healthy"
    time.sleep(3)
    refusal_count = 0
    for started, cancelled in ((["r0s0"], ["--rack", "r0"]), (["--rack", "r0"], ["r0s0"])):
        fleet.run_command("server", "maintenance", *started, "--duration", "1h", check=True)
        fleet.run_command("server", "maintenance", *(started if IS_CONTROL else cancelled), "--cancel", check=True)
        time.sleep(5)
        fleet.log_command("cluster", "status")
        command = ("server", "maintenance", "--rack", "r1", "--duration", "15min")
        assert fleet.log_command(*command, "--dry-run").returncode == 0, "the dry run is refused"
        refusal_count += fleet.log_command(*command).returncode != 0
        for selection in (started, ["--rack", "r1"]):
            fleet.run_command("server", "maintenance", *selection, "--cancel", check=True)
        time.sleep(3)
    return 1 if refusal_count else 0


run_main(main)
