"""A rebuild counts a removed server in its former rack, and serves overwritten data without `pool accept-loss`.

Promise: if every server that may have held a write is removed, reads fail until `pool accept-loss`.
Steps: a pool has three copies on r0s0, r1s0 and r2s0. Rack r2 fails. The operator moves the empty spare r0s1 to rack
r3, the pool repairs onto it, and a client overwrites its blocks. r0s0, r1s0 and r0s1 are destroyed, and removed through
the empty server r1s1, which knows the new rack. r2s0 starts again.
Expected: reads fail until `pool accept-loss`. Got: they return the overwritten data.
CONTROL=1 puts the spare into rack r3 from the start.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, 32 * MIB, MIB // 4)
LOST_SERVERS = ["r0s0", "r0s1", "r1s0"]
EMPTY_SERVERS = ["r0s1", "r1s1"]
# No interface shows when r2s0 has saved its list of servers.
VIEW_SAVE_DELAY_S = 15


def run_test():
    fleet = OperatorFleet(3, 1)
    if IS_CONTROL:
        fleet.overrides["r0s1"] = {"--rack": "r3"}
    fleet.start_servers(EMPTY_SERVERS)
    fleet.environment["FEDPOOL_JOIN"] += f",127.0.0.1:{fleet.ports['r1s1']}"
    assert fleet.wait_until_up(EMPTY_SERVERS), f"{EMPTY_SERVERS} are not up"
    fleet.run_command("server", "drain", *EMPTY_SERVERS, "--wait", check=True)
    fleet.create_pool("p", 32)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    time.sleep(VIEW_SAVE_DELAY_S)

    fleet.stop_processes(["r2s0"])
    fleet.stop_processes(["r0s1"], signal.SIGTERM)
    fleet.overrides["r0s1"] = {"--rack": "r3"}
    fleet.start_servers(["r0s1"])
    assert wait_until(lambda: fleet.run_command("server", "drain", "r0s1", "--cancel").returncode == 0, 30), "no cancel"
    assert wait_until(lambda: fleet.get_pool("p").get("members") == LOST_SERVERS, 60), "no repair onto r0s1"
    assert fleet.wait_until_healthy(["p"], 60), "the repaired pool is not healthy"
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"
    handle.shutdown()
    fleet.stop_processes(["gateway"])

    fleet.destroy_disks(LOST_SERVERS)
    assert wait_until(lambda: fleet.log_command("server", "remove", *LOST_SERVERS).returncode == 0, 60), "no removal"
    fleet.start_servers(["r2s0"])
    wait_until(lambda: any(text in describe_pool(fleet, "p") for text in ("accept-loss", "serve reads")), 40)
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    log_message(describe_pool(fleet, "p"))
    log_message(f"reads without `pool accept-loss`: {results}")
    return int("previous_value" in results or "wrong_data" in results)


if __name__ == "__main__":
    run_main(run_test)
