"""Usage: failing_source_blocks_repair.py BINARY   (needs root and /dev/fuse)

A pool has three copies. The fastest of its disks starts to fail 95% of its reads with EIO, and the operator drains that
server. The two other copies are intact and reachable, so the drain must complete.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 fails no read.
Exit code: 1 if the drain of 192 MiB is incomplete after 60 s, 0 otherwise, 2 on a set-up error.
"""

import errno
import mmap
import random

from leads_support import IS_CONTROL, FaultyFile, LeadsFleet, enter_mount_namespace, run_main, write_range
from loopback_fleet import MIB, connect_volume, describe_pool, log_message, wait_until

SOURCE = "r0s0"
VOLUME_MIB = 192
FUSE_READ = 15
FAILURE_PROBABILITY = 0.95
IS_FAILING = mmap.mmap(-1, 1)


class IntermittentFile(FaultyFile):
    def handle_request(self, opcode, body):
        if opcode == FUSE_READ and IS_FAILING[0] and random.random() < FAILURE_PROBABILITY:
            return errno.EIO
        return super().handle_request(opcode, body)


class IntermittentFleet(LeadsFleet):
    def start_process(self, name, *arguments):
        if name == SOURCE:
            self.faulty_files[name] = IntermittentFile(f"{self.directory}/{name}/device", self.capacity_mib * MIB)
            self.overrides[name] = {"--iops": str(2 * self.iops)}
        super().start_process(name, *arguments)

    def get_source_state(self):
        return next((server["state"] for server in self.list_servers() if server["name"] == SOURCE), None)


def main():
    enter_mount_namespace()
    fleet = IntermittentFleet(3, 1)
    fleet.create_pool("p", VOLUME_MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, VOLUME_MIB * MIB)
    IS_FAILING[0] = not IS_CONTROL
    fleet.run_command("server", "drain", SOURCE, check=True)
    fleet.add_servers(["r0s1"])
    log_message(f"draining {SOURCE}")
    has_moved = wait_until(lambda: SOURCE not in fleet.get_pool("p").get("members", [SOURCE]), 60)
    used_mib = {server["name"]: (server["used_bytes"] or 0) // MIB for server in fleet.list_servers()}
    log_message(f"expected: no replica on {SOURCE}; got: has_moved={has_moved} state={fleet.get_source_state()}")
    log_message(f"used_mib={used_mib} {describe_pool(fleet, 'p')}")
    return 0 if has_moved else 1


if __name__ == "__main__":
    run_main(main)
