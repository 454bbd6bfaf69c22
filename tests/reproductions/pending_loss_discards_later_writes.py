"""An earlier `pool accept-loss` stays pending, and discards writes that were acknowledged long after it.

Promise: an acknowledged write is never lost. `pool accept-loss` gives up only the writes that removed servers held.
Steps: both replicas of a pool pause and are removed. `pool accept-loss` exits 0, but cannot take effect, because no
other server has room. The replicas resume, and the status says "degraded", "keep them running until they exit", "add
servers". A new gateway writes every block. The operator adds two servers.
Expected: the blocks have those writes. Got: the pool is healthy, and they read as zeros.
CONTROL=1 omits `pool accept-loss`.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

REPLICAS = ["r0s0", "r1s0"]
ADDED_SERVERS = ["r8s0", "r9s0"]
SIZE_MIB = 600


def main():
    fleet = TrackedFleet(8, 1, capacity="64MiB", capacities=dict.fromkeys(REPLICAS + ADDED_SERVERS, "1GiB"))
    fleet.create_pool("p", SIZE_MIB, iops=100, copies=2)
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "p has fewer than 6 voters")
    require_condition(fleet.get_pool("p")["members"] == REPLICAS, f"the members of p are not {REPLICAS}")
    fleet.send_signal(REPLICAS, signal.SIGSTOP)
    time.sleep(6)
    fleet.run_command("server", "remove", *REPLICAS, check=True)
    require_condition(wait_until(lambda: "accept-loss" in describe_pool(fleet, "p"), 30), "no shard is lost")
    time.sleep(3)
    if not IS_CONTROL:
        result = fleet.run_command("pool", "accept-loss", "p")
        log_message(f"pool accept-loss: exit_code={result.returncode} {(result.stdout + result.stderr).strip()}")
    time.sleep(5)
    fleet.send_signal(REPLICAS, signal.SIGCONT)
    wait_until(lambda: fleet.get_pool("p").get("state") == "degraded", 30)
    time.sleep(5)
    log_message(describe_pool(fleet, "p"))

    handle = connect_volume(fleet.start_gateway("g0"), "p")
    writes = send_requests(handle, "write", 1, range(0, SIZE_MIB * MIB, 4 * MIB))
    log_message("writes:", count_values(writes.values()))
    acknowledged_offsets = [offset for offset, result in writes.items() if result == "ok"]
    fleet.start_servers(ADDED_SERVERS)
    fleet.wait_until_healthy(["p"], 45)
    log_message(describe_pool(fleet, "p"))
    reads = count_values(send_requests(handle, "read", 1, acknowledged_offsets).values())
    log_message(f"expected: {len(acknowledged_offsets)} acknowledged blocks; got: {reads}")
    return "wrong_data" not in reads


run_main(main)
