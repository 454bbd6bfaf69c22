"""A restore into the same directory makes a server a possible clone, if its data has moved since the backup.

Promises: A1 and B6; recovery.md: a restore into the same directory keeps the storage identity, and so does a move to
other storage on the host without a reboot.
Steps: replica A stops, is backed up, moves to a new directory on its host, and starts. The pool becomes healthy. Later
replica C is down, and A reboots with the backup restored into its present directory. B and the standby run throughout.
Expected: reads succeed. Got: EIO, because A "may be a clone". With CONTROL=1, A does not move. Needs root.
"""

import signal
import sys
import time

from history_support import WORK_DIRECTORY, Fleet, log_message, run_in_namespaces, run_shell, wait_until
from read_only_support import IS_CONTROL, connect_volume, read_block, write_block


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=8, servers_per_rack=1, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p lacks voters"
    replica_a, _, replica_c = fleet.get_json("pool show p")["members"]
    directory = f"{WORK_DIRECTORY}/{replica_a}"
    fleet.stop_processes([replica_a], signal.SIGTERM)
    run_shell(f"cp -a --sparse=always {directory} {directory}.backup")
    if not IS_CONTROL:
        run_shell(f"mv {directory} {directory}.former && mkdir {directory} && mv {directory}.former/* {directory}")
    fleet.start_servers([replica_a])
    time.sleep(5)
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("state") == "healthy", 60), "pool p is not healthy"
    client = connect_volume("g0")
    assert not any(write_block(client, index, 1) for index in range(3)), "write_id=1 failed"

    fleet.stop_processes([replica_a, replica_c])
    fleet.erase_host_memory([replica_a])
    run_shell(f"mv {directory}.backup/* {directory}")
    fleet.start_servers([replica_a])
    for _ in range(2):
        result = read_block(client, 0)
        log_message(f"expected write_id=1, got {result}; {fleet.get_json('pool show p', {}).get('reasons')}")
        if result == 1:
            return 0
    return 1


run_in_namespaces(run_test)
