"""An old disk counts as intact if its successor has resumed without a manager, and writes are lost.

The pool has two copies, on A and B, and no quorum of voters. A's data directory is copied to a new location, where A
resumes as after a reboot and acknowledges writes together with B. A is then started from the original directory, while
B is down, and the voters return. B's disk is never damaged, and no server is confirmed or removed.
With CONTROL=1, the voters keep running, so a manager admits the copy.
"""

import time

from loopback_fleet import (
    MIB,
    connect_volume,
    describe_pool,
    find_holders,
    log_message,
    make_block,
    send_requests,
    wait_until,
)
from replication_support import IS_CONTROL, RelocatingFleet, classify_blocks, require_condition, run_main


def main():
    fleet = RelocatingFleet(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    offsets = range(0, 32 * MIB, MIB)
    require_condition(set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "the first writes failed")
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a, replica_b = pool["members"]
    absent_voters = (
        [] if IS_CONTROL else [name for name in pool["voters"] if name not in pool["members"] + pool["standbys"]][:3]
    )
    fleet.stop_processes(absent_voters)

    fleet.stop_processes([replica_a])
    fleet.copy_data_directory(replica_a)
    fleet.start_servers([replica_a])
    # The fence of a new gateway makes A resume. The standby stores the writes until then, so they keep the previous
    # value.
    fleet.stop_processes(["g0"])
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    end_time = time.monotonic() + 16
    while time.monotonic() < end_time:
        handle.pwrite(make_block(1, 0), 0)
        time.sleep(0.2)
    require_condition(
        replica_a in fleet.get_pool("p").get("members", []) or not IS_CONTROL, f"the replica has left {replica_a}"
    )
    for offset in offsets:
        handle.pwrite(make_block(2, offset), offset)
    log_message(
        f"A={replica_a} B={replica_b}; B stores {len(find_holders(fleet, [replica_b], 2))} of {len(offsets)} "
        "acknowledged writes;",
        *fleet.get_log_lines(replica_a, "without a manager"),
    )

    fleet.stop_processes([replica_a, replica_b])
    del fleet.data_directories[replica_a]
    fleet.start_servers([replica_a])
    early_results = classify_blocks(handle, offsets)
    log_message("reads while B is down:", early_results)
    time.sleep(3)
    fleet.start_servers(absent_voters)
    time.sleep(3)
    fleet.wait_until_healthy(["p"], 30)
    fleet.start_servers([replica_b])
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 40)
    final_results = classify_blocks(handle, offsets)
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: {len(offsets)} reads of the acknowledged value after B's return; got: {final_results}")
    return set(final_results) == {"ok"} and not {"previous_value", "wrong_data"} & set(early_results)


run_main(main)
