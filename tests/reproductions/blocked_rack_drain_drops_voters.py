"""Usage: blocked_rack_drain_drops_voters.py BINARY

Three racks of two servers, three copies. One rack is drained, which stays blocked, because no other rack can take its
copies. A second rack then fails, and one server of the third rack reboots.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits the drain.
Exit code: 1 if a read fails although two of the three copies run, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, get_rack, log_message, send_requests
from suspects_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

OFFSETS = range(0, 8 * MIB, 65 * BLOCK_SIZE)


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=2, capacity="256MiB")
    fleet.create_pool("p", 8, iops=4000)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write failed")
    if not IS_CONTROL:
        fleet.run_command("server", "drain", "--rack", "r0", check=True)
    time.sleep(40)
    log_message(f"voters={fleet.get_pool('p')['voters']} {describe_pool(fleet, 'p')[:600]}")
    fleet.stop_processes(fleet.get_rack_servers(1))
    time.sleep(10)
    rebooted_server = next(name for name in fleet.get_pool("p")["members"] if get_rack(name) == 2)
    fleet.stop_processes([rebooted_server])
    fleet.erase_host_memory([rebooted_server])
    fleet.start_servers([rebooted_server])
    time.sleep(15)
    results = count_values(send_requests(handle, "read", 1, OFFSETS).values())
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: {len(OFFSETS)} successful reads; got: {results}")
    return set(results) == {"ok"}


run_main(main)
