"""Usage: restart_forgets_recoverable_blocks.py BINARY   (needs root and /dev/fuse)

A pool has one copy. 400 data blocks are unreadable while its server drains. The new replica's process restarts, and all
of these blocks but the first become readable again. The operator waits for their repair, and removes the drained
server. Only the first block may then be lost.

Environment: BASE_PORT, DISK_ROOT. With CONTROL=1, no process restarts.
Exit code: 1 if a further block is lost, 0 otherwise, 2 on a set-up error.
"""

import time

from leads_support import BLOCK_BYTES, IS_CONTROL, FaultyFile, LeadsFleet, enter_mount_namespace, run_main, write_range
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

SOURCE = "r0s0"
OTHER_SERVERS = ["r1s0", "r2s0", "r3s0"]
VOLUME_MIB = 160  # The scrub does not reach its end within REPAIR_TIME_S.
BAD_OFFSETS = range(0, VOLUME_MIB * MIB, BLOCK_BYTES)[-400:]
REPAIR_TIME_S = 30


class FaultySourceFleet(LeadsFleet):
    def start_process(self, name, *arguments):
        if name == SOURCE:
            self.faulty_files[name] = FaultyFile(f"{self.directory}/{name}/device", self.capacity_mib * MIB)
        super().start_process(name, *arguments)


def main():
    enter_mount_namespace()
    fleet = FaultySourceFleet(1, 1, capacity_mib=16384)
    fleet.create_pool("p", VOLUME_MIB, iops=100, copies=1, volume_mib=VOLUME_MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, VOLUME_MIB * MIB)
    fleet.add_servers(OTHER_SERVERS)
    assert fleet.get_pool("p")["shard_count"] == 1, "the pool has several shards"
    disk = fleet.faulty_files[SOURCE]
    addresses = [disk.contents.find(make_block(1, offset), 0) // BLOCK_BYTES for offset in BAD_OFFSETS]
    assert min(addresses) > 0, "a block is not on the disk"
    for address in addresses:
        disk.read_faults[address] = 1
    fleet.run_command("server", "drain", SOURCE, check=True)
    assert wait_until(lambda: any(server["state"] == "drained" for server in fleet.list_servers()), 150), (
        f"the drain did not end: {describe_pool(fleet, 'p')}"
    )
    log_message("after the drain:", describe_pool(fleet, "p"))
    if not IS_CONTROL:
        fleet.stop_processes(OTHER_SERVERS)
        fleet.start_servers(OTHER_SERVERS)
    for address in addresses[1:]:
        disk.read_faults[address] = 0
    time.sleep(REPAIR_TIME_S)
    log_message("before the removal:", describe_pool(fleet, "p"))
    log_message({server["name"]: server["state"] for server in fleet.list_servers()})
    fleet.run_command("server", "remove", SOURCE, check=True)
    fleet.stop_processes([SOURCE])
    outcomes = count_values(send_requests(handle, "read", 1, list(BAD_OFFSETS[1:])).values())
    log_message(f"reads of the recovered blocks: {outcomes}")
    return 0 if set(outcomes) == {"ok"} else 1


run_main(main)
