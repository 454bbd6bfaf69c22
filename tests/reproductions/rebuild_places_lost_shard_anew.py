"""Usage: rebuild_places_lost_shard_anew.py BINARY

Ten servers, one copy. A voter is down while the pool grows and a volume is written. The six present voters are then
destroyed and removed, and the former voter returns. Three other members survive, and know the volume.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 destroys and removes the former voter too.
Exit code: 1 if an acknowledged block reads as zeros without `pool accept-loss`, 0 otherwise, 2 on a set-up error.
"""

import threading
import time

from loopback_fleet import MIB, count_values, describe_pool, log_message, send_requests, wait_until
from suspects_support import (
    BLOCK_SIZE,
    IS_CONTROL,
    TrackedFleet,
    connect_export,
    read_generation,
    require_condition,
    run_main,
    try_request,
)

VOLUME_MIB = 64
OFFSETS = range(0, VOLUME_MIB * MIB, 65 * 4 * BLOCK_SIZE)


def classify_block(socket_path, offset, results):
    generation = try_request(lambda: read_generation(connect_export(socket_path, "p/data"), offset))
    results.append({0: "zeros", 1: "ok"}.get(generation, generation))


def main():
    fleet = TrackedFleet(rack_count=6, servers_per_rack=1, capacity="256MiB")
    fleet.create_pool("p", 1, iops=100, copies=1)
    time.sleep(3)
    pool = fleet.get_pool("p")
    former_voter = next(name for name in pool["voters"] if name not in pool["members"] and name != pool["manager"])
    fleet.stop_processes([former_voter])
    fleet.add_servers(["r6s0"])
    require_condition(wait_until(lambda: former_voter not in fleet.get_pool("p")["voters"], 30), "no voter change")
    fleet.run_command("pool", "set", "p", "--capacity", "32MiB", "--iops", 5000, check=True)
    time.sleep(5)

    # These servers get shards but no vote, so they have no log that is newer than that of former_voter.
    early_servers = set(fleet.servers) - {former_voter}
    fleet.add_servers(["r7s0", "r8s0", "r9s0"])
    time.sleep(3)
    fleet.run_command("pool", "set", "p", "--capacity", "128MiB", "--iops", 20000, check=True)
    fleet.run_command("volume", "create", "p/data", "--size", f"{VOLUME_MIB}MiB", check=True)
    handle = connect_export(fleet.start_gateway("g0"), "p/data")
    require_condition(set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write failed")
    handle.shutdown()
    time.sleep(8)
    pool = fleet.get_pool("p")
    lost_servers = sorted(early_servers | set(pool["voters"]) | ({former_voter} if IS_CONTROL else set()))
    require_condition(set(pool["members"]) - set(lost_servers), "every member is a voter")
    log_message(f"former_voter={former_voter} shard_count={pool['shard_count']}; destroying {lost_servers}")
    fleet.stop_processes(["g0"])
    fleet.destroy_disks(lost_servers)
    if not IS_CONTROL:
        fleet.start_servers([former_voter])
    fleet.set_join_servers(sorted(fleet.processes))
    time.sleep(8)
    require_condition(fleet.run_logged_command("server", "remove", *lost_servers).returncode == 0, "no removal")
    fleet.run_logged_command("cluster", "init")  # Has an effect only if every voter of the directory is removed.
    require_condition(wait_until(lambda: fleet.get_pool("p").get("manager"), 120), "the pool has no manager")
    time.sleep(10)
    log_message(describe_pool(fleet, "p"))

    socket_path, results = fleet.start_gateway("g1"), []
    connect_export(socket_path, "p/data").shutdown()
    threads = [threading.Thread(target=classify_block, args=(socket_path, offset, results)) for offset in OFFSETS]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log_message(f"expected: each block has its data or fails; got: {count_values(results)}")
    return "zeros" not in results


run_main(main)
