"""A pool must not store more than its grant on a server, at the cost of another pool's grant.

Pool `p` is raised beyond the free capacity of the small server, so its replica starts to move to a new server. A volume
is created during the move, and the new server then fails. Both tenants write only within their volumes.
With CONTROL=1, the volume is created after the failure of the new server.
"""

import random

from loopback_fleet import MIB, describe_pool, log_message, wait_until
from suspects_support import IS_CONTROL, TrackedFleet, connect_export, require_condition, run_main, try_request

SMALL_SERVER, NEW_SERVER = "r0s0", "r0s1"
NEIGHBOR_SIZE_MIB, FIRST_SIZE_MIB, SECOND_SIZE_MIB = 150, 32, 150


def write_volume(socket_path, export_name, size_mib):
    """Returns (written_mib, the first error or None)."""
    handle = connect_export(socket_path, export_name)
    for index in range(size_mib):
        if error := try_request(lambda: handle.pwrite(random.randbytes(MIB), index * MIB)):
            return index, error
    return size_mib, None


def main():
    overrides = {
        SMALL_SERVER: {"--capacity": "256MiB"},
        NEW_SERVER: {"--emulate-device": None, "--bandwidth": "20MiB/s"},
    }
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="16GiB", overrides=overrides)
    fleet.create_pool("neighbor", NEIGHBOR_SIZE_MIB, iops=1000)
    fleet.create_pool("p", FIRST_SIZE_MIB, iops=500)
    socket_path = fleet.start_gateway("g0")
    require_condition(write_volume(socket_path, "p/v", FIRST_SIZE_MIB)[1] is None, "the writes to p/v failed")
    fleet.run_command("pool", "set", "p", "--capacity", f"{FIRST_SIZE_MIB + SECOND_SIZE_MIB}MiB", check=True)

    def create_volume():
        return (
            fleet.run_logged_command("volume", "create", "p/second", "--size", f"{SECOND_SIZE_MIB}MiB").returncode == 0
        )

    fleet.add_servers([NEW_SERVER])
    require_condition(wait_until(lambda: fleet.get_pool("p")["moves"], 60, 0.02), "pool p starts no move")
    is_created = not IS_CONTROL and create_volume()
    fleet.stop_processes([NEW_SERVER])
    require_condition(wait_until(lambda: not fleet.get_pool("p")["moves"], 60), "the move is not cancelled")
    if IS_CONTROL:
        is_created = create_volume()
    for pool in ("p", "neighbor"):
        require_condition(SMALL_SERVER in fleet.get_pool(pool)["members"], f"pool {pool} has left {SMALL_SERVER}")
    if is_created:
        log_message("p/second: (written_mib, error) =", write_volume(socket_path, "p/second", SECOND_SIZE_MIB))
    require_condition(fleet.wait_until_healthy(["neighbor"], 30), "pool neighbor is not healthy")
    written_mib, error = write_volume(socket_path, "neighbor/v", NEIGHBOR_SIZE_MIB)
    log_message(f"neighbor/v: written_mib={written_mib} of {NEIGHBOR_SIZE_MIB}, error={error}")
    server = fleet.get_servers()[SMALL_SERVER]
    log_message(
        f"{SMALL_SERVER}: "
        + " ".join(f"{key}={server[key]['capacity_bytes'] // MIB} MiB" for key in ("advertised", "granted")),
        f"used={server['used_bytes'] // MIB} MiB",
    )
    for pool in ("p", "neighbor"):
        log_message(describe_pool(fleet, pool))
    return error is None


run_main(main)
