"""Usage: volume_id_reused_after_rebuild.py BINARY

Three racks, three copies. While rack 0 is stopped, 1,024 temporary volumes are created and deleted, and a client
attaches to the new volume p/old. Racks 1 and 2 are then destroyed, removed and replaced, so the pool's group is rebuilt
without p/old (which is allowed). The volume p/new is created and written. The client, which is still connected to
p/old, then writes.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 creates 10 temporary volumes.
Exit code: 1 if the write to p/old changes p/new, 0 otherwise, 2 on a set-up error.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, connect_export, run_main, write_range
from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until


def create_and_delete_volume(fleet, index):
    fleet.run_command("volume", "create", f"p/temporary{index}", "--size", "4KiB", check=True)
    fleet.run_command("volume", "delete", f"p/temporary{index}", check=True)


def create_and_attach_volume(fleet, name, socket_path):
    fleet.run_command("volume", "create", name, "--size", "8MiB", check=True)
    export_name = fleet.get_json("volume", "show", name)["export"]
    log_message(f"created {export_name}")
    handle = connect_export(socket_path, export_name)
    handle.pread(BLOCK_BYTES, 0)
    return handle


def main():
    fleet = LeadsFleet(3, 2)
    fleet.create_pool("p", 96, iops=4000, volume_mib=16)
    socket_path = fleet.start_gateway("g0")
    write_range(connect_volume(socket_path, "p"), 1, 0, 16 * MIB)
    survivors, destroyed = fleet.get_rack_servers(0), fleet.get_rack_servers(1, 2)
    fleet.stop_processes(survivors)
    time.sleep(4)
    list(
        ThreadPoolExecutor(4).map(
            lambda index: create_and_delete_volume(fleet, index), range(10 if IS_CONTROL else 1024)
        )
    )
    old_handle = create_and_attach_volume(fleet, "p/old", socket_path)
    fleet.destroy_disks(destroyed)
    fleet.start_servers(survivors)
    time.sleep(3)
    assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 40), (
        "server remove failed"
    )
    fleet.add_servers(["r3s0", "r3s1", "r4s0", "r4s1"])
    assert fleet.wait_until_healthy(["p"], 90), describe_pool(fleet, "p")
    new_handle, offsets = (
        create_and_attach_volume(fleet, "p/new", fleet.start_gateway("g1")),
        range(0, 4 * MIB, 16 * BLOCK_BYTES),
    )
    assert set(send_requests(new_handle, "write", 2, offsets).values()) == {"ok"}, "a write to p/new failed"
    try:
        log_message("writes to p/old:", count_values(send_requests(old_handle, "write", 3, offsets).values()))
    except nbd.Error as error:
        log_message("writes to p/old:", error.string)
    results = count_values(send_requests(new_handle, "read", 2, offsets).values())
    log_message(f"expected: {len(offsets)} successful reads of p/new; got: {results}")
    return 0 if set(results) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
