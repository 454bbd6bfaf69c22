"""If `cluster status` reports headroom, all copies must be restored after the loss of the largest rack.

Four racks have two equal servers each. The operator drains one server of each rack but the first, which leaves their
capacity unusable. The script reads the headroom, stops the rack that the report names, and waits for the repair.

Usage: SCRIPT BINARY. With CONTROL=1, no server is drained.
"""

import re

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, describe_pool, log_message, wait_until

POOLS = ("a", "b", "c", "d")


def has_all_copies(fleet):
    return all((fleet.get_pool(pool).get("min_copy_count") or 0) >= 3 for pool in POOLS)


def run_test():
    fleet = Fleet(4, 2, capacity="512MiB")
    for pool in POOLS:
        fleet.create_pool(pool, 140, iops=500)
    if not IS_CONTROL:
        fleet.run_command("server", "drain", "r1s1", "r2s1", "r3s1", "--wait", check=True)
    assert fleet.wait_until_healthy(POOLS, 60), "the pools are not healthy"
    headroom = fleet.get_json("cluster", "status")["largest_rack_loss"]
    metrics = Gateway(fleet, "g0", 0).send_request("GET", "/metrics")[1]
    log_message(headroom, re.findall(r"^fedpool_largest_rack_loss_absorbable.*", metrics, re.M))
    if not headroom["absorbable"]:
        return []
    fleet.stop_processes(fleet.get_rack_servers(int(headroom["rack"][1:])))
    assert wait_until(lambda: not has_all_copies(fleet), 30, 0.1), "no pool noticed the loss of the rack"
    if wait_until(lambda: has_all_copies(fleet), 90, 1):
        return []
    for pool in POOLS:
        log_message(describe_pool(fleet, pool))
    return [f"absorbable=true, but 90 s after the loss of rack {headroom['rack']} the copies are not restored"]


run_main(run_test)
