"""Usage: intermittent_reads_lose_drained_data.py BINARY   (needs root and /dev/fuse)

A pool has one copy. For 8 s, each read of its server's disk fails with EIO with a probability of 0.5, and the operator
drains that server. The disk keeps its contents, and every later read succeeds.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 fails every read for the same time.
Exit code: 1 if an acknowledged block is unreadable or wrong after the drain, 0 otherwise, 2 on a set-up error.
"""

import errno
import mmap
import random
import time

from leads_support import BLOCK_BYTES, IS_CONTROL, FaultyFile, LeadsFleet, enter_mount_namespace, run_main, write_range
from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests

VOLUME_BYTES = 8 * MIB
SOURCE = "r0s0"
FAULT_DURATION_S = 8
FUSE_READ = 15


class IntermittentFile(FaultyFile):
    """Fails failure_percent[0] percent of the reads, at any offset."""

    def __init__(self, *arguments):
        self.failure_percent = mmap.mmap(-1, 1)
        super().__init__(*arguments)

    def handle_request(self, opcode, body):
        if opcode == FUSE_READ and random.randrange(100) < self.failure_percent[0]:
            return errno.EIO
        return super().handle_request(opcode, body)


class IntermittentFleet(LeadsFleet):
    def start_process(self, name, *arguments):
        if name == SOURCE and name not in self.faulty_files:
            self.faulty_files[name] = IntermittentFile(f"{self.directory}/{name}/device", self.capacity_mib * MIB)
        super().start_process(name, *arguments)


def main():
    enter_mount_namespace()
    fleet = IntermittentFleet(1, 1)
    fleet.create_pool("p", 32, iops=15000, copies=1, volume_mib=VOLUME_BYTES // MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, VOLUME_BYTES)
    fleet.add_servers(["r1s0", "r2s0", "r3s0"])
    time.sleep(3)
    assert SOURCE in fleet.get_pool("p")["members"], f"{SOURCE} has no replica"
    disk, offsets = fleet.faulty_files[SOURCE], range(0, VOLUME_BYTES, BLOCK_BYTES)
    disk.failure_percent[0] = 100 if IS_CONTROL else 50
    fleet.run_command("server", "drain", SOURCE, check=True)
    time.sleep(FAULT_DURATION_S)
    disk.failure_percent[0] = 0
    fleet.log_command("server", "drain", SOURCE, "--wait")
    time.sleep(10)
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(describe_pool(fleet, "p")[:600])
    log_message(f"expected: {len(offsets)} successful reads; got: {results}")
    return 0 if set(results) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
