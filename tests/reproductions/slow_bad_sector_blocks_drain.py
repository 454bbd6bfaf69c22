"""Usage: slow_bad_sector_blocks_drain.py BINARY   (needs root and /dev/fuse)

A pool has one copy. One data block is unreadable, and the disk takes 1 s to report each failed read of it, like a hard
disk during its error recovery. The drain of that server must complete, and all other blocks must stay readable.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 reports each error at once.
Exit code: 1 if the drain is incomplete after 90 s or another block is unreadable, 0 otherwise, 2 on a set-up error.
"""

import errno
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
VOLUME_MIB = 4
BAD_OFFSET = 5 * BLOCK_BYTES
ERROR_DELAY_S = 0 if IS_CONTROL else 1


class SlowErrorFile(FaultyFile):
    def handle_request(self, opcode, body):
        reply = super().handle_request(opcode, body)
        if reply == errno.EIO:
            time.sleep(ERROR_DELAY_S)
        return reply


class SlowErrorFleet(LeadsFleet):
    def start_process(self, name, *arguments):
        if name == SOURCE:
            self.faulty_files[name] = SlowErrorFile(f"{self.directory}/{name}/device", self.capacity_mib * MIB)
        super().start_process(name, *arguments)

    def get_source_state(self):
        return next((server["state"] for server in self.list_servers() if server["name"] == SOURCE), None)


def main():
    enter_mount_namespace()
    fleet = SlowErrorFleet(1, 1)
    fleet.create_pool("p", 16, copies=1, volume_mib=VOLUME_MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, VOLUME_MIB * MIB)
    fleet.add_servers(["r1s0", "r2s0", "r3s0"])
    disk = fleet.faulty_files[SOURCE]
    position = disk.contents.find(make_block(1, BAD_OFFSET), 0)
    assert position > 0, f"the block at offset={BAD_OFFSET} is not on the disk"
    disk.read_faults[position // BLOCK_BYTES] = 1
    fleet.run_command("server", "drain", SOURCE, check=True)
    is_drained = wait_until(lambda: fleet.get_source_state() == "drained", 90)
    log_message(f"expected: drained; got: {fleet.get_source_state()}; {describe_pool(fleet, 'p')}")
    offsets = [offset for offset in range(0, VOLUME_MIB * MIB, BLOCK_BYTES) if offset != BAD_OFFSET]
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"expected: {len(offsets)} successful reads of the other blocks; got: {results}")
    return 0 if is_drained and set(results) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
