"""Usage: old_manager_discards_last_intact_copy.py BINARY OLD_BINARY

Five servers in five racks, two copies. All racks but the manager's are upgraded from 0.3.0. One block is corrupt on one
replica. The server of the other replica stops until its replicas are rebuilt, and returns with its disk.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 upgrades the manager's rack too.
Exit code: 1 if an acknowledged block is unreadable 30 s after the return, 0 otherwise, 2 on a set-up error.
"""

import mmap
import signal
import time

from loopback_fleet import (
    BINARY,
    MIB,
    connect_volume,
    count_values,
    describe_pool,
    find_holders,
    log_message,
    make_block,
    send_requests,
    wait_until,
)
from operator_support import BLOCK_BYTES, IS_CONTROL, OLD_BINARY, OperatorFleet, run_main

VOLUME_BYTES = 8 * MIB
OFFSETS = range(0, VOLUME_BYTES, BLOCK_BYTES)


def corrupt_blocks(fleet, name, offsets):
    with open(f"{fleet.directory}/{name}/device", "r+b") as data_file, mmap.mmap(data_file.fileno(), 0) as contents:
        for offset in offsets:
            position = contents.find(make_block(1, offset))
            assert position >= 0, f"{name} does not store the block at offset={offset}"
            contents[position + 100] ^= 0xFF


def main():
    assert OLD_BINARY, "missing OLD_BINARY"
    fleet = OperatorFleet(5, 1, capacity="128MiB", default_binary=OLD_BINARY)
    fleet.create_pool("p", 64, copies=2, volume_mib=VOLUME_BYTES // MIB)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    manager = fleet.get_pool("p")["manager"]
    for name in fleet.servers:
        if IS_CONTROL or name != manager:
            fleet.upgrade_servers([name], ["p"])
    fleet.cli_binary = fleet.binaries["gateway"] = BINARY
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    for begin in range(0, len(OFFSETS), 64):
        assert set(send_requests(handle, "write", 1, OFFSETS[begin : begin + 64]).values()) == {"ok"}, "a write failed"
    time.sleep(1)
    assert IS_CONTROL or fleet.get_pool("p")["manager"] == manager, f"{manager} is no longer the manager"

    # One block per 64 KiB stripe covers several shards, whose destinations may or may not be upgraded.
    holders = {
        offset: names
        for offset, names in sorted(find_holders(fleet, fleet.servers, 1).items())
        if len(names) == 2 and manager not in names and offset % (64 * 1024) == 0 and offset < VOLUME_BYTES // 2
    }
    replicas = max(holders.values(), key=list(holders.values()).count)
    corrupt_server, stopped_server = sorted(replicas)
    corrupt_offsets = [offset for offset, names in holders.items() if names == replicas]
    corrupt_blocks(fleet, corrupt_server, corrupt_offsets)
    log_message(f"{len(corrupt_offsets)} blocks are corrupt on {corrupt_server}; stopping {stopped_server}")
    fleet.stop_processes([stopped_server], signal.SIGTERM)
    time.sleep(30)
    log_message(describe_pool(fleet, "p")[:600])
    fleet.start_servers([stopped_server])
    wait_until(lambda: set(send_requests(handle, "read", 1, corrupt_offsets).values()) == {"ok"}, 30, 2)
    if not IS_CONTROL:
        fleet.stop_processes([manager], signal.SIGTERM)
        fleet.binaries[manager] = BINARY
        fleet.start_servers([manager])
        time.sleep(8)
    results = count_values(send_requests(handle, "read", 1, OFFSETS).values())
    log_message(describe_pool(fleet, "p")[:600])
    log_message(f"expected: {len(OFFSETS)} successful reads; got: {results}")
    return 0 if set(results) == {"ok"} else 1


run_main(main)
