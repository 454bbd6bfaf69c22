"""`server confirm` succeeds for a disk with a new storage identity, but reads fail until it is given a second time.

Promises: A1; recovery.md: "If the system reports another identity for the same disk, `server confirm` ends the wait";
guarantees.md: a shard with a rebooted server and two absent ones waits for one of these or for `server confirm`.
Steps: replica C and the standby are down. Replica A reboots, and its intact data file is in a recreated directory.
The operator confirms A.
Expected: reads succeed. Got: EIO until the same command is repeated. With CONTROL=1, the directory stays. Needs root.
"""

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
    assert wait_until(lambda: fleet.get_json("pool show p")["standbys"], 30), "pool p has no standby"
    client = connect_volume("g0")
    assert not any(write_block(client, index, 1) for index in range(3)), "write_id=1 failed"
    pool = fleet.get_json("pool show p")
    replica_a, _, replica_c = pool["members"]
    directory = f"{WORK_DIRECTORY}/{replica_a}"
    fleet.stop_processes([replica_a, replica_c, *pool["standbys"]])
    fleet.erase_host_memory([replica_a])
    if not IS_CONTROL:
        run_shell(f"mv {directory} {directory}.former && mkdir {directory} && mv {directory}.former/* {directory}")
    fleet.start_servers([replica_a])
    log_message(f"before the confirmation: {read_block(client, 0)}; {get_reasons(fleet)}")
    for confirmation_count in (1, 2):
        fleet.run_command(f"server confirm {replica_a}", check=True)
        results = [read_block(client, 0) for _ in range(2)]
        log_message(f"{confirmation_count=}: expected write_id=1, got {results}; {get_reasons(fleet)}")
        if 1 in results:
            break
    return confirmation_count - 1


run_in_namespaces(run_test)
