"""Promise 1: a gateway of 0.3.0 acknowledges no write while only two racks exist. Usage: SCRIPT BINARY OLD_BINARY.

Two of four racks are destroyed and removed, and a shard with one surviving replica is repaired into the other rack.
CONTROL=1 runs the gateway with BINARY.
"""

import time

import nbd

from loopback_fleet import BINARY, MIB, connect_volume, describe_pool, log_message
from operator_support import BLOCK_BYTES, IS_CONTROL, OLD_BINARY, OperatorFleet, run_main

VOLUME_MIB = 24
WRITE_PERIOD_S = 25


def main():
    fleet = OperatorFleet(3, 1, iops=2000, bandwidth="8MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", VOLUME_MIB, iops=100)
    fleet.start_servers(["r3s0"])
    assert fleet.wait_until_up(["r3s0"]), "r3s0 is not up"
    fleet.binaries["gateway"] = BINARY if IS_CONTROL else OLD_BINARY
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    for index in range(VOLUME_MIB):
        handle.pwrite(b"\1" * MIB, index * MIB)
    time.sleep(5)
    fleet.destroy_disks(["r1s0", "r2s0"])
    fleet.run_command("server", "remove", "r1s0", "r2s0", check=True)

    errors = []

    def record_result(error):
        errors.append(error.value)
        return 1

    block = nbd.Buffer.from_bytearray(bytearray(b"\2" * BLOCK_BYTES))
    for index in range(4 * WRITE_PERIOD_S):
        handle.aio_pwrite(block, index * BLOCK_BYTES, record_result)
        handle.poll(0)
        time.sleep(0.25)
    log_message(f"{errors.count(0)} writes were acknowledged; {describe_pool(fleet, 'p')}")
    return int(0 in errors)


run_main(main)
