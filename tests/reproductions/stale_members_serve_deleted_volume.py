"""A gateway that reaches only servers which have missed a deletion serves the deleted volume.

Two of the three replicas are down while their volume is deleted and created again. If neither command succeeds, the
creation is repeated until it does, if necessary with one of them running. All other servers then stop, and those two
return. A new gateway must not return the deleted volume's contents under the name of the present one.
With CONTROL=1, the two replicas run during the changes.
"""

import time

import nbd

from loopback_fleet import connect_volume, log_message, make_block, wait_until
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main


def create_volume(fleet):
    return fleet.run_command("volume", "create", "p/v", "--size", "1MiB")


def main():
    fleet = TrackedFleet(rack_count=8, servers_per_rack=1)
    fleet.create_pool("p", 2, iops=100, volume_mib=1)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    handle.pwrite(make_block(1, 0), 0)
    handle.shutdown()
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    stale_replicas = fleet.get_pool("p")["members"][:2]
    fleet.stop_processes(["g0"] if IS_CONTROL else ["g0", *stale_replicas])
    deletion = fleet.run_command("volume", "delete", "p/v", "--force")
    creation = create_volume(fleet)
    for result in (deletion, creation):
        require_condition(result.returncode == 0 or "recorded but not confirmed" in result.stderr, result.stderr)
    if deletion.returncode != 0 and creation.returncode != 0:
        log_message("neither change is confirmed")
        if IS_CONTROL:
            return False
        if create_volume(fleet).returncode != 0:
            fleet.start_servers(stale_replicas[:1])
            if not wait_until(lambda: create_volume(fleet).returncode == 0, 60):
                log_message("the creation stays unconfirmed with a majority of the replicas")
                return False
    time.sleep(2)
    fleet.stop_processes(fleet.servers)
    fleet.start_servers(stale_replicas)
    try:
        data = connect_volume(fleet.start_gateway("g1"), "p").pread(BLOCK_SIZE, 0)
    except nbd.Error as error:
        log_message("the gateway refused:", error.string)
        return True
    log_message(f"expected: zeros or an error; has_deleted_contents={data == make_block(1, 0)}")
    return data == bytes(BLOCK_SIZE)


run_main(main)
