"""A disk copy takes over a server's address on another host, and the original then rolls back acknowledged writes.

The pool has two copies, on A and B, and no quorum of voters. A copy of A's disk starts at A's address with a separate
/dev/shm, as on another host, resumes, and acknowledges writes together with B. A is then started from the original disk
on the first host, which has not rebooted, while B is down. No server is confirmed or removed.
Needs root. With CONTROL=1, the first host reboots.
"""

import ctypes
import os
import subprocess
import time

from loopback_fleet import MIB, connect_volume, find_holders, log_message, make_block, send_requests, wait_until
from replication_support import IS_CONTROL, RelocatingFleet, classify_blocks, require_condition, run_main

CLONE_NEWNS = 0x20000


def mount_private_shared_memory():
    require_condition(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run("mount --make-rprivate / && mount -t tmpfs tmpfs /dev/shm", shell=True, check=True)


class TwoHostFleet(RelocatingFleet):
    def get_process_options(self, name):
        return {"preexec_fn": mount_private_shared_memory} if name in self.data_directories else {}

    def restore_original(self, name):
        del self.data_directories[name]


class IdenticalStorageFleet(TwoHostFleet):
    """Both hosts report the same storage identity, because each runs its data file in the same directory."""

    def copy_data_directory(self, name):
        super().copy_data_directory(name)
        self.saved_directory, self.data_directories[name] = self.data_directories[name], f"{self.directory}/{name}"

    def restore_original(self, name):
        os.rename(f"{self.saved_directory}/device", f"{self.data_directories.pop(name)}/device")


def main(fleet_class=IdenticalStorageFleet):
    # Both hosts need the disks, so they cannot be in /dev/shm.
    os.environ.setdefault("DISK_ROOT", "/var/tmp")
    fleet = fleet_class(rack_count=8, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    offsets = range(0, 32 * MIB, MIB)
    require_condition(set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "the first writes failed")
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a, replica_b = pool["members"]
    absent_voters = [name for name in pool["voters"] if name not in pool["members"] + pool["standbys"]][:3]
    fleet.stop_processes([*absent_voters, replica_a, "g0"])

    fleet.copy_data_directory(replica_a)
    fleet.start_servers([replica_a])
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    # The standby stores the writes until A has resumed, so they keep the previous value.
    end_time = time.monotonic() + 16
    while time.monotonic() < end_time:
        handle.pwrite(make_block(1, 0), 0)
        time.sleep(0.2)
    for offset in offsets:
        handle.pwrite(make_block(2, offset), offset)
    log_message(f"B stores {len(find_holders(fleet, [replica_b], 2))} of {len(offsets)} acknowledged writes")

    fleet.stop_processes([replica_a, replica_b])
    fleet.restore_original(replica_a)
    if IS_CONTROL:
        fleet.erase_host_memory([replica_a])
    fleet.start_servers([replica_a])
    early_results = classify_blocks(handle, offsets)
    log_message("expected: no previous value while B is down; got:", early_results)
    fleet.start_servers(absent_voters)
    fleet.wait_until_healthy(["p"], 30)
    fleet.start_servers([replica_b])
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 40)
    final_results = classify_blocks(handle, offsets)
    log_message(f"expected: {len(offsets)} reads of the acknowledged value after B's return; got: {final_results}")
    return set(final_results) == {"ok"} and not {"previous_value", "wrong_data"} & set(early_results)


if __name__ == "__main__":
    run_main(main)
