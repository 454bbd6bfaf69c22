"""Usage: copy_reduction_keeps_corrupt_copy.py BINARY

A pool has three copies, and one disk has corrupt blocks that nothing has read yet. The operator lowers the copy count
to one, and then raises it to three again.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 lowers the copy count to two.
Exit code: 1 if an acknowledged block is unreadable or wrong at the end, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import (
    MIB,
    connect_volume,
    count_values,
    describe_pool,
    log_message,
    make_block,
    send_requests,
    wait_until,
)
from suspects_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

VOLUME_MIB = 16
OFFSETS = range(0, VOLUME_MIB * MIB, 256 * 1024 + 16 * BLOCK_SIZE)


def set_copy_count(fleet, copy_count):
    def is_applied():
        pool = fleet.get_pool("p")
        return pool["min_copy_count"] == copy_count and pool["move_count"] == 0

    fleet.run_command("pool", "set", "p", "--copies", copy_count, check=True)
    time.sleep(3)
    wait_until(is_applied, 30)


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="128MiB")
    fleet.create_pool("p", 64, iops=4000, copies=3, volume_mib=VOLUME_MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write failed")
    handle.shutdown()
    time.sleep(1)
    corrupt_count = sum(fleet.corrupt_block("r0s0", make_block(1, offset)) > 0 for offset in OFFSETS)
    log_message(f"shard_count={fleet.get_pool('p')['shard_count']}; corrupted {corrupt_count} blocks on r0s0")
    set_copy_count(fleet, 2 if IS_CONTROL else 1)
    log_message(describe_pool(fleet, "p")[:600])
    set_copy_count(fleet, 3)
    handle = connect_volume(fleet.start_gateway("g1"), "p")
    results = count_values(send_requests(handle, "read", 1, OFFSETS).values())
    log_message(describe_pool(fleet, "p")[:600])
    log_message(f"expected: {len(OFFSETS)} successful reads; got: {results}")
    return set(results) == {"ok"}


run_main(main)
