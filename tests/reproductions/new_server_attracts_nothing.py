"""A new server never attracts replicas if its join address is a server without grants.

Eight servers are 75% sold. A first new server joins. Three seconds later, two more of its rack join through that one,
which is still empty. Each new server must attract replicas. CONTROL=1 lets them join through a loaded server.
"""

import time

from control_support import IS_CONTROL, check_condition, run_test
from loopback_fleet import MIB, Fleet, wait_until


def test_new_server_attracts_nothing():
    fleet = Fleet(rack_count=4, servers_per_rack=2, capacity="256MiB", iops=5000)
    time.sleep(2)
    for index in range(3):
        fleet.create_pool(f"p{index}", 170, iops=500)
    time.sleep(3)
    fleet.start_servers(["r0s2"])
    time.sleep(3)
    fleet.environment["FEDPOOL_JOIN"] = f"127.0.0.1:{fleet.ports['r0s0' if IS_CONTROL else 'r0s2']}"
    new_servers = ["r0s3", "r0s4"]
    fleet.start_servers(new_servers)

    def get_granted_mib():
        return {server["name"]: server["granted"]["capacity_bytes"] // MIB for server in fleet.list_servers()}

    assert wait_until(lambda: len(get_granted_mib()) == 11, 30), "server list is incomplete"
    has_attracted = wait_until(lambda: all(get_granted_mib()[name] > 0 for name in new_servers), 90, 2)
    check_condition(has_attracted, f"{new_servers} attract replicas within 90 s: granted_mib={get_granted_mib()}")


run_test(test_new_server_attracts_nothing)
