"""Usage: raised_capacity_waits_for_own_iops.py BINARY

A feasible pool becomes healthy. Pools hold all IOPS of three servers, and 27% of their capacity. Without any fault, the
operator raises only the capacity of pool p, from 1,024 to 3,000 MiB. That needs no further IOPS and fits on 4 GiB,
so p must become healthy, and its volume must be able to grow.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 creates the other pools after the raise; the final demand is the same.
Exit code: 1 if the pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import MIB, describe_pool, log_message
from replication_support import IS_CONTROL, TrackedFleet, run_main


def sell_remaining_iops(fleet):
    sold_iops = []
    for iops in (4000, 1000, 300, 100):
        flags = ("--capacity", "16MiB", "--iops", iops, "--p99", "500ms")
        while fleet.run_command("pool", "create", f"f{len(sold_iops)}", *flags).returncode == 0:
            sold_iops.append(iops)
    log_message(f"the other pools have iops={sold_iops}")


def test_raised_capacity():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="4GiB", iops=5000)
    fleet.create_pool("p", 1024, iops=2000)
    if not IS_CONTROL:
        sell_remaining_iops(fleet)
    fleet.run_command("pool", "set", "p", "--capacity", "3000MiB", check=True)
    time.sleep(3)
    if IS_CONTROL:
        sell_remaining_iops(fleet)
    is_healthy = fleet.wait_until_healthy(["p"], 75)
    log_message(describe_pool(fleet, "p"))
    for server in fleet.list_servers():
        granted = server["granted"]
        log_message(f"{server['name']}: granted_mib={granted['capacity_bytes'] // MIB} granted_iops={granted['iops']}")
    result = fleet.run_command("volume", "resize", "p/v", "--size", "2000MiB")
    log_message(f"volume resize: exit_code={result.returncode} {result.stderr.strip()}")
    return is_healthy and result.returncode == 0


run_main(test_raised_capacity)
