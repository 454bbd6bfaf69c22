"""Usage: short_read_outages_lose_drained_data.py BINARY   (needs root and /dev/fuse)

A pool has one copy. All reads of its server's disk fail with EIO for 0.3 s at t=0 s and at t=33 s, and for 3 s at t=66
s, when the server is drained. The disk keeps its contents, and every read between these outages succeeds.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits the first two outages.
Exit code: 1 if an acknowledged block is unreadable or wrong after the drain, 0 otherwise, 2 on a set-up error.
"""

import threading
import time

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, enter_mount_namespace, run_main, write_range
from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests

VOLUME_BYTES = 4 * MIB
SOURCE = "r0s0"


def start_read_outage(disk, duration_s):
    log_message(f"all reads of the disk of {SOURCE} fail for {duration_s} s")
    disk.set_read_outage(True)
    timer = threading.Timer(duration_s, disk.set_read_outage, [False])
    timer.start()
    return timer


def main():
    enter_mount_namespace()
    fleet = LeadsFleet(1, 1, faulty_names=[SOURCE])
    fleet.create_pool("p", 16, iops=4000, copies=1, volume_mib=VOLUME_BYTES // MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, VOLUME_BYTES)
    fleet.add_servers(["r1s0", "r2s0", "r3s0"])
    disk, offsets = fleet.faulty_files[SOURCE], range(0, VOLUME_BYTES, BLOCK_BYTES)
    for outage_index in range(2):
        start_time = time.monotonic()
        if not IS_CONTROL:
            timer = start_read_outage(disk, 0.3)
            log_message(
                "reads during the outage:",
                count_values(send_requests(handle, "read", 1, offsets[outage_index::64]).values()),
            )
            timer.join()
        assert set(send_requests(handle, "read", 1, offsets).values()) == {"ok"}, "a read failed between the outages"
        time.sleep(max(0, start_time + 33 - time.monotonic()))
    log_message(describe_pool(fleet, "p"), "members:", fleet.get_pool("p")["members"])
    timer = start_read_outage(disk, 3)
    fleet.run_command("server", "drain", SOURCE, check=True)
    timer.join()
    fleet.log_command("server", "drain", SOURCE, "--wait")
    time.sleep(10)
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(describe_pool(fleet, "p"))
    fleet.log_command("server", "list")
    log_message(f"expected: {len(offsets)} successful reads; got: {results}")
    return 0 if set(results) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
