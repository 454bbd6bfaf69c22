"""Usage: lost_resize_splits_volume_map.py BINARY

Three racks, three copies. While rack 0 is stopped, a volume grows twice, and a client attaches through gateway g0.
Racks 1 and 2 are then destroyed, removed and replaced, so the pool's group is rebuilt without the resizes (which is
allowed). The operator restores the size with one resize. A new connection to g0 writes the added range, and gateway g1
reads it.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits the resizes before the rebuild.
Exit code: 1 if an acknowledged block reads back with other contents, 0 otherwise, 2 on a set-up error.
"""

import time

import nbd

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, run_main, write_range
from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until

OLD_MIB, NEW_MIB = 16, 32


def get_volume_mib(fleet):
    return fleet.get_json("volume", "show", "p/v").get("size_bytes", 0) // MIB


def main():
    fleet = LeadsFleet(3, 2)
    fleet.create_pool("p", 96, iops=4000, volume_mib=OLD_MIB)
    socket_path = fleet.start_gateway("g0")
    handle = connect_volume(socket_path, "p")
    write_range(handle, 1, 0, OLD_MIB * MIB)
    assert fleet.wait_until_healthy(["p"], 30), "pool p is not healthy"
    survivors, destroyed = fleet.get_rack_servers(0), fleet.get_rack_servers(1, 2)
    fleet.stop_processes(survivors)
    for size in () if IS_CONTROL else ("20MB", f"{NEW_MIB}MiB"):
        assert wait_until(lambda: fleet.log_command("volume", "resize", "p/v", "--size", size).returncode == 0, 30), (
            "the resize failed"
        )
    handle = connect_volume(socket_path, "p")
    assert handle.pread(BLOCK_BYTES, handle.get_size() - BLOCK_BYTES), "the read of the last block is empty"
    log_message(f"g0 reports size_mib={handle.get_size() // MIB}")
    fleet.destroy_disks(destroyed)
    fleet.start_servers(survivors)
    time.sleep(3)
    assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 40), (
        "server remove failed"
    )
    fleet.add_servers(["r3s0", "r3s1", "r4s0", "r4s1"])
    assert fleet.wait_until_healthy(["p"], 90), describe_pool(fleet, "p")
    log_message(f"after the rebuild: size_mib={get_volume_mib(fleet)}")
    fleet.run_command("volume", "resize", "p/v", "--size", f"{NEW_MIB}MiB", check=True)
    handle.shutdown()
    handle = connect_volume(socket_path, "p")
    acknowledged_offsets = []
    for offset in range(OLD_MIB * MIB, NEW_MIB * MIB, MIB):
        try:
            write_range(handle, 1, offset, offset + MIB)
            acknowledged_offsets += range(offset, offset + MIB, BLOCK_BYTES)
        except nbd.Error as error:
            log_message(f"the write at offset={offset} failed: {error.string}")
            break
    handle.shutdown()
    results = count_values(
        send_requests(connect_volume(fleet.start_gateway("g1"), "p"), "read", 1, acknowledged_offsets).values()
    )
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: {len(acknowledged_offsets)} successful reads through g1; got: {results}")
    return 0 if set(results) <= {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
