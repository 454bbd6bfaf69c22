"""Usage: failed_sync_trusted_after_restart.py BINARY   (needs root, /dev/fuse and a free loop device)

One server and one copy, on a loop device with a buffered backing file, like a virtual disk with a host page cache. The
backing store fails writes for a moment, so a sync fails and the server exits. Linux keeps those pages cached and marks
them clean. The server restarts and acknowledges writes. It is then stopped cleanly, and the cache is dropped, as by a
reboot of the host.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 also drops the cache before the first restart.
Exit code: 1 if an acknowledged write is unreadable or wrong at the end of a round, 0 otherwise, 2 on a set-up error.
"""

import os
import random
import signal
import subprocess
import threading
import time

from leads_support import BLOCK_BYTES, IS_CONTROL, FaultyFile, LeadsFleet, enter_mount_namespace, run_main
from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until

SERVER, VOLUME_BYTES, ROUND_COUNT = "r0s0", 8 * MIB, 12


class LoopFleet(LeadsFleet):
    disk = loop_path = None

    def start_process(self, name, *arguments):
        if name == SERVER:
            if self.disk is None:
                self.disk = self.faulty_files[name] = FaultyFile(
                    f"{self.directory}/backing", self.capacity_mib * MIB, uses_page_cache=True
                )
                self.loop_path = subprocess.check_output(
                    ["losetup", "--find", "--show", self.disk.path], text=True
                ).strip()
                # The kernel detaches the device once this descriptor is closed.
                self.loop_descriptor = os.open(self.loop_path, os.O_RDONLY)
                subprocess.run(["losetup", "--detach", self.loop_path], check=True)
            arguments = [*list(arguments), "--device", self.loop_path]
            for flag in ("--allocation", "--capacity"):
                del arguments[arguments.index(flag) : arguments.index(flag) + 2]
        super().start_process(name, *arguments)

    def drop_cache(self):
        """Drops the clean pages of the backing file."""
        with open(self.disk.path, "rb") as backing_file:
            os.posix_fadvise(backing_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def is_running(self):
        return self.processes[SERVER].poll() is None

    def start_with_retries(self):
        for _ in range(3):
            self.start_servers([SERVER])
            time.sleep(1)
            if self.is_running():
                return True
        return False

    def clean_up(self):
        self.stop_processes(list(self.processes))
        if self.loop_path:
            os.close(self.loop_descriptor)
        super().clean_up()


def main():
    enter_mount_namespace()
    fleet = LoopFleet(1, 1, capacity_mib=1024)
    fleet.create_pool("p", 16, iops=15000, copies=1, volume_mib=VOLUME_BYTES // MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    for generation in range(1, ROUND_COUNT + 1):
        offsets, results = random.sample(range(0, VOLUME_BYTES, BLOCK_BYTES), 200), {}
        fleet.disk.set_write_outage(True)
        writer = threading.Thread(target=lambda: results.update(send_requests(handle, "write", generation, offsets)))
        writer.start()
        wait_until(lambda: not fleet.is_running(), 5, 0.05)
        fleet.stop_processes([SERVER])
        fleet.disk.set_write_outage(False)
        if IS_CONTROL:
            fleet.drop_cache()
        assert fleet.start_with_retries(), f"{SERVER} does not start after the write errors"
        writer.join()
        acknowledged_offsets = [offset for offset in offsets if results[offset] == "ok"]
        time.sleep(0.5)
        fleet.stop_processes([SERVER], signal.SIGTERM)
        fleet.drop_cache()
        if not fleet.start_with_retries():
            with open(f"{fleet.directory}/logs/{SERVER}.log") as log_file:
                log_message(f"round {generation}: {SERVER} refuses its disk: {log_file.readlines()[-1].strip()}")
            return 1
        read_counts = count_values(send_requests(handle, "read", generation, acknowledged_offsets).values())
        log_message(f"round {generation}: expected: {len(acknowledged_offsets)} successful reads; got: {read_counts}")
        if set(read_counts) - {"ok"}:
            log_message(describe_pool(fleet, "p"))
            return 1
    return 0


if __name__ == "__main__":
    run_main(main)
