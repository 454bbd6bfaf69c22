"""Without a manager, a rebooted replica does not resume while the other members satisfy the gateway's requests.

The pool has two copies, on A and B, a voting standby, and no quorum of voters. A reboots, and a client reads and writes
for 25 s, which is 15 s more than the documented delay, while all members run. B is then killed, and A and the standby
must serve. With CONTROL=1, the gateway restarts after A's reboot, so that its fence delivers the config to A.
"""

import time

from loopback_fleet import connect_volume, log_message, make_block, wait_until
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main


def main():
    fleet = TrackedFleet(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    handle.pwrite(make_block(1, 0), 0)
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a, replica_b = pool["members"]
    fleet.stop_processes([name for name in pool["voters"] if name not in pool["members"] + pool["standbys"]][:3])
    # A manager that has not yet noticed the loss of its quorum would deliver the config to A.
    time.sleep(8)

    fleet.stop_processes([replica_a])
    fleet.erase_host_memory([replica_a])
    fleet.start_servers([replica_a])
    time.sleep(2)
    if IS_CONTROL:
        fleet.stop_processes(["g0"])
        handle = connect_volume(fleet.start_gateway("g0"), "p")
    end_time = time.monotonic() + 25
    while time.monotonic() < end_time:
        handle.pwrite(make_block(1, 0), 0)
        require_condition(check_read(handle, 1, 0)[0] == "ok", "a read failed while all members ran")
        time.sleep(0.5)
    log_message(f"log of A={replica_a}:", fleet.get_log_lines(replica_a, "resumes under") or "no resumption")

    fleet.stop_processes([replica_b])
    results = [check_read(handle, 1, 0)]
    log_message(f"expected: A={replica_a} and the standby serve reads; got: {results}")
    return all(outcome == "ok" for outcome, _ in results)


run_main(main)
