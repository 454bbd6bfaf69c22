"""Usage: upgrade_forgets_removals.py BINARY BINARY_0.4.0

A rebuild ignores the removals that its survivor learned under 0.4.0, and serves overwritten data.

Promise: if every server that may have held a write is removed, reads fail until `pool accept-loss`.
Steps: under 0.4.0, a pool has three copies on r0s0, r1s0 and r2s0. r2s0 stops, the pool repairs onto r3s0, and a client
overwrites its blocks. r0s0, r1s0 and r3s0 are destroyed, and r2s0 starts. The operator removes r3s0, upgrades r2s0, and
removes the other two.
Expected: reads fail until `pool accept-loss`. Got: they return the overwritten data.
CONTROL=1 upgrades r2s0 before the first removal.
Usage: SCRIPT BINARY OLD_BINARY (0.4.0)
"""

import signal
import time

from loopback_fleet import BINARY, MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, 32 * MIB, MIB // 4)
LOST_SERVERS = ["r0s0", "r1s0", "r3s0"]
# No interface shows when r2s0 has saved its list of servers.
VIEW_SAVE_DELAY_S = 15


def remove_servers(fleet, names):
    assert wait_until(lambda: fleet.log_command("server", "remove", *names).returncode == 0, 60), f"{names} remain"


def run_test():
    assert OLD_BINARY, "the second argument must be the binary of 0.4.0"
    fleet = OperatorFleet(4, 1, default_binary=OLD_BINARY)
    fleet.run_command("server", "drain", "r3s0", "--wait", check=True)
    fleet.create_pool("p", 32)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    time.sleep(VIEW_SAVE_DELAY_S)
    fleet.stop_processes(["r2s0"])
    fleet.run_command("server", "drain", "r3s0", "--cancel", check=True)
    assert wait_until(lambda: fleet.get_pool("p").get("members") == LOST_SERVERS, 60), "no repair onto r3s0"
    assert fleet.wait_until_healthy(["p"], 60), "the repaired pool is not healthy"
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"
    handle.shutdown()
    fleet.stop_processes(["gateway"])

    fleet.destroy_disks(LOST_SERVERS)
    if IS_CONTROL:
        fleet.default_binary = fleet.cli_binary = BINARY
    fleet.start_servers(["r2s0"])
    time.sleep(8)
    # Version 0.4.0 exits with 1 if only one server has stored the removal, which is in effect nevertheless.
    fleet.log_command("server", "remove", "r3s0")
    assert "r3s0" not in [server["name"] for server in fleet.list_servers()], "r3s0 is still listed"
    time.sleep(5)
    fleet.stop_processes(["r2s0"], signal.SIGTERM)
    fleet.default_binary = fleet.cli_binary = BINARY
    fleet.start_servers(["r2s0"])
    remove_servers(fleet, LOST_SERVERS[:2])
    wait_until(lambda: any(text in describe_pool(fleet, "p") for text in ("accept-loss", "serve reads")), 40)
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    log_message(describe_pool(fleet, "p"))
    log_message(f"reads without `pool accept-loss`: {results}")
    return int("previous_value" in results or "wrong_data" in results)


if __name__ == "__main__":
    run_main(run_test)
