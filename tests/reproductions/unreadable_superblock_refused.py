"""Usage: unreadable_superblock_refused.py BINARY   (needs root and /dev/fuse)

One of the two superblock copies of a stopped server becomes unreadable (EIO). All other blocks are intact. The server
must start from the other copy, and serve its data.

Environment: BASE_PORT, DISK_ROOT, BLOCK_ADDRESS (0). CONTROL=1 overwrites that copy with zeros instead.
Exit code: 1 if the server refuses its disk or a read fails, 0 otherwise, 2 on a set-up error.
"""

import os
import signal

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, enter_mount_namespace, run_main, write_range
from loopback_fleet import MIB, connect_volume, count_values, log_message, send_requests, wait_until

SERVER = "r0s0"
BLOCK_ADDRESS = int(os.environ.get("BLOCK_ADDRESS", 0))


def main():
    enter_mount_namespace()
    fleet = LeadsFleet(1, 1, faulty_names=[SERVER])
    fleet.create_pool("p", 16, copies=1)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, MIB)
    fleet.stop_processes([SERVER], signal.SIGTERM)
    disk = fleet.faulty_files[SERVER]
    if IS_CONTROL:
        disk.contents[BLOCK_ADDRESS * BLOCK_BYTES : (BLOCK_ADDRESS + 1) * BLOCK_BYTES] = bytes(BLOCK_BYTES)
    else:
        disk.read_faults[BLOCK_ADDRESS] = 1
    with open(disk.path, "rb") as data_file:
        os.posix_fadvise(data_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    fleet.start_servers([SERVER])
    if wait_until(lambda: fleet.processes[SERVER].poll() is not None, 8):
        with open(f"{fleet.directory}/logs/{SERVER}.log") as log_file:
            log_message(f"expected: {SERVER} starts; got: {log_file.readlines()[-1].strip()}")
        return 1
    results = count_values(send_requests(handle, "read", 1, range(0, MIB, BLOCK_BYTES)).values())
    log_message(f"expected: only successful reads; got: {results}")
    return 0 if set(results) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
