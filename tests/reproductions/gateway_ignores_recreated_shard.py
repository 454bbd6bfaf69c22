"""Usage: gateway_ignores_recreated_shard.py BINARY

A client stays attached to a pool with three copies. Half of the pool's voters are destroyed and removed, and the pool
becomes healthy again. Later all of its voters, and all members but one, are destroyed. The operator follows "Lost
quorum" up to `pool accept-loss`, and the pool is healthy. The gateway that has run throughout must then serve every
block.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits the first loss, which adds 1,024 to each config number.
TRIGGER=changes replaces the first loss with CHANGE_COUNT (500) changes of the copy count, which also raise the numbers.
Exit code: 1 if a request through that gateway fails, 0 if none does, 2 on a set-up error.
"""

import os

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import time_request

OFFSETS = range(0, 256 * MIB, MIB + 65536)


def remove_and_recover(fleet, names):
    fleet.destroy_disks(names)
    fleet.servers = [name for name in fleet.servers if name not in names]
    assert wait_until(lambda: fleet.log_command("server", "remove", *names).returncode == 0, 60), "no removal"

    def try_recovery():
        pool = fleet.get_pool("p")
        if not pool or pool["state"] == "unavailable":
            fleet.run_command("cluster", "init")
        if "accept-loss" in str(pool.get("reasons")):
            fleet.log_command("pool", "accept-loss", "p")
        return pool.get("state") == "healthy" and not set(names) & set(pool["voters"] + pool["members"])

    assert wait_until(try_recovery, 120), describe_pool(fleet, "p")


def change_copies(fleet, copies):
    fleet.run_command("pool", "set", "p", "--copies", copies, check=True)
    assert wait_until(lambda: is_converged(fleet.get_pool("p"), copies), 30, 0.02), describe_pool(fleet, "p")


def is_converged(pool, copies):
    return pool["state"] == "healthy" and not pool["moves"] and pool["granted"]["capacity_bytes"] == copies * 256 * MIB


def write_blocks(socket_path, generation):
    return time_request(
        lambda: count_values(send_requests(connect_volume(socket_path, "p"), "write", generation, OFFSETS).values())
    )


def run_test():
    fleet = OperatorFleet(6, 3, capacity="512MiB", iops=4000)
    fleet.create_pool("p", 256, iops=6000)
    socket_path = fleet.start_gateway("gateway")
    attached_handle = connect_volume(socket_path, "p")
    assert set(send_requests(attached_handle, "write", 1, OFFSETS).values()) == {"ok"}, "generation 1 failed"
    if os.environ.get("TRIGGER") == "changes":
        for index in range(int(os.environ.get("CHANGE_COUNT", 500))):
            change_copies(fleet, 2 + index % 2)
    elif not IS_CONTROL:
        assert wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "the pool lacks voters"
        remove_and_recover(fleet, fleet.get_pool("p")["voters"][:3])
    assert write_blocks(socket_path, 2)[0] == {"ok": len(OFFSETS)}, "generation 2 failed"

    assert wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "the pool lacks voters"
    pool = fleet.get_pool("p")
    survivor = min(set(pool["members"]) - set(pool["voters"]))
    lost_servers = sorted(set(pool["members"] + pool["standbys"] + pool["voters"]) - {survivor})
    fleet.stop_processes(lost_servers)
    fleet.environment["FEDPOOL_JOIN"] = f"127.0.0.1:{fleet.ports[survivor]}"
    new_servers = [f"r{rack}s3" for rack in range(6)]
    fleet.servers += new_servers
    fleet.start_servers(new_servers)
    remove_and_recover(fleet, lost_servers)
    log_message(describe_pool(fleet, "p"))

    results = write_blocks(fleet.start_gateway("new_gateway"), 3)
    log_message(f"writes through a new gateway: {results}")
    assert results[0] == {"ok": len(OFFSETS)}, "generation 3 failed"
    for generation in (4, 5):
        results = write_blocks(socket_path, generation)
        log_message(f"writes on a new connection to the first gateway: {results}")
        if results[0] == {"ok": len(OFFSETS)}:
            return 0
    log_message(describe_pool(fleet, "p"))
    return 1


if __name__ == "__main__":
    run_main(run_test)
