"""`volume delete` and `pool delete` need --force while a volume is attached through an upgraded gateway.

Usage: SCRIPT BINARY OLD_BINARY. The CLI, the gateway and every rack but the manager's are upgraded. CONTROL=1 upgrades
all racks.
"""

import time

from loopback_fleet import BINARY, connect_volume, get_rack, log_message, make_block
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main


def main():
    assert OLD_BINARY, "missing OLD_BINARY"
    fleet = OperatorFleet(4, 2, default_binary=OLD_BINARY)
    fleet.create_pool("p", 32)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    fleet.cli_binary = fleet.binaries["gateway"] = BINARY
    manager_rack = get_rack(fleet.get_pool("p")["manager"])
    for rack in range(4):
        if rack != manager_rack or IS_CONTROL:
            fleet.upgrade_servers(fleet.get_rack_servers(rack), ["p"])
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    handle.pwrite(make_block(1, 0), 0)
    time.sleep(8)
    log_message(f"the manager is {fleet.get_pool('p')['manager']}; rack r{manager_rack} is upgraded: {IS_CONTROL}")
    exit_codes = [
        fleet.log_command("volume", "delete", "p/v").returncode,
        fleet.log_command("pool", "delete", "p").returncode,
    ]
    return int(0 in exit_codes)


run_main(main)
