"""A pool that has lost exactly half of its voters must get a manager although an unrelated server is down.

The other three voters run throughout, so one of them has every commit. CONTROL=1 keeps the unrelated server running.
"""

import time

from control_support import IS_CONTROL, check_condition, run_test
from loopback_fleet import Fleet, wait_until


def test_silent_server_blocks_rebuild():
    fleet = Fleet(rack_count=7, servers_per_rack=1, capacity="256MiB")
    fleet.create_pool("p", 1, iops=100)
    time.sleep(10)
    pool = fleet.get_pool("p")
    assert len(pool["voters"]) == 6, f"voters={pool['voters']}"
    (unrelated_server,) = set(fleet.servers) - {*pool["voters"], *pool["members"], *pool["standbys"]}
    destroyed, survivors = pool["voters"][:3], pool["voters"][3:]
    fleet.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{fleet.ports[name]}" for name in survivors)
    fleet.stop_processes([] if IS_CONTROL else [unrelated_server])
    fleet.destroy_disks(destroyed)
    time.sleep(15)
    assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 60), "no removal"
    check_condition(wait_until(lambda: fleet.get_pool("p").get("manager"), 60), "pool p has a manager")


run_test(test_silent_server_blocks_rebuild)
