"""The original disk counts as a clone once a copy has started on its host, so the advised remedy restores no reads.

Promises: A1 and B6; recovery.md: "Started with the former four, it is admitted at once"; the pool's status: "start the
rebooted one at its former address and host, from its original disk".
Steps: replica C is down. Replica A reboots and starts from a copy of its data directory, so the shard waits, as
documented. The operator follows the status, and starts A from the original directory. A's host then also reboots.
Expected: reads succeed, with A and B as a majority. Got: EIO, also after the reboot, and the same advice.
With CONTROL=1, the host reboots before the original starts. Needs root.
"""

import signal
import sys

from history_support import WORK_DIRECTORY, Fleet, log_message, run_in_namespaces, run_shell, wait_until
from read_only_support import IS_CONTROL, connect_volume, read_block, write_block


def get_reasons(fleet):
    return str(fleet.get_json("pool show p", {}).get("reasons"))


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=8, servers_per_rack=1, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p lacks voters"
    client = connect_volume("g0")
    assert not any(write_block(client, index, 1) for index in range(3)), "write_id=1 failed"
    replica_a, _, replica_c = fleet.get_json("pool show p")["members"]
    directory = f"{WORK_DIRECTORY}/{replica_a}"
    fleet.stop_processes([replica_a, replica_c])
    fleet.erase_host_memory([replica_a])
    run_shell(f"mv {directory} {directory}.original && cp -a --sparse=always {directory}.original {directory}")
    fleet.start_servers([replica_a])
    assert wait_until(lambda: "may be a clone" in get_reasons(fleet), 30), "the copy was not suspended"
    log_message("with the copy:", get_reasons(fleet))

    fleet.stop_processes([replica_a], signal.SIGTERM)
    run_shell(f"rm -r {directory} && mv {directory}.original {directory}")
    if IS_CONTROL:
        fleet.erase_host_memory([replica_a])
    fleet.start_servers([replica_a])
    result = read_block(client, 0)
    log_message(f"with the original: expected write_id=1, got {result}; {get_reasons(fleet)}")
    if result == 1:
        return 0
    fleet.stop_processes([replica_a], signal.SIGTERM)
    fleet.erase_host_memory([replica_a])
    fleet.start_servers([replica_a])
    log_message(f"after a reboot: expected write_id=1, got {read_block(client, 0)}; {get_reasons(fleet)}")
    return 1


run_in_namespaces(run_test)
