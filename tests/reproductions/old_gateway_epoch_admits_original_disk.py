"""A gateway of 0.4.0 reads overwritten data from the original of a disk, although every member knows of its copy.

The pool has three copies, on A, B and C, the standby S, and no quorum of voters. A confirmed copy of A's disk resumes
while it reaches no peer, and the gateway fences it and C. The links return, and all members record the resumption.
The copy, B and S acknowledge writes in that epoch. The original of A and C then serve it. Needs root.
CONTROL=1 cuts no link while the copy resumes.
Usage: SCRIPT BINARY OLD_BINARY (0.4.0). Exit code 1 if a read returns overwritten data, 0 if not, 2 on a set-up error.
"""

import os
import sys
import time

from repeated_epoch_admits_original_disk import BLOCK_COUNT, IS_CONTROL, count_write_ids, is_connected, write_blocks

from history_support import Fleet, NbdClient, get_socket_path, log_message, run_in_namespaces, run_shell, wait_until


def is_superseded(fleet, name):
    with open(f"{fleet.log_directory}/{name}.log") as log_file:
        return "another copy of this disk has served" in log_file.read()


def main(informs_peers=True):
    fleet = Fleet(sys.argv[1], rack_count=6, servers_per_rack=1, gateway_count=0, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p has fewer than 6 voters"
    pool = fleet.get_json("pool show p")
    (replica_a, replica_b, replica_c), (standby,) = pool["members"], pool["standbys"]
    binary, fleet.binary = fleet.binary, os.path.abspath(sys.argv[2])
    fleet.start_gateway("g0")
    fleet.binary = binary
    client = NbdClient(get_socket_path("g0"), "p/v")
    write_blocks(client, 1, range(BLOCK_COUNT + 2))
    fleet.stop_processes([name for name in fleet.servers if name != replica_c])

    disk_path = fleet.get_data_file(replica_a)
    original_paths = [disk_path, *fleet.memory_files.pop(replica_a)]
    for path in original_paths:
        os.rename(path, path + ".original")
    run_shell(f"cp -a --sparse=always {disk_path}.original {disk_path}")
    if not IS_CONTROL:
        fleet.set_cut("peers", [replica_a], [replica_b, replica_c, standby])
    if not informs_peers:
        # C asks B for its records, and the gateway needs the copy for a majority.
        fleet.set_cut("gateway", ["g0"], [replica_b])
        fleet.start_servers([replica_b])
    fleet.start_servers([replica_a])
    assert wait_until(lambda: fleet.run_command(f"server confirm {replica_a}").returncode == 0, 30), "confirm failed"
    log_message("reads while the copy resumes:", dict(count_write_ids(client)))
    if informs_peers:
        fleet.set_cut("peers")
        assert wait_until(lambda: is_connected(fleet, replica_c, replica_a), 30), "C does not reach the copy"
        time.sleep(5)  # No output shows that C has recorded the resumption.
    assert wait_until(lambda: set(count_write_ids(client)) == {1}, 40), "the shard serves no reads"

    # At most three voters reach each other, so that no manager is elected.
    if informs_peers:
        fleet.start_servers([replica_b])
        assert wait_until(lambda: count_write_ids(client) and is_connected(fleet, "g0", replica_b), 30), "B is absent"
        fleet.stop_processes([replica_c])
        fleet.start_servers([standby])
    else:
        # S asks B and C for their records.
        fleet.start_servers([standby])
        fleet.set_cut("gateway", ["g0"], [replica_c])
        write_blocks(client, 2, [BLOCK_COUNT])
        fleet.stop_processes([replica_c])
        fleet.set_cut("gateway")
    write_blocks(client, 2, range(BLOCK_COUNT + 2))
    time.sleep(10)  # The gateway discards the writes that it has queued for C.
    assert set(count_write_ids(client)) == {2}, "the copy serves no reads"

    fleet.set_paused(["g0"], True)
    fleet.stop_processes([replica_a, replica_b, standby])
    fleet.erase_host_memory([replica_a])
    for path in original_paths:
        os.rename(path + ".original", path)
    fleet.set_cut("peers", [replica_a], [replica_c] if informs_peers else [])
    fleet.start_servers([replica_a, replica_c])
    time.sleep(3)
    fleet.set_paused(["g0"], False)
    counts = count_write_ids(client)
    log_message("expected: write_id 2 or errors; got:", dict(counts))
    fleet.set_cut("peers")
    assert not informs_peers or wait_until(lambda: is_superseded(fleet, replica_a), 20), "C has no record of the copy"
    return int(1 in counts)


if __name__ == "__main__":
    run_in_namespaces(main)
