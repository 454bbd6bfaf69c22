"""Usage: retained_iops_block_raised_capacity.py BINARY

A feasible pool becomes healthy. Pools hold all capacity of three servers, and pool p is raised to 12,000 IOPS, which
leaves it healthy with shards of unequal sizes. A pool of 512 MiB is deleted, and small pools buy the remaining IOPS.
Without any fault, the operator raises only the capacity of p, from 64 to 400 MiB. That fits, so p must become healthy.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 creates the small pools after the raise; the final demand is the same.
Exit code: 1 if the pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import itertools
import time

from loopback_fleet import describe_pool, log_message
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

POOL_INDICES = itertools.count()


def create_pools_until_refused(fleet, size_mib, iops):
    flags = ("--capacity", f"{size_mib}MiB", "--iops", iops, "--p99", "500ms")
    while fleet.run_command("pool", "create", f"f{next(POOL_INDICES)}", *flags).returncode == 0:
        log_message(f"created a pool with size_mib={size_mib} iops={iops}")


def sell_remaining_iops(fleet):
    for iops in (8000, 2000, 500, 100):
        create_pools_until_refused(fleet, 8, iops)


def test_raised_capacity():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="1GiB", iops=20000)
    fleet.create_pool("p", 64, iops=100, volume_mib=4)
    for size_mib in (512, 128, 32, 8, 2, 1):
        create_pools_until_refused(fleet, size_mib, 20)
    fleet.run_command("pool", "set", "p", "--iops", 12000, check=True)
    time.sleep(2)
    require_condition(fleet.wait_until_healthy(["p"], 30), "p does not meet iops=12000")
    fleet.run_command("pool", "delete", "f0", check=True)
    time.sleep(2)
    if not IS_CONTROL:
        sell_remaining_iops(fleet)
    fleet.run_command("pool", "set", "p", "--capacity", "400MiB", check=True)
    time.sleep(3)
    if IS_CONTROL:
        sell_remaining_iops(fleet)
    is_healthy = fleet.wait_until_healthy(["p"], 75)
    log_message(describe_pool(fleet, "p"))
    return is_healthy


run_main(test_raised_capacity)
