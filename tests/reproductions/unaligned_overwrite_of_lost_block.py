"""A write that replaces every byte of a lost block fails with EIO if both of its ends lie inside other, intact
blocks.

The pool has three copies, and block 10 is corrupt on all of them. A write of 8 KiB at a 512-byte boundary covers the
second half of block 9, all of block 10 and the first half of block 11.
With CONTROL=1, the write has the same alignment and a length of 64 KiB.
"""

import os
import time

from loopback_fleet import connect_volume, log_message, make_block
from replication_support import (
    BLOCK_SIZE,
    IS_CONTROL,
    TrackedFleet,
    check_read,
    require_condition,
    run_main,
    time_request,
)


def main():
    fleet = TrackedFleet(rack_count=4, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    for offset in range(0, 32 * BLOCK_SIZE, BLOCK_SIZE):
        handle.pwrite(make_block(1, offset), offset)
    time.sleep(3)
    for name in fleet.servers:
        fleet.corrupt_block(name, make_block(1, 10 * BLOCK_SIZE))
    outcomes = [check_read(handle, 1, index * BLOCK_SIZE)[0] for index in (9, 10, 11)]
    require_condition(outcomes == ["ok", "EIO", "ok"], f"reads of blocks 9 to 11: {outcomes}")

    offset, payload = 9 * BLOCK_SIZE + 2048, os.urandom(65536 if IS_CONTROL else 8192)
    write_result = time_request(lambda: handle.pwrite(payload, offset) or "ok")
    read_result = time_request(lambda: "ok" if handle.pread(len(payload), offset) == payload else "wrong_data")
    log_message(
        f"expected: the write of {len(payload)} bytes and its read succeed; got: {write_result} and {read_result}"
    )
    return write_result[0] == read_result[0] == "ok"


run_main(main)
