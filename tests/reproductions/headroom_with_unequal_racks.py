"""`cluster status` reports rack headroom although the copies cannot be restored after the loss of that rack.

The racks have 4, 4, 4 and 1 servers. After the loss of a large one, each remaining rack must hold a whole copy of the
three-copy pool, and the small rack cannot. If the status reports headroom, the test kills the rack that it names and
expects three copies again. CONTROL=1 gives the last rack 4 servers too.
"""

import time

from control_support import IS_CONTROL, check_condition, run_test
from loopback_fleet import Fleet, describe_pool, log_message, wait_until


def test_headroom_with_unequal_racks():
    fleet = Fleet(rack_count=4, servers_per_rack=1, capacity="128MiB", iops=5000)
    added_names = [f"r{rack}s{index}" for rack in range(4 if IS_CONTROL else 3) for index in (1, 2, 3)]
    fleet.servers += added_names
    fleet.start_servers(added_names)
    assert wait_until(lambda: len(fleet.list_servers()) == len(fleet.servers), 60), "server list is incomplete"
    time.sleep(3)
    result = fleet.run_command(
        "pool", "create", "p", "--capacity", "300MiB", "--iops", 1000, "--p99", "500ms", check=True
    )
    log_message("pool create printed:", (result.stdout + result.stderr).strip())
    fleet.run_command("volume", "create", "p/v", "--size", "300MiB", check=True)
    assert fleet.wait_until_healthy(["p"], 30), describe_pool(fleet, "p")
    assessment = fleet.get_json("cluster", "status")["largest_rack_loss"]
    log_message("largest_rack_loss:", assessment)
    if not assessment["absorbable"]:
        return

    fleet.stop_processes(fleet.get_rack_servers(int(assessment["rack"][1:])))
    assert wait_until(lambda: fleet.get_pool("p").get("state") != "healthy", 30, 0.2), (
        "the loss of the rack was not detected"
    )
    is_restored = wait_until(lambda: fleet.get_pool("p").get("min_copy_count") == 3, 90, 2)
    check_condition(is_restored, f"all copies are restored, as the status has reported: {describe_pool(fleet, 'p')}")


run_test(test_headroom_with_unequal_racks)
