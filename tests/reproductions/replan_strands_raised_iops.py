"""Usage: replan_strands_raised_iops.py BINARY

Pools hold all capacity of nine servers, and few of their IOPS. Without any fault, the operator raises the IOPS of a
nearly empty pool above those of one server, and then adds nine empty servers. The pool must become healthy.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 adds the servers before the IOPS are raised.
Exit code: 1 if the pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import describe_pool, log_message, wait_until
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

SERVER_IOPS = 5000
RAISED_IOPS = 10000


def add_servers(fleet):
    names = [f"r{rack}s{index}" for rack in range(3) for index in range(3, 6)]
    fleet.servers += names
    fleet.start_servers(names)
    require_condition(wait_until(lambda: len(fleet.list_servers()) == 18, 30), "server list is incomplete")


def test_raised_iops():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=3, capacity="1GiB", iops=SERVER_IOPS)
    fleet.create_pool("p", 16, iops=100, volume_mib=1)
    pool_count = 0
    for size_mib in (2048, 512, 128, 32, 8, 2, 1):
        arguments = ("--capacity", f"{size_mib}MiB", "--iops", 20, "--p99", "500ms")
        while fleet.run_command("pool", "create", f"f{pool_count}", *arguments).returncode == 0:
            pool_count += 1
    log_message(f"the fleet is full: pool_count={pool_count} shard_count={fleet.get_pool('p')['shard_count']}")
    if IS_CONTROL:
        add_servers(fleet)
    fleet.run_command("pool", "set", "p", "--iops", RAISED_IOPS, check=True)
    time.sleep(3)
    fleet.wait_until_healthy(["p"], 30)
    log_message(f"shard_count={fleet.get_pool('p')['shard_count']}", describe_pool(fleet, "p"))
    if not IS_CONTROL:
        add_servers(fleet)
    is_healthy = fleet.wait_until_healthy(["p"], 90)
    log_message("with 18 servers:", describe_pool(fleet, "p"))
    return is_healthy


run_main(test_raised_iops)
