"""A raised copy count that does not fit keeps the IOPS that the pool already holds.

On three racks, `pool set --copies 5` cannot add a replica. CONTROL=1 leaves out that command.
"""

import time

from loopback_fleet import describe_pool, log_message
from operator_support import IS_CONTROL, OperatorFleet, run_main


def sum_granted_iops(fleet):
    return sum(server["granted"]["iops"] for server in fleet.list_servers())


def create_read_pool(fleet, name, iops):
    return (
        fleet.log_command(
            "pool", "create", name, "--capacity", "64MiB", "--iops", iops, "--p99", "500ms", "--write-percent", 0
        ).returncode
        == 0
    )


def main():
    fleet = OperatorFleet(3, 1, iops=10000)
    assert create_read_pool(fleet, "p", 24000), "pool create failed"
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    initial_iops = sum_granted_iops(fleet)
    if not IS_CONTROL:
        fleet.log_command("pool", "set", "p", "--copies", 5)
    time.sleep(8)
    retained_iops = sum_granted_iops(fleet)
    log_message(f"granted IOPS: {initial_iops} before, {retained_iops} after; {describe_pool(fleet, 'p')}")
    create_read_pool(fleet, "other", 10000)
    fleet.log_command("pool", "set", "p", "--copies", 3)
    is_healthy = fleet.wait_until_healthy(["p"], 30)
    log_message(describe_pool(fleet, "p"))
    return int(not is_healthy or retained_iops < 0.99 * initial_iops)


run_main(main)
