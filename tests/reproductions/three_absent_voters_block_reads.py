"""Blocks with 2 of 3 copies on running servers must be readable while three of six voters are down and one other server
has restarted.

The absent servers and the restarted one are in two racks, so they were no write quorum, and they are no majority of the
voters. TRIGGER=reboot (default) reboots that server; TRIGGER=address restarts its process on another port. CONTROL=1
only restarts the process. Needs root; runs in private namespaces, so BASE_PORT and DISK_ROOT are unused.
"""

import os
import sys
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    get_rack,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
)

VOLUME_MIB = 64
BLOCK_INDICES = range(0, VOLUME_MIB * 256, 61)


def count_failed_reads(indices):
    client = NbdClient(get_socket_path("g0"), "p/v", 60)
    expected = {client.send_request(READ, index * BLOCK_SIZE, BLOCK_SIZE): make_block(0, index, 1) for index in indices}
    return sum(
        error != 0 or data != expected[cookie] for cookie, error, data in (client.receive_reply() for _ in indices)
    )


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=4)
    fleet.run_command(f"pool create p --capacity {VOLUME_MIB}MiB --iops 3000 --p99 2s --copies 3", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in BLOCK_INDICES:
        assert client.run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, 1))[0] == 0, (
            f"the write of block={index} failed"
        )
    time.sleep(5)
    voters = fleet.get_json("pool show p")["voters"]
    absent = [name for name in voters if get_rack(name) == "r0"] + [name for name in voters if get_rack(name) == "r1"][
        :1
    ]
    assert len(voters) == 6 and len(absent) == 3, f"unexpected voters={voters}"
    restarted = next(name for name in fleet.get_rack_servers("r1") if name not in voters)
    holders = fleet.scan_disks(fleet.servers)[1]
    indices = [
        index
        for index in BLOCK_INDICES
        if len(holders[0, index][1]) == 3 and len(holders[0, index][1] - set(absent)) >= 2
    ]
    assert any(restarted in holders[0, index][1] and holders[0, index][1] & set(absent) for index in indices), (
        f"no majority needs {restarted}"
    )
    fleet.stop_processes(absent)
    time.sleep(3)
    fleet.stop_processes([restarted])
    trigger = "none" if os.environ.get("CONTROL") else os.environ.get("TRIGGER", "reboot")
    if trigger == "reboot":
        fleet.erase_host_memory([restarted])
    elif trigger == "address":
        fleet.ports[restarted] += 1
    fleet.start_servers([restarted])
    log_message(f"absent={absent} restarted={restarted} trigger={trigger}")
    failure_count = count_failed_reads(indices) and count_failed_reads(indices)
    log_message(
        f"expected: {len(indices)} successful reads of blocks with a majority of their copies running; got "
        f"{failure_count} failures"
    )
    return 1 if failure_count else 0


run_in_namespaces(run_test)
