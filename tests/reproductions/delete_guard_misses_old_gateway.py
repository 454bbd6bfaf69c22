"""A volume that is attached through a gateway of 0.3.0 must not be deleted without --force.

Usage: SCRIPT BINARY OLD_BINARY, with OLD_BINARY of version 0.3.0. A cluster is upgraded in the documented order, so
all servers and the command line run BINARY while the gateway does not yet. A client writes to the volumes of two pools.
`volume delete` and `pool delete` must be refused. CONTROL=1 upgrades the gateway too.
"""

import threading
import time

import nbd

from loopback_fleet import BINARY, connect_volume, log_message, make_block
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main

POOLS = ["p", "q"]


def write_until_stopped(handle, pool, stop_event):
    try:
        while not stop_event.wait(0.02):
            handle.pwrite(make_block(1, 0), 0)
    except nbd.Error as error:
        log_message(f"the write to {pool}/v failed: {error}")


def main():
    fleet = OperatorFleet(4, 1, default_binary=OLD_BINARY)
    for pool in POOLS:
        fleet.create_pool(pool, 16)
    fleet.cli_binary = BINARY
    for name in fleet.servers:
        fleet.upgrade_servers([name], POOLS)
    fleet.binaries["g0"] = BINARY if IS_CONTROL else OLD_BINARY
    socket_path, stop_event = fleet.start_gateway("g0"), threading.Event()
    for pool in POOLS:
        handle = connect_volume(socket_path, pool)
        handle.pwrite(make_block(1, 0), 0)
        threading.Thread(target=write_until_stopped, args=(handle, pool, stop_event), daemon=True).start()
    time.sleep(10)
    fleet.log_command("volume", "show", "p/v")
    results = [fleet.log_command("volume", "delete", "p/v"), fleet.log_command("pool", "delete", "q")]
    time.sleep(5)
    stop_event.set()
    time.sleep(0.5)
    return 0 if all(result.returncode for result in results) else 1


run_main(main)
