"""Usage: tenant_signature_refuses_disk.py BINARY

A tenant writes ZFS uberblocks to its volume, as a guest with ZFS does in each transaction group. Some are stored near
the end of the server's disk. One bit of one superblock copy then flips. The server must start from the other copy.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 writes blocks without the magic number of ZFS.
Exit code: 1 if the server refuses its disk, 0 otherwise, 2 on a set-up error.
"""

import os
import random
import signal
import struct

from loopback_fleet import MIB, connect_volume, log_message, wait_until
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

SERVER = "r0s0"
DISK_MIB = 64
VOLUME_MIB = 58
RING_BYTES = 128 * 1024
UBERBLOCK = struct.pack("<QQQ", 1 if IS_CONTROL else 0x00BAB10C, 5000, 7) + random.Random(1).randbytes(BLOCK_SIZE - 24)


def main():
    fleet = TrackedFleet(1, 1, capacity=f"{DISK_MIB}MiB", iops=100000, bandwidth="2000MiB/s")
    fleet.create_pool("p", VOLUME_MIB, iops=30000, copies=1)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    generator = random.Random(2)
    for index in range(VOLUME_MIB):
        handle.pwrite(generator.randbytes(MIB), index * MIB)
    with open(fleet.get_data_path(SERVER), "r+b", buffering=0) as data_file:

        def count_uberblocks():
            return os.pread(data_file.fileno(), RING_BYTES, DISK_MIB * MIB - RING_BYTES).count(UBERBLOCK)

        def write_transaction_group():
            for _ in range(4):
                block_index = generator.randrange(256, (VOLUME_MIB - 1) * 256)
                handle.pwrite(generator.randbytes(BLOCK_SIZE), block_index * BLOCK_SIZE)
            slot_offset = RING_BYTES + generator.randrange(32) * BLOCK_SIZE
            for label_index in (0, 1, VOLUME_MIB * 4 - 2, VOLUME_MIB * 4 - 1):
                handle.pwrite(UBERBLOCK, label_index * 2 * RING_BYTES + slot_offset)
            return count_uberblocks() >= 4

        require_condition(wait_until(write_transaction_group, 90, 0), "no uberblocks reached the end of the disk")
        expected = handle.pread(MIB, 0)
        fleet.stop_processes([SERVER], signal.SIGTERM)
        os.pwrite(data_file.fileno(), b"\x01", 2000)
    fleet.start_servers([SERVER])
    if wait_until(lambda: fleet.processes[SERVER].poll() is not None, 8):
        log_message(f"expected: {SERVER} starts; got: {fleet.get_log_lines(SERVER)[-1]}")
        return False
    return handle.pread(MIB, 0) == expected


run_main(main)
