"""Usage: second_failed_write_returns.py BINARY   (needs root)

Three copies on A, B and C. Gateways crash and packets are lost; no server stops, and no disk is damaged. Write 2 of a
block reaches only A. A takeover through B and C follows, and write 3 reaches only B. Reads through A and C then return
write 1. The replicas synchronize with no gateway active, and a later read must still return write 1.

CONTROL=1 omits write 2.
Exit code: 1 if a failed write takes effect after those reads, 0 otherwise, 2 on a set-up error.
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
    decode_block,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    wait_until,
)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, gateway_count=5, capacity_mib=1024)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    pool = fleet.get_json("pool show p")
    assert pool["shard_count"] == 1, f"unexpected layout: {pool}"
    replica_a, replica_b, replica_c = sorted(pool["members"], key=lambda name: name == pool["manager"])
    clients = {name: NbdClient(get_socket_path(name), "p/v", 40) for name in fleet.gateways}

    def read_block(gateway):
        error, data = clients[gateway].run_request(READ, 0, BLOCK_SIZE)
        result = os.strerror(error) if error else decode_block(0, 0, data)
        log_message(f"read through {gateway}: {result}")
        return result

    def fail_write(gateway, write_id, holder):
        fleet.set_cut(gateway, [gateway], [name for name in fleet.servers if name != holder])
        clients[gateway].send_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, write_id))
        time.sleep(0.2)
        fleet.stop_processes([gateway])
        holders = fleet.scan_disks(fleet.servers)[1][0, 0].get(write_id)
        assert holders == {holder}, f"write {write_id} is on {holders}, expected only {holder}"
        log_message(f"write {write_id} reached only {holder}, and {gateway} has crashed")

    for index in range(2):
        error, _ = clients["g0"].run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, 1))
        assert error == 0, f"write 1 of block_index={index} failed"
    fleet.set_cut("servers", [replica_a], [replica_b, replica_c])
    if os.environ.get("CONTROL") != "1":
        fail_write("g0", 2, replica_a)
    for gateway in ("g1", "g2"):
        fleet.set_cut(gateway, [gateway], [replica_a])
        assert read_block(gateway) == 1, f"write 1 is not readable through {gateway}"
    fail_write("g2", 3, replica_b)
    fleet.set_cut("g3", ["g3"], [replica_b])
    first_result = read_block("g3")
    fleet.stop_processes(["g1", "g3"])
    fleet.set_cut("servers")
    time.sleep(10)
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("state") == "healthy", 60), "p is not healthy"
    later_result = read_block("g4")
    log_message(f"expected: no failed write after a read of write 1; got {first_result}, then {later_result}")
    return 1 if first_result == 1 and later_result != 1 else 0


run_in_namespaces(run_test)
