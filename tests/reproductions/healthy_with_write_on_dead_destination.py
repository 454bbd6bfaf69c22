"""Usage: healthy_with_write_on_dead_destination.py BINARY   (needs root)

A shard with three copies moves from a draining server to a destination behind a slow link. The gateway cannot reach the
draining server, so the destination stores the third copy of its writes. The destination then enters maintenance and
stops. The pool must be degraded, or have three copies of these writes on running servers.

CONTROL=1 lets the gateway reach the draining server.
Exit code: 1 if the pool is healthy with fewer copies after 40 s, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from history_support import (
    BLOCK_SIZE,
    MIB,
    RANDOM_BYTES,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    wait_until,
)

COPY_COUNT = 3
BLOCK_INDICES = range(0, 256, 16)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, capacity_mib=1024)
    fleet.run_command(f"pool create p --capacity 1MiB --iops 100 --p99 60s --copies {COPY_COUNT}", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    assert client.run_request(WRITE, 0, MIB, RANDOM_BYTES[:MIB])[0] == 0, "the initial write failed"
    pool = fleet.get_json("pool show p")
    source = next(name for name in pool["members"] if name != pool["manager"])
    fleet.run_command(f"server drain {source}", check=True)
    new_servers = [fleet.define_server("r3"), fleet.define_server("r4")]
    # Limits the rate of the copy, so that the move stays in progress.
    fleet.set_cut("copy", pool["members"], new_servers, True, "ip length > 3000 limit rate over 40 kbytes/second")
    fleet.start_servers(new_servers)
    assert wait_until(lambda: fleet.get_json("pool show p")["moves"], 30, 0.1), "no move started"
    time.sleep(1)  # The shard gets a standby on the other new server.
    moves = str(fleet.get_json("pool show p")["moves"])
    (destination,) = (name for name in new_servers if name in moves)
    if os.environ.get("CONTROL") != "1":
        fleet.set_cut("gateway", ["g0"], [source])
    for index in BLOCK_INDICES:
        client.send_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, 1))
    assert not any(client.receive_reply()[1] for _ in BLOCK_INDICES), "a write failed"
    fleet.run_command(f"server maintenance {destination} --duration 10min", check=True)
    assert fleet.get_json("pool show p")["moves"], "the move has ended too early"
    fleet.stop_processes([destination])

    def count_short_writes():
        holders = fleet.scan_disks(list(fleet.processes))[1]
        return sum(len(holders.get((0, index), {}).get(1, ())) < COPY_COUNT for index in BLOCK_INDICES)

    is_consistent = wait_until(lambda: not count_short_writes(), 40, 2)
    pool = fleet.get_json("pool show p")
    log_message(
        f"expected: a degraded pool, or {COPY_COUNT} copies on running servers; got state={pool['state']} "
        f"min_copy_count={pool['min_copy_count']} and {count_short_writes()} of {len(BLOCK_INDICES)} writes with fewer"
    )
    return 0 if is_consistent or pool["state"] != "healthy" else 1


run_in_namespaces(run_test)
