"""After a rolling upgrade from 0.4.0, a disk copy on other storage passes for a reboot, and its writes are lost.

Promises: B2, B3, D4, and operations.md: another host with a copy of the disk and the same address waits as a clone.
Steps: a pool is created under OLD_BINARY (0.4.0). All servers are upgraded one at a time, the manager last. Replica C
stops. A copy of replica A's disk starts at A's address on a host with another name, shared memory and data directory,
and a client writes. All servers stop, and only C and the original of A start again.
Expected: the writes fail, or no read returns the overwritten data. Got: acknowledged writes, and overwritten data.
With CONTROL=1, each server restarts once more after the upgrade. Usage: SCRIPT BINARY OLD_BINARY. Needs root.
"""

import collections
import os
import signal
import subprocess
import sys
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WORK_DIRECTORY,
    WRITE,
    Fleet,
    decode_block,
    log_message,
    make_block,
    run_in_namespaces,
    run_shell,
    wait_until,
)
from read_only_support import IS_CONTROL, connect_volume

BLOCK_COUNT = 16


def write_blocks(client, write_id):
    """Returns the indices of the acknowledged blocks."""
    indices = {
        client.send_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, write_id)): index
        for index in range(BLOCK_COUNT)
    }
    return [indices[cookie] for cookie, error, _ in [client.receive_reply() for _ in indices] if not error]


def count_write_ids(client, block_indices):
    indices = {client.send_request(READ, index * BLOCK_SIZE, BLOCK_SIZE): index for index in block_indices}
    replies = [client.receive_reply() for _ in indices]
    return collections.Counter(
        os.strerror(error) if error else decode_block(0, indices[cookie], data) for cookie, error, data in replies
    )


def wait_until_healthy(fleet):
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("state") == "healthy", 60), "pool p is not healthy"


def restart_servers_in_turn(fleet):
    manager = fleet.get_json("pool show p")["manager"]
    for name in sorted(fleet.servers, key=lambda name: name == manager):
        fleet.stop_processes([name], signal.SIGTERM)
        fleet.start_servers([name])
        time.sleep(3)
        wait_until_healthy(fleet)
    return manager


def start_on_renamed_host(fleet, name):
    binary, fleet.binary = fleet.binary, f"{WORK_DIRECTORY}/second_host"
    with open(fleet.binary, "w") as script:
        script.write(f"""#!/bin/sh\nexec unshare --uts sh -c 'hostname second && exec "$@"' sh {binary} "$@"\n""")
    subprocess.run(["chmod", "+x", fleet.binary], check=True)
    fleet.start_servers([name])
    fleet.binary = binary


def run_test():
    fleet = Fleet(sys.argv[2], rack_count=8, servers_per_rack=1, gateway_count=0, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p lacks voters"
    fleet.binary = os.path.abspath(sys.argv[1])
    last_upgraded = restart_servers_in_turn(fleet)
    if IS_CONTROL:
        restart_servers_in_turn(fleet)
    for name in ("g0", "g1"):
        fleet.start_gateway(name)
    reader = connect_volume("g0")
    assert len(write_blocks(reader, 1)) == BLOCK_COUNT, "write_id=1 failed"
    pool = fleet.get_json("pool show p")
    replica_a, _, replica_c = sorted(pool["members"], key=lambda name: name == last_upgraded)
    log_message(f"all servers are upgraded; members={pool['members']} {replica_a=} {replica_c=}")
    fleet.set_paused(["g0"], True)
    fleet.stop_processes([replica_a, replica_c])

    data_directory = f"{WORK_DIRECTORY}/{replica_a}"
    original_paths = [data_directory, *fleet.memory_files.pop(replica_a)]
    for path in original_paths:
        os.rename(path, path + ".original")
    run_shell(f"cp -a --sparse=always {data_directory}.original {data_directory}")
    start_on_renamed_host(fleet, replica_a)
    acknowledged_indices = write_blocks(connect_volume("g1"), 2)
    log_message(f"{len(acknowledged_indices)} of {BLOCK_COUNT} writes were acknowledged beside the copy")
    log_message("reasons:", fleet.get_json("pool show p", {}).get("reasons"))

    fleet.stop_processes(["g1", *fleet.servers])
    fleet.erase_host_memory([replica_a])
    run_shell(f"rm -r {data_directory}")
    for path in original_paths:
        os.rename(path + ".original", path)
    fleet.start_servers([replica_a, replica_c])
    fleet.set_paused(["g0"], False)
    counts = count_write_ids(reader, acknowledged_indices)
    log_message("expected: write_id=2 or errors; got {write_id: block count}:", dict(counts))
    return int(1 in counts)


run_in_namespaces(run_test)
