"""An earlier, truthful `server confirm` makes the cluster trust an old disk, and acknowledged writes are
lost.

The pool has two copies, on A and B. A reboots, and the operator confirms its disk, which is intact. Later A's data
directory is copied to a new location, where A runs and acknowledges writes together with B. A is then started from the
original directory, while B is down for a restart. B's disk is never damaged, and no server is removed.
With CONTROL=1, `server confirm` is left out.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, find_holders, log_message, make_block, send_requests
from replication_support import IS_CONTROL, RelocatingFleet, classify_blocks, require_condition, run_main


def main():
    fleet = RelocatingFleet(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    offsets = range(0, 32 * MIB, MIB)
    require_condition(set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "the first writes failed")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a, replica_b = pool["members"]

    def restart_replica_a(prepare_function):
        fleet.stop_processes([replica_a], signal.SIGTERM)
        prepare_function()
        fleet.start_servers([replica_a])
        time.sleep(3)
        require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
        require_condition(replica_a in fleet.get_pool("p")["members"], f"the replica has left {replica_a}")

    restart_replica_a(lambda: fleet.erase_host_memory([replica_a]))
    if not IS_CONTROL:
        fleet.run_command("server", "confirm", replica_a, check=True)
    restart_replica_a(lambda: fleet.copy_data_directory(replica_a))
    # The reads reconnect the gateway to A, so that the standby gets no copy of the writes.
    require_condition(set(send_requests(handle, "read", 1, offsets).values()) == {"ok"}, "the first reads failed")
    for offset in offsets:
        handle.pwrite(make_block(2, offset), offset)
    log_message(
        f"A={replica_a} B={replica_b}; B stores {len(find_holders(fleet, [replica_b], 2))} of {len(offsets)} "
        "acknowledged writes"
    )

    fleet.stop_processes([replica_a, replica_b])
    del fleet.data_directories[replica_a]
    fleet.start_servers([replica_a])
    early_results = classify_blocks(handle, offsets)
    log_message("reads while B is down:", early_results)
    fleet.wait_until_healthy(["p"], 20)
    fleet.start_servers([replica_b])
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 40)
    final_results = classify_blocks(handle, offsets)
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: {len(offsets)} reads of the acknowledged value after B's return; got: {final_results}")
    return set(final_results) == {"ok"} and not {"previous_value", "wrong_data"} & set(early_results)


run_main(main)
