"""Usage: rebuild_trusts_outdated_replica.py BINARY

Three servers, three copies. While one server is down, the operator lowers the copy count to two, as the status advises,
and the tenant overwrites its blocks. The two other servers are then destroyed and removed, and the first one returns.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 keeps the first server running during the change and the writes.
Exit code: 1 if a block has earlier contents without `pool accept-loss`, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until
from suspects_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

OFFSETS = range(0, MIB, 16 * BLOCK_SIZE)
SURVIVOR, LOST_SERVERS = "r0s0", ["r1s0", "r2s0"]


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="256MiB")
    fleet.create_pool("p", 1, iops=100)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a first write failed")
    time.sleep(2)
    if not IS_CONTROL:
        fleet.stop_processes([SURVIVOR])
        time.sleep(8)
    fleet.run_command("pool", "set", "p", "--copies", 2, check=True)
    time.sleep(3)
    require_condition(set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a second write failed")
    fleet.stop_processes(["g0"])
    fleet.destroy_disks(LOST_SERVERS)
    if not IS_CONTROL:
        fleet.start_servers([SURVIVOR])
    time.sleep(5)
    fleet.run_command("server", "remove", *LOST_SERVERS, check=True)
    require_condition(wait_until(lambda: fleet.get_pool("p").get("manager"), 60), "the pool has no manager")
    time.sleep(8)
    log_message(describe_pool(fleet, "p"))
    handle = connect_volume(fleet.start_gateway("g1"), "p")
    results = count_values(send_requests(handle, "read", 2, OFFSETS).values())
    log_message(f"expected: each block has its last write or fails; got: {results}")
    return "wrong_data" not in results


run_main(main)
