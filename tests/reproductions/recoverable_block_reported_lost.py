"""The status declares a block lost and advises an overwrite, while a stopped server has an intact copy.

The pool has two copies, on A and B. One block is corrupt on B, and A is stopped until its replica has been rebuilt. The
manager keeps A as a salvage source. The status must not call the block lost without naming A, whose restart repairs it.
With CONTROL=1, A keeps running.
"""

import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block, wait_until
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main


def main():
    fleet = TrackedFleet(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    for offset in (MIB, 0, 2 * MIB):
        handle.pwrite(make_block(1, offset), offset)
    time.sleep(4)
    pool = fleet.get_pool("p")
    replica_a, replica_b = sorted(pool["members"], key=lambda name: name == pool["manager"])
    require_condition(fleet.corrupt_block(replica_b, make_block(1, 0)) > 0, f"{replica_b} does not store the block")
    if not IS_CONTROL:
        fleet.stop_processes([replica_a])
        wait_until(lambda: replica_a not in fleet.get_pool("p")["members"], 40)
    time.sleep(5)
    pool = fleet.get_pool("p")
    status_text = " ".join(pool["reasons"] + pool["warnings"])
    log_message(f"A={replica_a} B={replica_b};", describe_pool(fleet, "p"))
    is_declared_lost = "no intact copy" in status_text and replica_a not in status_text

    if not IS_CONTROL:
        fleet.start_servers([replica_a])
    fleet.wait_until_healthy(["p"], 45)
    outcome = check_read(handle, 1, 0)[0]
    log_message(
        f"is_declared_lost={is_declared_lost}; read of that block with A running, and without any overwrite: {outcome}"
    )
    return outcome == "ok" and not is_declared_lost


run_main(main)
