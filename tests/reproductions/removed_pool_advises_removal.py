"""After `server remove` of the lost servers, the status gives a step that ends the outage.

Every voter, member and standby of a small pool is destroyed and removed. CONTROL=1 spares one member.
"""

import time

from loopback_fleet import describe_pool, log_message
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(6, 2, capacity="256MiB")
    fleet.create_pool("p", 1, iops=100, copies=1)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    time.sleep(6)
    pool = fleet.get_pool("p")
    lost_names = sorted({*pool["voters"], *pool["members"]} - set(pool["members"][:1] if IS_CONTROL else []))
    surviving_names = [name for name in fleet.servers if name not in lost_names]
    assert surviving_names, "the pool uses every server"
    fleet.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{fleet.ports[name]}" for name in surviving_names)
    fleet.destroy_disks(lost_names)
    time.sleep(6)
    fleet.log_command("server", "confirm", "--all")
    assert fleet.log_command("server", "remove", *lost_names).returncode == 0, "server remove failed"
    assert fleet.log_command("cluster", "init").returncode == 0, "cluster init failed"
    time.sleep(30)
    fleet.log_command("pool", "accept-loss", "p")
    if fleet.wait_until_healthy(["p"], 20):
        return 0
    log_message(describe_pool(fleet, "p"))
    assert fleet.get_pool("p"), "the directory was lost with the pool"
    # No data remains, so the advice to delete the pool would be correct too.
    return int("pool delete" not in str(fleet.get_pool("p")["reasons"]))


run_main(main)
