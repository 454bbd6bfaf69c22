"""Volumes that add up to a pool's capacity must leave it healthy and writable. Usage: SCRIPT BINARY.

No fault occurs. Other pools take the free capacity of three servers. The pool then gets volumes whose sizes are no
multiples of a stripe, up to its capacity, and each is written in full. CONTROL=1 omits the other pools.
"""

import itertools
import time

import nbd

from loopback_fleet import MIB, describe_pool, log_message, make_block
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, connect_export, run_main

VOLUME_BYTES = 10_240_000
VOLUME_COUNT = 10


def sell_free_capacity(fleet):
    size_bytes = 128 * MIB
    for index in itertools.count():
        if size_bytes < BLOCK_BYTES:
            return
        command = ("pool", "create", f"other{index}", "--capacity", size_bytes, "--iops", 10, "--p99", "1s")
        if fleet.run_command(*command, "--dry-run").returncode or fleet.run_command(*command).returncode:
            size_bytes //= 2


def main():
    fleet = OperatorFleet(3, 1, capacity="256MiB")
    fleet.run_command(
        "pool", "create", "p", "--capacity", VOLUME_COUNT * VOLUME_BYTES, "--iops", 5000, "--p99", "2s", check=True
    )
    if not IS_CONTROL:
        sell_free_capacity(fleet)
    assert fleet.wait_until_healthy(["p"], 30), "pool p is not healthy before it has volumes"
    for index in range(VOLUME_COUNT):
        fleet.run_command("volume", "create", f"p/v{index}", "--size", VOLUME_BYTES, check=True)
    socket_path, error_count = fleet.start_gateway("g0"), 0
    for index in range(VOLUME_COUNT):
        try:
            connect_export(socket_path, f"p/v{index}").pwrite(make_block(1, 0) * (VOLUME_BYTES // BLOCK_BYTES), 0)
        except nbd.Error as error:
            log_message(f"the write to p/v{index} failed: {error}")
            error_count += 1
    time.sleep(2)
    is_healthy = fleet.wait_until_healthy(["p"], 40)
    log_message(f"error_count={error_count}", describe_pool(fleet, "p"))
    return 0 if is_healthy and error_count == 0 else 1


run_main(main)
