"""A failed write must not take effect after later reads have returned the previous contents.

Two copies on A and B, with the standby S. Gateways crash and packets are lost; no server stops, and no disk is damaged.
Write 2 reaches only B. Write 3 is acknowledged by A and S. Write 4 reaches only A. Reads through B and S return 3.
A read through A and B must then return 3, wait or fail, but it returns 4. CONTROL=1 omits write 2.
Needs root; runs in private namespaces, so BASE_PORT and DISK_ROOT are unused.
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
)


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, gateway_count=5, capacity_mib=1024)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 2", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    pool = fleet.get_json("pool show p")
    assert pool["shard_count"] == 1 and len(pool["standbys"]) == 1 and not pool["warnings"], (
        f"unexpected layout: {pool}"
    )
    (replica_a, replica_b), standby = pool["members"], pool["standbys"][0]
    clients = {name: NbdClient(get_socket_path(name), "p/v", 40) for name in fleet.gateways}

    def read_block(gateway):
        error, data = clients[gateway].run_request(READ, 0, BLOCK_SIZE)
        result = os.strerror(error) if error else decode_block(0, 0, data)
        log_message(f"read through {gateway}: {result}")
        return result

    def write_block(gateway, write_id):
        assert clients[gateway].run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, write_id))[0] == 0, (
            f"write {write_id} failed"
        )
        log_message(f"write {write_id} through {gateway} is acknowledged")

    def fail_write(gateway, write_id, holder):
        fleet.set_cut(gateway, [gateway], [name for name in fleet.servers if name != holder])
        clients[gateway].send_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, write_id))
        time.sleep(0.2)
        fleet.stop_processes([gateway])
        log_message(f"write {write_id} reached only {holder}, and {gateway} has crashed")

    write_block("g0", 1)
    # Otherwise a synchronization of the replicas could end the sequence early.
    fleet.set_cut("replicas", [replica_b], [replica_a, standby])
    if not os.environ.get("CONTROL"):
        fail_write("g0", 2, replica_b)
    fleet.set_cut("g1", ["g1"], [replica_b])
    write_block("g1", 3)
    assert read_block("g1") == 3, "write 3 is not readable"
    fail_write("g1", 4, replica_a)
    fleet.set_cut("g2", ["g2"], [replica_a])
    first_results = [read_block("g2") for _ in range(3)]
    assert first_results == [3, 3, 3], f"expected write 3 through {replica_b} and {standby}, got {first_results}"
    fleet.set_cut("g3", ["g3"], [standby])
    later_results = [read_block("g3")]
    fleet.set_cut("replicas")
    later_results.append(read_block("g4"))
    log_message(f"expected: 3 or an error, then 3 with all servers reachable; got {later_results}")
    return 1 if any(result != 3 and not isinstance(result, str) for result in later_results) else 0


run_in_namespaces(run_test)
