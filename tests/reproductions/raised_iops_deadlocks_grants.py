"""Usage: raised_iops_deadlocks_grants.py BINARY

Pools hold all capacity of three servers, and few of their IOPS. Without any fault, the operator raises only one pool's
IOPS, to a value that fits. The pool must become healthy, at the latest once the previous IOPS are restored.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 creates the pool with the high IOPS, which shows that they fit.
Exit code: 1 if the pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import time

from control_support import IS_CONTROL, check_condition, run_logged_command, run_test
from loopback_fleet import describe_pool, log_message
from suspects_support import TrackedFleet

LOW_IOPS = 100
HIGH_IOPS = 6000


def set_iops(fleet, iops):
    assert run_logged_command(fleet, "pool", "set", "p", "--iops", iops).returncode == 0
    time.sleep(3)
    is_healthy = fleet.wait_until_healthy(["p"], 30)
    log_message(f"shard_count={fleet.get_pool('p')['shard_count']}")
    check_condition(is_healthy, f"p is healthy with iops={iops}: {describe_pool(fleet, 'p')}")


def test_raised_iops():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="1GiB")
    fleet.create_pool("p", 64, iops=HIGH_IOPS if IS_CONTROL else LOW_IOPS, volume_mib=4)
    log_message(f"shard_count={fleet.get_pool('p')['shard_count']}")
    for size_mib in (512, 256, 128, 64, 32, 16, 8, 4, 2):
        run_logged_command(
            fleet, "pool", "create", f"f{size_mib}", "--capacity", f"{size_mib}MiB", "--iops", 50, "--p99", "500ms"
        )
    set_iops(fleet, HIGH_IOPS)
    set_iops(fleet, LOW_IOPS)


run_test(test_raised_iops)
