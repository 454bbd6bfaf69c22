"""A gateway that reaches only replicas which were stopped during `pool delete` serves the deleted pool.

Both replicas are down while their pool is deleted and created again. All other servers then stop, and the
replicas return. If the creation has succeeded, a new gateway must not return the deleted pool's contents.
With CONTROL=1, the replicas run during the changes.
"""

import time

import nbd

from loopback_fleet import connect_volume, log_message, make_block, wait_until
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main


def main(copies=2):
    fleet = TrackedFleet(rack_count=8, servers_per_rack=1)
    fleet.create_pool("p", 2, iops=100, volume_mib=1, copies=copies)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    handle.pwrite(make_block(1, 0), 0)
    handle.shutdown()
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "pool p has fewer than 6 voters")
    replicas = fleet.get_pool("p")["members"][:2]
    fleet.stop_processes(["g0"] if IS_CONTROL else ["g0", *replicas])
    time.sleep(8)
    deletion = fleet.run_command("pool", "delete", "p", "--force")
    log_message(f"pool delete: exit_code={deletion.returncode} {deletion.stderr}")
    require_condition(deletion.returncode == 0 or "recorded but not confirmed" in deletion.stderr, deletion.stderr)
    target = f"--capacity 2MiB --iops 100 --p99 100ms --copies {copies}"
    for command in (f"pool create p {target}", "volume create p/v --size 1MiB"):
        result = fleet.run_command(*command.split())
        if result.returncode != 0:
            log_message(f"{command} failed: {result.stderr}")
            return deletion.returncode != 0 and not IS_CONTROL
    time.sleep(2)
    fleet.stop_processes(fleet.servers)
    fleet.start_servers(replicas)
    try:
        data = connect_volume(fleet.start_gateway("g1"), "p").pread(BLOCK_SIZE, 0)
    except nbd.Error as error:
        log_message("the gateway refused:", error.string)
        return True
    log_message(f"expected: zeros or an error; has_deleted_contents={data == make_block(1, 0)}")
    return data == bytes(BLOCK_SIZE)


if __name__ == "__main__":
    run_main(main)
