"""A rebuild serves overwritten data without `pool accept-loss` if one lost server has restarted with an empty disk.

Promise: `server remove` never returns earlier data; if every holder of a write is gone, reads fail until accept-loss.
Steps: a pool has three copies on r0s0, r1s0 and r2s0. r2s0 stops, the pool repairs onto r3s0, and a client overwrites
its blocks. The disks of r0s0, r1s0 and r3s0 are destroyed. r2s0 starts again, and r3s0 starts with an empty disk. The
operator removes r0s0 and r1s0, as `pool show` advises.
Expected: reads fail until `pool accept-loss`. Got: they return the overwritten data.
CONTROL=1 leaves r3s0 stopped, and removes it too.
"""

import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, 32 * MIB, MIB // 4)
LOST_SERVERS = ["r0s0", "r1s0", "r3s0"]
# No interface shows when r2s0 has saved its list of servers.
VIEW_SAVE_DELAY_S = 15


def run_test():
    fleet = OperatorFleet(4, 1)
    fleet.run_command("server", "drain", "r3s0", "--wait", check=True)
    fleet.create_pool("p", 32)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    assert fleet.wait_until_healthy(["p"], 30), "the new pool is not healthy"
    time.sleep(VIEW_SAVE_DELAY_S)

    fleet.stop_processes(["r2s0"])
    fleet.run_command("server", "drain", "r3s0", "--cancel", check=True)
    assert wait_until(lambda: fleet.get_pool("p").get("members") == LOST_SERVERS, 60), "no repair onto r3s0"
    assert fleet.wait_until_healthy(["p"], 60), "the repaired pool is not healthy"
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"
    handle.shutdown()
    fleet.stop_processes(["gateway"])

    fleet.destroy_disks(LOST_SERVERS)
    started_servers = ["r2s0"] if IS_CONTROL else ["r2s0", "r3s0"]
    fleet.start_servers(started_servers)
    assert fleet.wait_until_up(started_servers), f"{started_servers} are not up"
    names = [name for name in LOST_SERVERS if name not in started_servers]
    assert wait_until(lambda: fleet.log_command("server", "remove", *names).returncode == 0, 60), f"{names} remain"
    wait_until(lambda: any(text in describe_pool(fleet, "p") for text in ("accept-loss", "serve reads")), 40)
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    fleet.log_command("server", "list")
    log_message(describe_pool(fleet, "p"))
    log_message(f"reads without `pool accept-loss`: {results}")
    return int("previous_value" in results or "wrong_data" in results)


if __name__ == "__main__":
    run_main(run_test)
