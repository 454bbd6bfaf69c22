"""In a cluster with one large rack, a rebuild serves overwritten data without `pool accept-loss`.

Promise: if every server that may have held a write is removed, reads fail until `pool accept-loss`.
Steps: rack r0 has 90 servers, and r1 and r2 have one each. The replica r2s0 of a pool with three copies stops. The
operator adds r3s0, the pool repairs onto it, and a client overwrites its blocks. The pool's members and voters, in r0,
r1 and r3, are destroyed and removed. r2s0 starts again.
Expected: reads fail until `pool accept-loss`. Got: they return the overwritten data.
CONTROL=1 gives rack r0 80 servers, which is below the 256 / 3 records that a server saves of each rack.
"""

import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, 4 * MIB, MIB // 16)
ADDED_SERVERS = [f"r0s{index}" for index in range(1, 80 if IS_CONTROL else 90)]
# No interface shows when r2s0 has saved its list of servers.
VIEW_SAVE_DELAY_S = 20


def run_test():
    fleet = OperatorFleet(3, 1, capacity="128MiB")
    fleet.start_servers(ADDED_SERVERS)
    fleet.environment["FEDPOOL_JOIN"] += "".join(f",127.0.0.1:{fleet.ports[name]}" for name in ADDED_SERVERS[-8:])
    assert fleet.wait_until_up(ADDED_SERVERS), "rack r0 is incomplete"
    # Otherwise a standby survives in r0, and has the latest config.
    fleet.run_command("server", "drain", *ADDED_SERVERS, "--wait", check=True)
    fleet.create_pool("p", 4, iops=100)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    time.sleep(VIEW_SAVE_DELAY_S)
    assert fleet.wait_until_healthy(["p"], 30), "the new pool is not healthy"

    fleet.stop_processes(["r2s0"])
    fleet.start_servers(["r3s0"])
    assert wait_until(lambda: "r2s0" not in fleet.get_pool("p").get("members", ["r2s0"]), 60), "no repair onto r3s0"
    assert fleet.wait_until_healthy(["p"], 60), "the repaired pool is not healthy"
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"
    handle.shutdown()
    fleet.stop_processes(["gateway"])

    pool = fleet.get_pool("p")
    lost_servers = sorted({*pool["members"], *pool["voters"]} - {"r2s0"})
    fleet.destroy_disks(lost_servers)
    assert wait_until(lambda: fleet.log_command("server", "remove", *lost_servers).returncode == 0, 60), "no removal"
    fleet.start_servers(["r2s0"])
    assert fleet.wait_until_up(["r2s0"]), "r2s0 is not up"
    fleet.log_command("cluster", "init")
    wait_until(lambda: any(text in describe_pool(fleet, "p") for text in ("accept-loss", "serve reads")), 60)
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    log_message(describe_pool(fleet, "p"))
    log_message(f"reads without `pool accept-loss`: {results}")
    return int("previous_value" in results or "wrong_data" in results)


if __name__ == "__main__":
    run_main(run_test)
