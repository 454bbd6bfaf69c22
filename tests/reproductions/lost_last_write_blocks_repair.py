"""A repair waits indefinitely for a removed server, if the volume's last acknowledged write has no intact copy.

The pool has two copies, and three servers are idle. The last written block is corrupt on one replica. The gateway
stops with SIGTERM, and the other replica is killed and removed. A new gateway then attaches. The repair must restore
the second copy of the shard. With CONTROL=1, the corrupt block is not the last one that was written.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block, wait_until
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main

CORRUPT_OFFSET = 0
PROBE_OFFSET = 8 * MIB
REPAIR_TIMEOUT_S = 90


def main():
    fleet = TrackedFleet(rack_count=6, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    for offset in [CORRUPT_OFFSET, PROBE_OFFSET] if IS_CONTROL else [PROBE_OFFSET, CORRUPT_OFFSET]:
        handle.pwrite(make_block(1, offset), offset)
    handle.shutdown()
    fleet.stop_processes(["g0"], signal.SIGTERM)
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    removed_server, corrupt_server = sorted(pool["members"], key=lambda name: name == pool["manager"])
    time.sleep(3)
    require_condition(
        fleet.corrupt_block(corrupt_server, make_block(1, CORRUPT_OFFSET)), f"{corrupt_server} lacks the block"
    )
    fleet.stop_processes([removed_server])
    require_condition(
        wait_until(lambda: fleet.run_command("server", "remove", removed_server).returncode == 0, 40),
        f"server remove {removed_server} failed",
    )
    handle = connect_volume(fleet.start_gateway("g1"), "p")
    log_message("read of an intact block:", check_read(handle, 1, PROBE_OFFSET))

    is_repaired = wait_until(
        lambda: removed_server not in fleet.get_pool("p").get("members", [removed_server]), REPAIR_TIMEOUT_S
    )
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: the repair ends within {REPAIR_TIMEOUT_S} s; got: {is_repaired=}")
    return is_repaired


run_main(main)
