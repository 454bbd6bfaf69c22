"""A group keeps a manager while four of its six voters run, also if two of those are drained.

One of three racks fails, and another is drained DELAY_S later. The drain is then cancelled. CONTROL=1 leaves it out.
"""

import os
import time

from loopback_fleet import describe_pool, log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main

DELAY_S = float(os.environ.get("DELAY_S", 6))
POOLS = [f"p{index}" for index in range(12)]


def list_leaderless_pools(fleet):
    managed_names = {pool["name"] for pool in fleet.get_json("pool", "list") if pool["manager"]}
    return [name for name in POOLS if name not in managed_names]


def main():
    fleet = OperatorFleet(3, 2, capacity="256MiB")
    for name in POOLS:
        fleet.create_pool(name, 8, iops=1000, copies=2)
    assert wait_until(lambda: all(len(fleet.get_pool(name)["voters"]) == 6 for name in POOLS), 60), "too few voters"
    fleet.stop_processes(fleet.get_rack_servers(0))
    time.sleep(DELAY_S)
    if not IS_CONTROL:
        assert fleet.log_command("server", "drain", *fleet.get_rack_servers(2)).returncode == 0, "the drain failed"
    time.sleep(8)
    assert fleet.log_command("server", "drain", "--rack", "r2", "--cancel").returncode == 0, "--cancel failed"
    if wait_until(lambda: not list_leaderless_pools(fleet), 45):
        return 0
    names = list_leaderless_pools(fleet)
    if not names:
        return 0
    log_message(f"without a manager: {names}; {describe_pool(fleet, names[0])}")
    log_message(f"voters: {fleet.get_pool(names[0]).get('voters')}")
    fleet.log_command("pool", "set", names[0], "--iops", 900)
    fleet.log_command("pool", "create", "new", "--capacity", "8MiB", "--iops", 100, "--p99", "1s", "--copies", 2)
    return 1


run_main(main)
