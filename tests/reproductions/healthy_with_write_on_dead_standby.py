"""A pool stays healthy although acknowledged writes have lost a copy with a dead standby, and nothing restores that
copy.

Four racks of one server hold three copies. The gateway's packets to one server are lost while it writes, so standbys
take the writes. The gateway and another server then die. CONTROL=1 loses no packets.
Needs root; runs in private namespaces, so BASE_PORT and DISK_ROOT are unused.
"""

import os
import sys

from history_support import (
    BLOCK_SIZE,
    MIB,
    READ,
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

COPY_COUNT = 3
BLOCK_INDICES = range(0, 256, 16)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, capacity_mib=1024)
    fleet.run_command(f"pool create p --capacity 1MiB --iops 100 --p99 100ms --copies {COPY_COUNT}", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    assert client.run_request(READ, 0, MIB)[0] == 0, "the initial read failed"
    pool = fleet.get_json("pool show p")
    assert pool["shard_count"] == 1 and len(pool["standbys"]) == 1, f"unexpected layout: {pool}"
    standby, skipped = pool["standbys"][0], pool["members"][0]
    if not os.environ.get("CONTROL"):
        fleet.set_cut("gateway", ["g0"], [skipped])
    for index in BLOCK_INDICES:
        client.send_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, 1))
    assert not any(client.receive_reply()[1] for _ in BLOCK_INDICES), "a write failed"
    fleet.stop_processes(["g0", standby])
    # The gateway's host is off, so its kernel retransmits nothing.
    run_shell("ip link delete vg0")
    log_message(f"replicas={pool['members']} standby={standby} (killed) skipped={skipped}")

    def count_short_writes():
        holders = fleet.scan_disks(list(fleet.processes))[1]
        return sum(len(holders.get((0, index), {}).get(1, ())) < COPY_COUNT for index in BLOCK_INDICES)

    is_consistent = wait_until(lambda: not count_short_writes(), 90, 5)
    pool = fleet.get_json("pool show p")
    log_message(
        f"state={pool['state']} min_copy_count={pool['min_copy_count']} reasons={pool['reasons']} "
        f"warnings={pool['warnings']}"
    )
    log_message(
        f"expected: a degraded pool, or {COPY_COUNT} copies on running servers; got {count_short_writes()} of "
        f"{len(BLOCK_INDICES)} writes with fewer"
    )
    return 0 if is_consistent or pool["state"] != "healthy" else 1


run_in_namespaces(run_test)
