"""A failed write must not take effect after later reads have returned the previous contents.

Three copies on four servers. Write 2 reaches only server A, and write 3 only server B; reads keep returning write 1.
The operator lowers the copies to 2 and raises them to 3 again. Reads with all servers up then return write 3.
No server stops, and no disk is damaged. CONTROL=1 leaves the copy count alone.
Needs root; runs in private namespaces, so BASE_PORT and DISK_ROOT are unused.
"""

import collections
import os
import signal
import sys
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    decode_block,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
)

VOLUME_MIB = 32
BLOCK_INDICES = range(0, VOLUME_MIB * 256, 33)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, gateway_count=4, capacity_mib=40)
    fleet.run_command(f"pool create p --capacity {VOLUME_MIB}MiB --iops 3000 --p99 1s --copies 3", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
    server_a, server_b = fleet.servers[:2]
    clients = {name: NbdClient(get_socket_path(name), "p/v", 60) for name in fleet.gateways}

    def read_blocks(gateway):
        indices = {
            clients[gateway].send_request(READ, index * BLOCK_SIZE, BLOCK_SIZE): index for index in BLOCK_INDICES
        }
        replies = [clients[gateway].receive_reply() for _ in indices]
        results = {
            indices[cookie]: os.strerror(error) if error else decode_block(0, indices[cookie], data)
            for cookie, error, data in replies
        }
        log_message(f"block counts by write_id through {gateway}: {dict(collections.Counter(results.values()))}")
        return results

    def send_writes(gateway, write_id):
        for index in BLOCK_INDICES:
            clients[gateway].send_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, write_id))

    def fail_writes(gateway, write_id, holder):
        fleet.set_cut(gateway, [gateway], [name for name in fleet.servers if name != holder])
        send_writes(gateway, write_id)
        time.sleep(0.2)
        fleet.stop_processes([gateway])
        log_message(f"write {write_id} reached only {holder}, and {gateway} has crashed")

    send_writes("g0", 1)
    assert not any(clients["g0"].receive_reply()[1] for _ in BLOCK_INDICES), "write 1 failed"
    read_blocks("g0")
    fail_writes("g0", 2, server_a)
    fleet.set_cut("g1", ["g1"], [server_a])
    read_blocks("g1")
    fail_writes("g1", 3, server_b)
    fleet.set_cut("g2", ["g2"], [server_b])
    earlier_results = read_blocks("g2")
    assert list(earlier_results.values()).count(1) > len(BLOCK_INDICES) / 2, "too few blocks still have write 1"
    fleet.stop_processes(["g2"], signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        for copy_count in (2, 3):
            fleet.run_command(f"pool set p --copies {copy_count}", check=True)
            time.sleep(5)
            pool = fleet.get_json("pool show p")
            log_message(
                f"after `pool set --copies {copy_count}`: state={pool['state']} "
                f"move_count={pool['move_count']} of shard_count={pool['shard_count']}"
            )
    changed_count = sum(earlier_results[index] == 1 and result in (2, 3) for index, result in read_blocks("g3").items())
    log_message(f"expected: no block changes without a write; got changed_count={changed_count}")
    return 1 if changed_count else 0


run_in_namespaces(run_test)
