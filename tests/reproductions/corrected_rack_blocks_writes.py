"""Without a manager, writes keep failing after a replica that ran with a wrong --rack has returned to its own rack.

The pool has three copies, and its standby and half of its voters are down. One replica restarts with another --rack,
and a write fails, as documented. The replica then restarts with its original --rack, so all three replicas run as
their config says. With CONTROL=1, both restarts use the original --rack.
"""

import time

from loopback_fleet import connect_volume, describe_pool, log_message, make_block, wait_until
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main, time_request


class RelabelingFleet(TrackedFleet):
    """Starts servers with --rack `rack_override`, if that is set."""

    rack_override = None

    def start_process(self, name, *arguments):
        arguments = list(arguments)
        if self.rack_override and "--rack" in arguments:
            arguments[arguments.index("--rack") + 1] = self.rack_override
        super().start_process(name, *arguments)


def write_block(handle):
    return time_request(lambda: handle.pwrite(make_block(1, 0), 0) or "ok")


def main():
    fleet = RelabelingFleet(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    handle.pwrite(make_block(1, 0), 0)
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    time.sleep(3)
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    fleet.stop_processes(sorted(set(pool["voters"] + pool["standbys"]) - set(pool["members"])))
    time.sleep(8)

    replica = pool["members"][0]
    for rack in (None if IS_CONTROL else "mistyped", None):
        fleet.stop_processes([replica])
        fleet.rack_override = rack
        fleet.start_servers([replica])
        time.sleep(3)
        log_message(f"write after the restart of {replica} with rack_override={rack}:", write_block(handle))
    result = write_block(handle)
    log_message(describe_pool(fleet, "p"))
    new_gateway_result = write_block(connect_volume(fleet.start_gateway("g1"), "p"))
    require_condition(new_gateway_result[0] == "ok", f"write through a new gateway: {new_gateway_result}")
    log_message(f"expected: a successful write through g0, as through a new gateway; got: {result}")
    return result[0] == "ok"


run_main(main)
