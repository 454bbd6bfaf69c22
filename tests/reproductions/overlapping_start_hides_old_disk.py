"""Usage: overlapping_start_hides_old_disk.py BINARY

The pool has two copies, on A and B, and no quorum of voters. A is paused, and its data directory is copied. A process
starts on the copy, at A's address, shortly before the first process is killed. It resumes as after a reboot, and
acknowledges writes together with B. A then starts from the original directory while B is down, and the voters return.
No host reboots, B's disk is never damaged, and no server is confirmed or removed.

Environment: OVERLAP_S (1), BASE_PORT, DISK_ROOT. CONTROL=1 kills the first process before the second starts.
Exit code: 1 if a read returns a replaced value, 0 if none does, 2 on a set-up error.
"""

import os
import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block, send_requests, wait_until
from replication_support import IS_CONTROL, RelocatingFleet, classify_blocks, require_condition, run_main

OFFSETS = range(0, 32 * MIB, MIB)


def restart_from_copy(fleet, name):
    fleet.send_signal([name], signal.SIGSTOP)
    fleet.copy_data_directory(name)
    if IS_CONTROL:
        fleet.stop_processes([name])
    else:
        fleet.processes["original"] = fleet.processes.pop(name)
    fleet.start_servers([name])
    time.sleep(float(os.environ.get("OVERLAP_S", 1)))
    fleet.stop_processes(["original"])
    time.sleep(2)
    require_condition(fleet.processes[name].poll() is None, f"{name} did not start on the copy")


def run_test():
    fleet = RelocatingFleet(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "the first writes failed")
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a, replica_b = pool["members"]
    absent_voters = [name for name in pool["voters"] if name not in pool["members"] + pool["standbys"]][:3]
    fleet.stop_processes(absent_voters)

    restart_from_copy(fleet, replica_a)
    fleet.stop_processes(["g0"])
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    # The standby stores the writes until A has resumed, so they keep the previous value.
    end_time = time.monotonic() + 16
    while time.monotonic() < end_time:
        handle.pwrite(make_block(1, 0), 0)
        time.sleep(0.2)
    for offset in OFFSETS:
        handle.pwrite(make_block(2, offset), offset)
    log_message(f"A={replica_a} B={replica_b};", *fleet.get_log_lines(replica_a, "without a manager"))

    fleet.stop_processes([replica_a, replica_b])
    del fleet.data_directories[replica_a]
    fleet.start_servers([replica_a])
    early_results = classify_blocks(handle, OFFSETS)
    log_message("reads while B is down:", early_results)
    time.sleep(3)
    fleet.start_servers(absent_voters)
    time.sleep(3)
    fleet.wait_until_healthy(["p"], 30)
    fleet.start_servers([replica_b])
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 40)
    final_results = classify_blocks(handle, OFFSETS)
    log_message("reads after B's return:", final_results, describe_pool(fleet, "p"))
    return set(final_results) == {"ok"} and not {"previous_value", "wrong_data"} & set(early_results)


if __name__ == "__main__":
    run_main(run_test)
