"""Usage: aborted_trim_blocks_repair.py BINARY   (needs root)

Three copies on A, B and C, on sparse disks of 15 TiB. A volume of 300 GiB (one shard) has 22 written blocks. A discard
of the volume reaches only A before the gateway and A crash, so the next gateway aborts it. A returns, and C fails.
The repair must copy 88 KiB. A lists what the trims have replaced in steps of 4 MiB, which exceeds the caller's timeout
of 2 s at each attempt, so the repair never copies a byte.

With CONTROL=1, the trims reach no server.
Exit code: 1 if the repair takes longer than REPAIR_TIMEOUT_S, 0 otherwise, 2 on a set-up error.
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
    wait_until,
)

GIB = 1024 * MIB
VOLUME_GIB = int(os.environ.get("VOLUME_GIB", "300"))
TRIM_BYTES = (VOLUME_GIB - 2) * GIB
TRIM_REQUEST_BYTES = 4 * GIB - MIB
PROBE_OFFSET = VOLUME_GIB * GIB - BLOCK_SIZE
REPAIR_TIMEOUT_S = int(os.environ.get("REPAIR_TIMEOUT_S", "75"))
BLOCK = make_block(0, 0, 1)


def run_test() -> int:
    fleet = Fleet(sys.argv[1], rack_count=5, servers_per_rack=1, capacity_mib=15 * 1024 * 1024, log_level="debug")
    fleet.run_command(f"pool create p --capacity {VOLUME_GIB}GiB --iops 150 --p99 100ms --copies 3", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_GIB}GiB", check=True)
    pool = fleet.get_json("pool show p")
    assert pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1"
    replica_a, _, replica_c = pool["members"]
    client = NbdClient(get_socket_path("g0"), "p/v")
    for offset in [*range(0, TRIM_BYTES, TRIM_BYTES // 20 // MIB * MIB), PROBE_OFFSET, PROBE_OFFSET]:
        assert client.run_request(WRITE, offset, BLOCK_SIZE, BLOCK)[0] == 0, f"the write at offset={offset} failed"

    is_control = os.environ.get("CONTROL") == "1"
    fleet.set_cut("gateway", ["g0"], [name for name in fleet.servers if is_control or name != replica_a])
    for offset in range(0, TRIM_BYTES, TRIM_REQUEST_BYTES):
        client.send_request(TRIM, offset, min(TRIM_REQUEST_BYTES, TRIM_BYTES - offset))
    time.sleep(2)
    fleet.stop_processes(["g0", replica_a])
    run_shell("ip netns exec g0 ss --kill --tcp state all > /dev/null 2>&1 || true")
    fleet.set_cut("gateway")
    fleet.start_gateway("g0")
    client = NbdClient(get_socket_path("g0"), "p/v")
    assert client.run_request(READ, PROBE_OFFSET, BLOCK_SIZE) == (0, BLOCK), "the read without replica A failed"
    fleet.stop_processes([replica_c])
    fleet.start_servers([replica_a])

    def is_repaired() -> bool:
        client.run_request(READ, PROBE_OFFSET, BLOCK_SIZE)
        status = fleet.get_json("pool show p", {})
        return status.get("min_copy_count") == 3 and replica_c not in status["members"]

    start_time = get_time()
    has_ended = wait_until(is_repaired, REPAIR_TIMEOUT_S, 1)
    status = fleet.get_json("pool show p", {})
    log_message(f"is_repaired={has_ended} after {get_time() - start_time:.1f} s")
    log_message(f"reasons={status.get('reasons')} moves={status.get('moves')}")
    return 0 if has_ended else 1


run_in_namespaces(run_test)
