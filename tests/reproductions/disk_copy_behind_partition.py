"""A server returns from its original disk beside a replica that never heard of its copy, and they return old data.

The pool has three copies, on A, B and C. C is stopped. A copy of A's disk starts at A's address with a separate
/dev/shm, as on another host with the same name and machine identifier, and a client writes. Everything stops, and
only C and the original of A start again. No acknowledged write may be missing, and the pool must recover once all run.
Needs root. With CONTROL=1, the first host of A reboots.
"""

import os
import signal

from disk_copy_at_same_address import TwoHostFleet

from loopback_fleet import MIB, connect_volume, log_message, send_requests
from replication_support import IS_CONTROL, classify_blocks, require_condition, run_main


def main(fleet_class=TwoHostFleet):
    os.environ.setdefault("DISK_ROOT", "/var/tmp")
    fleet = fleet_class(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100)
    idle_handle = connect_volume(fleet.start_gateway("g0"), "p")
    offsets = range(0, 32 * MIB, MIB)
    require_condition(
        set(send_requests(idle_handle, "write", 1, offsets).values()) == {"ok"}, "the first writes failed"
    )
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a, _, replica_c = pool["members"]
    fleet.send_signal(["g0"], signal.SIGSTOP)
    fleet.stop_processes([replica_a, replica_c])

    fleet.copy_data_directory(replica_a)
    fleet.start_servers([replica_a])
    handle = connect_volume(fleet.start_gateway("g1"), "p")
    write_results = send_requests(handle, "write", 2, offsets)
    acknowledged_offsets = [offset for offset in offsets if write_results[offset] == "ok"]
    log_message(f"{len(acknowledged_offsets)} of {len(offsets)} writes were acknowledged")
    if len(acknowledged_offsets) < len(offsets):
        reasons = str(fleet.get_pool("p")["reasons"])
        require_condition("may be a clone" in reasons, f"the second writes failed with {reasons=}")

    fleet.stop_processes(["g1", *(name for name in fleet.servers if name != replica_c)])
    fleet.restore_original(replica_a)
    if IS_CONTROL:
        fleet.erase_host_memory([replica_a])
    fleet.start_servers([replica_a, replica_c])
    fleet.send_signal(["g0"], signal.SIGCONT)
    results = classify_blocks(idle_handle, acknowledged_offsets)
    log_message("expected: no previous value; got:", results)
    if {"previous_value", "wrong_data"} & set(results):
        return False
    fleet.start_servers([name for name in fleet.servers if name not in (replica_a, replica_c)])
    fleet.wait_until_healthy(["p"], 60)
    results = classify_blocks(idle_handle, offsets)
    log_message("expected: one of the two values in each block; got:", results)
    if set(results) - {"ok", "previous_value"} or set(classify_blocks(idle_handle, acknowledged_offsets)) - {"ok"}:
        return False
    return all(set(send_requests(idle_handle, kind, 3, offsets).values()) == {"ok"} for kind in ("write", "read"))


if __name__ == "__main__":
    run_main(main)
