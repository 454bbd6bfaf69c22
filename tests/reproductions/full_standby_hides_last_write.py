"""Once a standby is full, the last acknowledged write of an idle volume is unreadable, although both its copies run.

The pool has two copies. Replica A is killed, and no server has the capacity for a repair. One block of the volume
p/idle is acknowledged by replica B and the voting standby. Another volume then fills the standby, and the gateway
restarts after SIGTERM. No write to p/idle fails. With CONTROL=1, the other volume stops writing before the standby is
full.
"""

import os
import signal

from clients_support import connect_unix
from loopback_fleet import MIB, connect_volume, describe_pool, find_holders, log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main, time_request


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="16GiB", capacities={"r2s0": "128MiB"})
    fleet.create_pool("p", 208, iops=1000, copies=2, volume_mib=200)
    fleet.run_command("volume", "create", "p/idle", "--size", "4MiB", check=True)
    socket_path = fleet.start_gateway("g0")
    busy_handle, idle_handle = connect_volume(socket_path, "p"), connect_unix(socket_path, "p/idle")
    idle_handle.pwrite(make_block(1, MIB), MIB)
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    pool = fleet.get_pool("p")
    require_condition(
        sorted(pool["members"]) == ["r0s0", "r1s0"] and pool["standbys"] == ["r2s0"], "unexpected placement"
    )

    fleet.stop_processes(["r0s0"])
    idle_handle.pwrite(make_block(2, 0), 0)
    idle_handle.shutdown()
    for index in range(8 if IS_CONTROL else 200):
        result = time_request(lambda index=index: busy_handle.pwrite(os.urandom(MIB), index * MIB) or "ok")
        if result[0] != "ok":
            log_message(f"write {index} of 1 MiB to p/v:", result)
            break
    fleet.stop_processes(["g0"], signal.SIGTERM)
    holders = find_holders(fleet, ["r1s0", "r2s0"], 2).get(0)
    require_condition(holders == {"r1s0", "r2s0"}, f"unexpected holders={holders}")

    idle_handle = connect_unix(fleet.start_gateway("g0"), "p/idle")
    log_message("read of an earlier write:", check_read(idle_handle, 1, MIB))
    result = check_read(idle_handle, 2, 0)
    log_message(describe_pool(fleet, "p"), *fleet.get_log_lines("g0", "a read in pool")[:1])
    log_message(f"expected: a successful read of the block that {sorted(holders)} store; got: {result}")
    return result[0] == "ok"


run_main(main)
