"""Usage: raised_capacity_releases_iops.py BINARY

A pool whose raised target does not fit keeps what its previous target needs (docs/operations.md).

Pools hold all capacity of three servers. Pool p is healthy after a raise to 12,000 IOPS. Without any fault, the
operator raises its capacity to a value that does not fit, and another pool asks for more IOPS than are unsold. The
operator then restores p's capacity. The servers must have kept p's IOPS, and p must be healthy again.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 does not raise the capacity.
Exit code: 1 if p loses IOPS, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import describe_pool, log_message
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

REPORT_DELAY_S = 8


def set_target(fleet, pool, *flags):
    """Returns the IOPS that all servers have granted REPORT_DELAY_S after the change."""
    fleet.run_command("pool", "set", pool, *flags, check=True)
    time.sleep(REPORT_DELAY_S)
    granted_iops = sum(server["granted"]["iops"] for server in fleet.list_servers())
    log_message("pool set", pool, *flags, f"-> granted_iops={granted_iops:.0f}", describe_pool(fleet, pool))
    return granted_iops


def test_raised_capacity():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="1GiB")
    fleet.create_pool("p", 64, iops=100, volume_mib=4)
    for size_mib in (512, 256, 128, 64, 32, 16, 8, 4, 2):
        flags = ("--capacity", f"{size_mib}MiB", "--iops", 50, "--p99", "500ms")
        fleet.run_command("pool", "create", f"f{size_mib}", *flags)
    set_target(fleet, "p", "--iops", 12000)
    require_condition(fleet.wait_until_healthy(["p"], 30), "p does not meet iops=12000")
    previous_iops = set_target(fleet, "p", "--iops", 12000)
    remaining_iops = set_target(fleet, "p", "--capacity", "64MiB" if IS_CONTROL else "1GiB")
    set_target(fleet, "f512", "--iops", 22000)
    set_target(fleet, "p", "--capacity", "64MiB")
    is_healthy = fleet.wait_until_healthy(["p"], 30)
    log_message(describe_pool(fleet, "p"))
    return is_healthy and remaining_iops >= 0.99 * previous_iops


run_main(test_raised_capacity)
