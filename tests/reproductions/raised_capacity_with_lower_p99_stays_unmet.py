"""Usage: raised_capacity_with_lower_p99_stays_unmet.py BINARY

Pools hold all IOPS of three servers. One `pool set` raises the capacity of p from 1,024 to 3,000 MiB, and lowers its
p99 from 500 to 400 ms. That target fits, so p must become healthy.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 sets the p99 first. TRIGGER=capacity_first sets the capacity first.
Exit code: 1 if the pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import os

from loopback_fleet import describe_pool, log_message
from operator_support import IS_CONTROL, OperatorFleet, run_main


def run_test():
    fleet = OperatorFleet(3, 1, capacity="4GiB", iops=5000)
    fleet.create_pool("p", 1024, iops=2000)
    pool_count = 0
    for iops in (4000, 1000, 300, 100):
        flags = ("--capacity", "16MiB", "--iops", iops, "--p99", "500ms")
        while fleet.run_command("pool", "create", f"f{pool_count}", *flags).returncode == 0:
            pool_count += 1
    if IS_CONTROL or os.environ.get("TRIGGER") == "capacity_first":
        flags = ("--p99", "400ms") if IS_CONTROL else ("--capacity", "3000MiB")
        fleet.run_command("pool", "set", "p", *flags, check=True)
        assert fleet.wait_until_healthy(["p"], 40), f"{flags} alone is not met"
    fleet.run_command("pool", "set", "p", "--capacity", "3000MiB", "--p99", "400ms", check=True)
    is_healthy = fleet.wait_until_healthy(["p"], 40)
    result = fleet.log_command("volume", "resize", "p/v", "--size", "3000MiB")
    log_message(describe_pool(fleet, "p"))
    return int(not is_healthy or result.returncode != 0)


if __name__ == "__main__":
    run_main(run_test)
