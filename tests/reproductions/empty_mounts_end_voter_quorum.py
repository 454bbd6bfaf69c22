"""Usage: empty_mounts_end_voter_quorum.py BINARY

Three racks of two servers, three copies. Servers start for 3 s on empty data directories, as when the file systems are
mounted late, and then on their intact disks: one rack, one server of a second rack, and then all of the second rack.
The pool is healthy before each step.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 waits a further 40 s before the last step.
Exit code: 1 if the pool is not healthy or refuses a write 60 s after the last start, 0 otherwise, 2 on a set-up error.
"""

import tempfile
import time

from loopback_fleet import (
    MIB,
    connect_volume,
    count_values,
    describe_pool,
    get_rack,
    log_message,
    send_requests,
)
from suspects_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

OFFSETS = range(0, 8 * MIB, 65 * BLOCK_SIZE)


def reboot_without_mounts(fleet, names):
    fleet.stop_processes(names)
    fleet.erase_host_memory(names)
    fleet.overrides = {name: {"--data-dir": tempfile.mkdtemp(dir=fleet.directory)} for name in names}
    fleet.start_servers(names)
    time.sleep(3)
    fleet.stop_processes(names)
    fleet.overrides = {}
    fleet.start_servers(names)
    time.sleep(3)
    is_healthy = fleet.wait_until_healthy(["p"], 60)
    log_message(f"after {names}: voters={fleet.get_pool('p').get('voters')} {describe_pool(fleet, 'p')}")
    return is_healthy


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=2, capacity="256MiB")
    fleet.create_pool("p", 8, iops=1000)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write failed")
    time.sleep(3)
    # The manager stays in office, because only its memory has the excluded voters.
    manager_rack = get_rack(fleet.get_pool("p")["manager"])
    first_rack, second_rack = map(fleet.get_rack_servers, sorted({0, 1, 2} - {manager_rack}))
    for names in (first_rack, second_rack[:1]):
        require_condition(reboot_without_mounts(fleet, names), f"the pool is not healthy after the return of {names}")
    time.sleep(40 if IS_CONTROL else 0)
    is_healthy = reboot_without_mounts(fleet, second_rack)
    log_message("servers:", {server["name"]: server["state"] for server in fleet.list_servers()})
    results = count_values(send_requests(handle, "write", 2, OFFSETS).values())
    log_message(f"expected: a healthy pool and {len(OFFSETS)} successful writes; got: {results}")
    return is_healthy and set(results) == {"ok"}


run_main(main)
