"""The lost-quorum procedure restores service, also in the middle of a rolling upgrade from 0.3.0.

Usage: SCRIPT BINARY OLD_BINARY. One rack with a replica is upgraded, and the manager still runs 0.3.0. The disks of the
shard's two other replicas are destroyed. CONTROL=1 upgrades no server.
"""

import signal
import time

from loopback_fleet import (
    BINARY,
    connect_volume,
    count_values,
    describe_pool,
    find_holders,
    get_rack,
    log_message,
    send_requests,
)
from operator_support import BLOCK_BYTES, IS_CONTROL, OLD_BINARY, OperatorFleet, run_main


def main():
    assert OLD_BINARY, "missing OLD_BINARY"
    fleet = OperatorFleet(7, 1, default_binary=OLD_BINARY)
    fleet.create_pool("p", 32)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    fleet.cli_binary = fleet.binaries["gateway"] = BINARY
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 32 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    manager = fleet.get_pool("p")["manager"]
    holders = list(find_holders(fleet, fleet.servers, 1).values())
    replicas = max((names for names in holders if len(names) == 3), key=holders.count)
    survivor, *lost_servers = sorted(replicas, key=lambda name: name == manager)
    if not IS_CONTROL:
        fleet.upgrade_servers(fleet.get_rack_servers(get_rack(survivor)), ["p"])
    time.sleep(3)
    log_message(f"survivor={survivor}; destroying {lost_servers}; {describe_pool(fleet, 'p')}")
    fleet.destroy_disks(lost_servers)
    time.sleep(8)
    if not IS_CONTROL and fleet.get_pool("p")["manager"] == survivor:
        fleet.stop_processes([survivor], signal.SIGTERM)
        fleet.start_servers([survivor])
        time.sleep(3)
    fleet.run_command("server", "confirm", "--all")
    assert fleet.log_command("server", "remove", *lost_servers).returncode == 0
    if not fleet.wait_until_healthy(["p"], 30):
        fleet.log_command("server", "confirm", survivor)
        fleet.log_command("pool", "accept-loss", "p")
        fleet.wait_until_healthy(["p"], 30)
    log_message(describe_pool(fleet, "p"))
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"reads: {results}")
    return int(set(results) != {"ok"})


run_main(main)
