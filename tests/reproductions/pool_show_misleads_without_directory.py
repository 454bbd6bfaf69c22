"""Usage: pool_show_misleads_without_directory.py BINARY

The voters of the directory and of a pool are destroyed and removed. Members of the pool survive, and no server is down.
The pool cannot recover before `cluster init`, so `pool show` must name that command. It must not report a target of 0.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 runs `cluster init` after the removal.
Exit code: 1 if `pool show` omits the remedy or reports a target of 0, 0 otherwise, 2 on a set-up error.
"""

from loopback_fleet import log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main


def run_test():
    fleet = OperatorFleet(6, 1, capacity="512MiB", iops=4000)
    directory_voters = list(fleet.servers)
    # The directory has all its voters by the time that a later group has.
    fleet.create_pool("probe", 8, iops=100)
    assert wait_until(lambda: len(fleet.get_pool("probe")["voters"]) == 6, 30), "pool probe lacks voters"
    fleet.run_command("pool", "delete", "probe", check=True)
    new_servers = [f"r{rack}s{index}" for rack in range(6) for index in (1, 2)]
    fleet.start_servers(new_servers)
    assert fleet.wait_until_up(new_servers), "new_servers are not up"
    fleet.create_pool("p", 256, iops=6000)
    pool = fleet.get_pool("p")
    lost_servers = sorted({*directory_voters, *pool["voters"]})
    survivor = min(set(pool["members"]) - set(lost_servers))
    fleet.environment["FEDPOOL_JOIN"] = f"127.0.0.1:{fleet.ports[survivor]}"
    fleet.destroy_disks(lost_servers)
    assert wait_until(lambda: fleet.run_command("server", "remove", *lost_servers).returncode == 0, 60), "no removal"
    if IS_CONTROL:
        fleet.run_command("cluster", "init", check=True)

    if wait_until(lambda: fleet.get_pool("p").get("manager"), 60):
        return 0
    fleet.log_command("cluster", "status")
    result = fleet.log_command("pool", "show", "p")
    target = fleet.get_pool("p").get("target") or {}
    log_message(f"target in the JSON document: {target}")
    fleet.log_command("cluster", "init")
    assert wait_until(lambda: fleet.get_pool("p").get("manager"), 60), "no manager after `cluster init`"
    return int("cluster init" not in result.stdout + result.stderr or target.get("copies") == 0)


if __name__ == "__main__":
    run_main(run_test)
