"""Usage: voteless_standby_blocks_new_address.py BINARY

Two racks of three servers hold a pool with two copies. Each standby shares a rack with a replica.
One server stops, and another one of that rack reboots with a new address. The pool keeps its manager. The script
reads the blocks of which both copies are on running servers, before and after `server confirm --all`.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 reboots with the same address.
Exit code: 1 if such a read fails, 0 if none does, 2 on a set-up error.
"""

import time

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, find_holders, log_message, send_requests
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

POOL_MIB = 256
OFFSETS = range(0, POOL_MIB * MIB, MIB + 64 * 1024)


def run_test():
    fleet = TrackedFleet(2, 3, capacity="256MiB")
    fleet.create_pool("p", POOL_MIB, copies=2)
    require_condition(fleet.wait_until_healthy(["p"], 60), "pool p is not healthy")
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    for offset in OFFSETS:
        require_condition(send_requests(handle, "write", 1, [offset])[offset] == "ok", f"write at {offset=} failed")
    time.sleep(5)
    holders = find_holders(fleet, fleet.servers, 1)
    log_message(describe_pool(fleet, "p"))

    voters = set(fleet.get_pool("p")["voters"])
    rack_servers = min(map(fleet.get_rack_servers, range(2)), key=lambda names: len(voters.intersection(names)))
    stopped_server, rebooted_server = rack_servers[:2]
    offsets = [offset for offset, names in holders.items() if len(names) == 2 and stopped_server not in names]
    require_condition(offsets, f"every block has a copy on {stopped_server}")
    fleet.stop_processes([stopped_server, rebooted_server])
    fleet.erase_host_memory([rebooted_server])
    if not IS_CONTROL:
        fleet.ports[rebooted_server] += 20
    fleet.start_servers([rebooted_server])
    time.sleep(10)

    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"{stopped_server=} {rebooted_server=}; reads of blocks with two running copies: {results}")
    if set(results) == {"ok"}:
        return True
    fleet.run_command("server", "confirm", "--all")
    log_message("after `server confirm --all`:", count_values(send_requests(handle, "read", 1, offsets).values()))
    log_message(describe_pool(fleet, "p"))
    return False


if __name__ == "__main__":
    run_main(run_test)
