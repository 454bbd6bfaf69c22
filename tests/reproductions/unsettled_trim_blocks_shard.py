"""Usage: unsettled_trim_blocks_shard.py BINARY   (needs root)

Three copies. A gateway is killed after its trims of 48 GiB have reached one member only, here the standby. Every server
keeps running. The next gateway finds the trims in that member's tail, reads the previous contents from a quorum without
it, and stores the whole range again. The shard serves no request meanwhile, so a read outside of the range fails.

With CONTROL=1, the trims reach no server.
Exit code: 1 if the read fails, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from history_support import (
    BLOCK_SIZE,
    MIB,
    READ,
    TRIM,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    get_time,
    log_message,
    make_block,
    run_in_namespaces,
    run_shell,
)

GIB = 1024 * MIB
TRIM_BYTES = 48 * GIB
PROBE_OFFSET = TRIM_BYTES + MIB
QUEUE_DEPTH = 64
BLOCK = make_block(0, 0, 1)


def write_blocks(client: NbdClient, offsets: range | list[int]) -> None:
    for offset in offsets:
        client.send_request(WRITE, offset, BLOCK_SIZE, BLOCK)
        while len(client.pending) >= (1 if offset == offsets[-1] else QUEUE_DEPTH):
            assert client.receive_reply()[1] == 0, "an initial write failed"


def run_test() -> int:
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, capacity_mib=4 * 1024 * 1024)
    fleet.run_command("pool create p --capacity 49GiB --iops 150 --p99 100ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 49GiB", check=True)
    pool = fleet.get_json("pool show p")
    assert pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1"
    client = NbdClient(get_socket_path("g0"), "p/v")
    write_blocks(client, range(0, TRIM_BYTES, MIB))
    for _ in range(2):
        write_blocks(client, [PROBE_OFFSET])

    time.sleep(1)  # The budget refills, so that the trims are hedged to the standby.
    fleet.set_cut("gateway", ["g0"], fleet.servers if os.environ.get("CONTROL") == "1" else pool["members"])
    for offset in range(0, TRIM_BYTES, GIB):
        client.send_request(TRIM, offset, GIB)
    time.sleep(1)
    fleet.stop_processes(["g0"])
    run_shell("ip netns exec g0 ss --kill --tcp state all > /dev/null 2>&1 || true")
    fleet.set_cut("gateway")
    fleet.start_gateway("g0")

    client, start_time = NbdClient(get_socket_path("g0"), "p/v"), get_time()
    error, data = client.run_request(READ, PROBE_OFFSET, BLOCK_SIZE)
    pool = fleet.get_json("pool show p", {})
    log_message(f"errno={error} after {get_time() - start_time:.1f} s")
    log_message(f"state={pool.get('state')} reasons={pool.get('reasons')}")
    return 0 if error == 0 and data == BLOCK else 1


run_in_namespaces(run_test)
