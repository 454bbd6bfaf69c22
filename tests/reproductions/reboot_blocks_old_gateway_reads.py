"""A gateway of 0.3.0 reads blocks with two copies on servers that never stopped. Usage: SCRIPT BINARY OLD_BINARY.

Three of six voters are down, so the pool has no manager, and one other server reboots. CONTROL=1 restarts only the
process of that server.
"""

import time

from loopback_fleet import connect_volume, count_values, find_holders, get_rack, log_message, send_requests
from operator_support import (
    BLOCK_BYTES,
    IS_CONTROL,
    OLD_BINARY,
    OperatorFleet,
    list_shared_memory_paths,
    remove_files,
    run_main,
)

VOLUME_MIB = 64
OFFSETS = [index * BLOCK_BYTES for index in range(0, VOLUME_MIB * 256, 61)]


def main():
    fleet = OperatorFleet(3, 5, iops=4000)
    fleet.create_pool("p", VOLUME_MIB, iops=6000)
    fleet.binaries["gateway"] = OLD_BINARY
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write failed"
    time.sleep(8)
    voters = fleet.get_pool("p")["voters"]
    assert len(voters) == 6, f"unexpected voters={voters}"
    absent = set(sorted(voters, key=get_rack)[:3])
    holders = find_holders(fleet, fleet.servers, 1)
    offsets = [offset for offset in OFFSETS if len(holders[offset]) == 3 and not holders[offset] & absent]
    candidates = sorted({name for offset in offsets for name in holders[offset]} - set(voters))
    assert candidates, "every shard has a replica on an absent server"
    restarted = candidates[0]
    offsets = [offset for offset in offsets if restarted in holders[offset]]
    fleet.stop_processes(absent)
    time.sleep(3)
    memory_paths = list_shared_memory_paths(fleet.processes[restarted].pid)
    fleet.stop_processes([restarted])
    if not IS_CONTROL:
        remove_files(memory_paths)
    fleet.start_servers([restarted])
    log_message(f"absent={sorted(absent)} restarted={restarted}")
    deadline, failure_count = time.monotonic() + 45, 0
    while time.monotonic() < deadline and failure_count < 2:
        results = count_values(send_requests(handle, "read", 1, offsets).values())
        log_message(f"reads of blocks whose three servers all run: {results}")
        failure_count += set(results) != {"ok"}
        time.sleep(3)
    return int(failure_count > 0)


run_main(main)
