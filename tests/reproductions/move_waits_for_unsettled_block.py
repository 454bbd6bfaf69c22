"""A repair does not end while the last write of a shard is corrupt on the only reachable replica.

The pool has two copies. The gateway stops after a write, which is then corrupted on one replica, and the other replica
stops for good. The repair must end. With CONTROL=1, the block stays intact.
"""

import time

from loopback_fleet import connect_volume, describe_pool, find_holders, log_message, make_block, wait_until
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main


def main():
    fleet = TrackedFleet(rack_count=5, servers_per_rack=1)
    fleet.create_pool("p", 1, iops=100, copies=2)
    connect_volume(fleet.start_gateway("g0"), "p").pwrite(make_block(1, 0), 0)
    fleet.stop_processes(["g0"])
    time.sleep(1)
    holders = sorted(find_holders(fleet, fleet.servers, 1)[0])
    require_condition(len(holders) == 2, f"the block is on {holders}")
    fleet.stop_processes(holders[:1])
    if not IS_CONTROL:
        require_condition(fleet.corrupt_block(holders[0], make_block(1, 0)), "the data file lacks the block")
    fleet.stop_processes(holders[1:])
    fleet.start_servers(holders[:1])
    time.sleep(15)
    is_repaired = wait_until(lambda: fleet.get_pool("p")["counters"]["completed_move_count"] > 0, 40, 2)
    log_message(describe_pool(fleet, "p"))
    return is_repaired


run_main(main)
