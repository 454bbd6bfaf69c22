"""Usage: read_value_disappears_with_old_disk.py BINARY   (needs root)

Three copies. A write reaches only B and C, and its gateway crashes. Another gateway reads the block.
C stops, A returns, and B reboots with a disk from before the write. A read must not return an earlier value.

CONTROL=1 keeps B's disk.
Exit code: 1 if the previous value returns, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from read_value_disappears_after_removal import read_block

from history_support import (
    BLOCK_SIZE,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    run_shell,
    wait_until,
)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=3, gateway_count=3, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p has fewer than 6 voters"
    pool = fleet.get_json("pool show p")
    replica_a, replica_b, replica_c = pool["members"]
    absent = [replica_a, *pool["standbys"]]
    writer = NbdClient(get_socket_path("g0"), "p/v")
    assert writer.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 1))[0] == 0, "write 1 failed"
    disk_path = fleet.get_data_file(replica_b)
    fleet.set_paused([replica_b], True)
    run_shell(f"cp -a --sparse=always {disk_path} {disk_path}.copy")
    fleet.set_paused([replica_b], False)

    fleet.set_cut("writer", ["g0"], absent)
    writer.send_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 2))
    time.sleep(0.2)
    fleet.stop_processes(["g0", *set(fleet.servers) - {replica_b, replica_c}])
    first_result = read_block("g1")
    assert first_result in (1, 2), f"the first read returned {first_result}"

    fleet.stop_processes(["g1", replica_b, replica_c])
    fleet.erase_host_memory([replica_b])
    if os.environ.get("CONTROL") != "1":
        os.rename(disk_path + ".copy", disk_path)
    fleet.start_servers(set(fleet.servers) - {replica_c})
    result = read_block("g2")
    log_message(f"expected: write {first_result} or an error; got: {result}")
    return 1 if (first_result, result) == (2, 1) else 0


run_in_namespaces(run_test)
