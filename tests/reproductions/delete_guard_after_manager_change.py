"""`volume delete` without --force must be refused for 30 s after the gateway of an attached volume has died.

The gateway dies together with the pool's manager, as when one host runs both. CONTROL=1 kills another voter instead.
"""

import time

from loopback_fleet import connect_volume, log_message, make_block
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 2)
    fleet.create_pool("p", 64)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    handle.pwrite(make_block(1, 0), 0)
    time.sleep(2)
    assert fleet.log_command("volume", "delete", "p/v").returncode == 1, "the attached volume was deleted"
    manager = fleet.get_pool("p")["manager"]
    server = next(name for name in fleet.servers if name != manager) if IS_CONTROL else manager
    handle.pwrite(make_block(2, 0), 0)
    log_message(f"killing the gateway and {server}; the manager is {manager}")
    fleet.stop_processes(["gateway", server])
    kill_time = time.monotonic()
    time.sleep(3)
    result = fleet.log_command("volume", "delete", "p/v")
    elapsed_s = time.monotonic() - kill_time
    is_deleted = result.returncode == 0 and elapsed_s < 24
    log_message(
        f"{'FAIL' if is_deleted else 'PASS'}: exit code {result.returncode}, {elapsed_s:.1f} s after the gateway died"
    )
    return int(is_deleted)


run_main(main)
