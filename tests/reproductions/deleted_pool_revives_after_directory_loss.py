"""A member that missed a pool's deletion must not create that pool again after `cluster init`.

The first six servers are the voters of the directory and of the pool, which then grows onto three further servers.
One of those is down while the pool is deleted. The six voters are lost and removed, `cluster init` replaces the
directory, and the member returns. With CONTROL=1, the voters stay.
"""

import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block, wait_until
from suspects_support import IS_CONTROL, TrackedFleet, require_condition, run_main

RELEASE_TIMEOUT_S = 100


def main():
    data_servers = [f"r{rack}s0" for rack in range(6, 9)]
    fleet = TrackedFleet(rack_count=6, servers_per_rack=1, capacity="1GiB")
    directory_voters = list(fleet.servers)
    fleet.create_pool("p", 1500, iops=100)
    time.sleep(5)
    fleet.add_servers(data_servers)
    fleet.set_join_servers(data_servers)
    time.sleep(3)
    fleet.run_command("pool", "set", "p", "--capacity", "2500MiB", check=True)
    time.sleep(5)
    require_condition(fleet.wait_until_healthy(["p"], 40), "pool p is not healthy")
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    for index in range(8):
        handle.pwrite(make_block(1, 0) * 256, index * MIB)
    handle.shutdown()
    time.sleep(3)
    pool = fleet.get_pool("p")
    member = next(name for name in pool["members"] if name in data_servers and name not in pool["voters"])
    require_condition(
        set(pool["voters"]) == set(directory_voters), f"voters={pool['voters']}, expected {directory_voters}"
    )
    log_message(f"member={member} members={pool['members']} voters={pool['voters']}")
    fleet.stop_processes(["g0", member])
    time.sleep(3)
    fleet.run_command("pool", "delete", "p", "--force", check=True)
    time.sleep(5)
    if not IS_CONTROL:
        fleet.destroy_disks(directory_voters)
        time.sleep(10)
        require_condition(
            fleet.run_logged_command("server", "remove", *directory_voters).returncode == 0, "server remove failed"
        )
        require_condition(
            wait_until(lambda: fleet.run_logged_command("cluster", "init").returncode == 0, 30, 3),
            "cluster init failed",
        )
        time.sleep(15)
    require_condition(
        fleet.run_logged_command("pool", "list", "--json").stdout.strip() == "[]", "the pool list is not empty"
    )
    fleet.start_servers([member])
    time.sleep(5)

    def get_usage():
        return {
            name: (server["granted"]["capacity_bytes"] // MIB, server["used_bytes"] // MIB)
            for name, server in fleet.get_servers().items()
            if server["state"] == "up" and server["granted"]["capacity_bytes"]
        }

    wait_until(lambda: not get_usage() or fleet.get_json("pool", "list"), RELEASE_TIMEOUT_S, 2)
    time.sleep(10)
    log_message(f"(granted_mib, used_mib) by server: {get_usage()}, expected none")
    fleet.run_logged_command("pool", "list")
    if fleet.get_json("pool", "list"):
        fleet.run_logged_command("volume", "list", "p")
        log_message(describe_pool(fleet, "p"))
    return not get_usage() and not fleet.get_json("pool", "list")


run_main(main)
