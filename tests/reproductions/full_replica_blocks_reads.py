"""With two of three replicas reachable, reads fail for good after one of the two has refused a write for lack
of space.

Four servers are fully sold, and one is killed. The standbys borrow space, and the tenant goes on to fill its volume, so
a server becomes full. A write that it refuses is stored on the other replica only. Each later fence tries to store that
write on a majority, so no epoch opens. The probed blocks were written before the failure.
With CONTROL=1, the tenant sends no write after the failure.
"""

import errno
import os
import time

import nbd

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

CHUNK_BYTES = 64 * 1024


def write_chunks(handle, offsets):
    """Sends concurrent writes of CHUNK_BYTES. Returns the number of each outcome."""
    outcomes = []
    for offset in offsets:
        buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(CHUNK_BYTES)))
        handle.aio_pwrite(buffer, offset, lambda error: outcomes.append(errno.errorcode.get(error.value, "ok")) or 1)
    while handle.aio_in_flight():
        handle.poll(100)
    return count_values(outcomes)


def main():
    fleet = TrackedFleet(rack_count=4, servers_per_rack=1, capacity="64MiB")
    size_mib = fleet.list_servers()[0]["advertised"]["capacity_bytes"] * 4 // 3 // MIB
    while fleet.run_command(
        "pool", "create", "p", "--capacity", f"{size_mib}MiB", "--iops", 8000, "--p99", "500ms", "--dry-run"
    ).returncode:
        size_mib -= 1
    fleet.create_pool("p", size_mib, iops=8000)
    socket_path = fleet.start_gateway("g0")
    handle = connect_volume(socket_path, "p")
    offsets = list(range(0, size_mib * MIB, CHUNK_BYTES))
    filled_count = len(offsets) * 55 // 100
    require_condition(set(write_chunks(handle, offsets[:filled_count])) == {"ok"}, "the initial writes failed")
    probe_offsets = offsets[:filled_count:3]
    require_condition(
        set(send_requests(handle, "write", 1, probe_offsets).values()) == {"ok"}, "the initial writes failed"
    )
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")

    fleet.stop_processes([next(name for name in fleet.servers if name != fleet.get_pool("p")["manager"])])
    if not IS_CONTROL:
        log_message("writes after the failure:", write_chunks(handle, offsets[filled_count:]))
    time.sleep(3)
    log_message(
        "used and advertised bytes:",
        [(server["used_bytes"], server["advertised"]["capacity_bytes"]) for server in fleet.list_servers()],
    )
    outcomes = count_values(send_requests(handle, "read", 1, probe_offsets).values())
    log_message(describe_pool(fleet, "p"), *fleet.get_log_lines("g0", "a read in pool")[:1])
    log_message(f"expected: {len(probe_offsets)} successful reads; got: {outcomes}")
    return set(outcomes) == {"ok"}


run_main(main)
