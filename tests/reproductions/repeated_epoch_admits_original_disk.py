"""A gateway that knows of a disk copy's resumption reads overwritten data from the original disk.

The pool has two copies, on A and B, the standby S, and no quorum of voters. A copy of A's disk resumes with other host
memory, and acknowledges writes through g0. B and S record that. g0 is paused, and the original of A returns. g1 crashes
during its takeover, restarts while it is cut off from A, and reads from B and S. Then B stops, and the cut ends.
Needs root. With CONTROL=1, g1 starts no takeover before its crash.
Usage: SCRIPT BINARY. Exit code 1 if a read returns overwritten data, 0 if not, 2 on a set-up error.
"""

import collections
import os
import subprocess
import sys
import threading
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    decode_block,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    run_shell,
    wait_until,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"
BLOCK_COUNT = 32


def write_blocks(client, write_id, block_indices=range(BLOCK_COUNT)):
    for index in block_indices:
        error, _ = client.run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, write_id))
        assert error == 0, f"write_id={write_id} failed with errno={error}"


def count_write_ids(client):
    """Reads all blocks concurrently, and counts them by write_id or error text."""
    indices = {client.send_request(READ, index * BLOCK_SIZE, BLOCK_SIZE): index for index in range(BLOCK_COUNT)}
    replies = [client.receive_reply() for _ in indices]
    return collections.Counter(
        os.strerror(error) if error else decode_block(0, indices[cookie], data) for cookie, error, data in replies
    )


def has_resumed(fleet, name):
    with open(f"{fleet.log_directory}/{name}.log") as log_file:
        return "resumes under" in log_file.read()


def is_connected(fleet, source, destination):
    command = ["ip", "netns", "exec", source, "ss", "-Htn", "state", "established", "dst", fleet.addresses[destination]]
    return bool(subprocess.check_output(command).strip())


def sort_by_member_index(fleet, replicas):
    """Takes the order of the two `replicas` in the config from the log of a fence that misses one."""
    fleet.set_cut("gateway", ["g1"], replicas[:1])
    assert NbdClient(get_socket_path("g1"), "p/v").run_request(READ, 0, BLOCK_SIZE)[0] == 0, "the first read failed"
    fleet.stop_processes(["g1"])
    fleet.set_cut("gateway")
    fleet.start_gateway("g1")
    with open(f"{fleet.log_directory}/g1.log") as log_file:
        return replicas if "granted=110" in log_file.read() else replicas[::-1]


def write_through_disk_copy():
    """Returns (fleet, A, B, g0's client). The original of A runs with write_id 1, and B has write_id 2."""
    fleet = Fleet(sys.argv[1], rack_count=8, servers_per_rack=1, gateway_count=2, capacity_mib=128, log_level="debug")
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 2", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    writer = NbdClient(get_socket_path("g0"), "p/v")
    write_blocks(writer, 1)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p has fewer than 6 voters"
    pool = fleet.get_json("pool show p")
    replica_b, replica_a = sort_by_member_index(fleet, pool["members"])
    write_blocks(writer, 1, [BLOCK_COUNT, BLOCK_COUNT])
    absent_voters = [name for name in pool["voters"] if name not in pool["members"] + pool["standbys"]][:3]
    fleet.stop_processes([*absent_voters, replica_a])

    disk_path = fleet.get_data_file(replica_a)  # The same directory gives the copy the same storage identity.
    original_paths = [disk_path, *fleet.memory_files.pop(replica_a)]
    for path in original_paths:
        os.rename(path, path + ".original")
    run_shell(f"cp -a --sparse=always {disk_path}.original {disk_path}")
    fleet.start_servers([replica_a])
    assert wait_until(lambda: has_resumed(fleet, replica_a), 40), "the copy did not resume"

    def is_copy_serving():
        write_blocks(writer, 2, [BLOCK_COUNT])
        return 2 in fleet.scan_disks([replica_a])[1].get((0, BLOCK_COUNT), {})

    assert wait_until(is_copy_serving, 20), "the copy stores no write"
    write_blocks(writer, 2, range(BLOCK_COUNT + 1))
    fleet.set_paused(["g0"], True)
    fleet.stop_processes([replica_a])
    fleet.erase_host_memory([replica_a])
    run_shell(f"rm -r {disk_path}")
    for path in original_paths:
        os.rename(path + ".original", path)
    fleet.start_servers([replica_a])
    assert wait_until(lambda: is_connected(fleet, replica_a, replica_b), 30), "the original did not start"
    return fleet, replica_a, replica_b, writer


def main():
    fleet, replica_a, replica_b, _writer = write_through_disk_copy()
    reader = NbdClient(get_socket_path("g1"), "p/v")
    if not IS_CONTROL:
        reader.send_request(READ, 0, BLOCK_SIZE)
    time.sleep(0.5)  # Less than the takeover timeout.
    fleet.stop_processes(["g1"])
    fleet.stop_processes(["g0"])
    fleet.set_cut("gateway", ["g1"], [replica_a])
    fleet.start_gateway("g1")
    reader = NbdClient(get_socket_path("g1"), "p/v")
    error, data = reader.run_request(READ, 0, BLOCK_SIZE)
    assert error == 0 and decode_block(0, 0, data) == 2, f"B and S did not return write_id=2: errno={error}"
    log_message("g1 has read write_id=2 from B and S")
    fleet.stop_processes([replica_b])
    # The delay exceeds the connect timeout, which discards the fence that g1 has queued for A.
    threading.Timer(6, fleet.set_cut, ["gateway"]).start()
    counts = count_write_ids(reader)
    log_message("expected: write_id 2 or errors; got:", dict(counts))
    return int(1 in counts)


if __name__ == "__main__":
    run_in_namespaces(main)
