"""Usage: drain_discards_recovering_sector.py BINARY   (needs root and /dev/fuse)

A pool has one copy. One data block is unreadable while its server drains, and becomes readable afterwards. The server
still runs and is not removed, so the block must be readable again.

Environment: BASE_PORT, DISK_ROOT. With CONTROL=1, the block is always readable.
Exit code: 1 if the block is unreadable 30 s after the fault has ended, 0 otherwise, 2 on a set-up error.
"""

from leads_support import BLOCK_BYTES, IS_CONTROL, FaultyFile, LeadsFleet, enter_mount_namespace, run_main, write_range
from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block, send_requests, wait_until

SOURCE = "r0s0"
BAD_OFFSET = 5 * BLOCK_BYTES


class FaultySourceFleet(LeadsFleet):
    def start_process(self, name, *arguments):
        if name == SOURCE:
            self.faulty_files[name] = FaultyFile(f"{self.directory}/{name}/device", self.capacity_mib * MIB)
        super().start_process(name, *arguments)


def main():
    enter_mount_namespace()
    fleet = FaultySourceFleet(1, 1)
    fleet.create_pool("p", 16, copies=1, volume_mib=4)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, 4 * MIB)
    fleet.add_servers(["r1s0", "r2s0", "r3s0"])
    disk = fleet.faulty_files[SOURCE]
    position = disk.contents.find(make_block(1, BAD_OFFSET), 0)
    assert position > 0, f"the block at offset={BAD_OFFSET} is not on the disk"
    if not IS_CONTROL:
        disk.read_faults[position // BLOCK_BYTES] = 1
    fleet.run_command("server", "drain", SOURCE, check=True)
    is_drained = wait_until(lambda: any(server["state"] == "drained" for server in fleet.list_servers()), 60)
    disk.read_faults[position // BLOCK_BYTES] = 0
    is_readable = wait_until(lambda: send_requests(handle, "read", 1, [BAD_OFFSET]) == {BAD_OFFSET: "ok"}, 30, 2)
    log_message(f"is_drained={is_drained} is_readable={is_readable}; {describe_pool(fleet, 'p')}")
    return 0 if is_readable else 1


run_main(main)
