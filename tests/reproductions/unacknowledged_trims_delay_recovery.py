"""Usage: unacknowledged_trims_delay_recovery.py BINARY   (needs root)

Three copies on three racks with sparse disks of 15 TiB. A client discards a sparse volume of 4 TiB. One rack loses
power at its start, and the other racks and the gateway 0.5 s later. Those two racks reboot. Before a replica counts
for reads again, it compares what lies below each unacknowledged trim with its peers, in steps of 4 MiB. Reads fail
meanwhile, although a majority runs.

With CONTROL=1, the client sends no trim.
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
)

GIB = 1024 * MIB
VOLUME_GIB = int(os.environ.get("VOLUME_GIB", "4096"))
TRIM_BYTES = 2 * GIB
STRIPE_BYTES = MIB
BLOCK = make_block(0, 0, 1)


def receive_replies(client: NbdClient) -> None:
    while client.pending:
        error = client.receive_reply()[1]
        assert error == 0, f"a request before the power loss failed with errno={error}"


def run_test() -> int:
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=2, capacity_mib=15 * 1024 * 1024, iops=100000)
    fleet.run_command(f"pool create p --capacity {VOLUME_GIB}GiB --iops 10000 --p99 100ms --copies 3", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_GIB}GiB", check=True)
    row_bytes = fleet.get_json("pool show p")["shard_count"] * STRIPE_BYTES
    client = NbdClient(get_socket_path("g0"), "p/v")
    trim_offsets = range(0, VOLUME_GIB * GIB, TRIM_BYTES)
    # A trim of an unwritten range stores nothing, so each one covers one written block per shard.
    for trim_offset in trim_offsets:
        for offset in range(trim_offset, trim_offset + row_bytes, STRIPE_BYTES):
            client.send_request(WRITE, offset, BLOCK_SIZE, BLOCK)
        receive_replies(client)
    time.sleep(1)  # The budget refills.
    absent_servers = fleet.get_rack_servers("r2")
    fleet.set_cut("rack", absent_servers, [name for name in fleet.addresses if name not in absent_servers])
    for offset in [] if os.environ.get("CONTROL") == "1" else trim_offsets:
        client.send_request(TRIM, offset, TRIM_BYTES)
    time.sleep(0.5)

    fleet.stop_processes([*fleet.servers, "g0"])
    fleet.erase_host_memory(fleet.servers)
    fleet.start_servers(fleet.get_rack_servers("r0", "r1"))
    fleet.start_gateway("g0")
    client, start_time = NbdClient(get_socket_path("g0"), "p/v"), get_time()
    error, data = client.run_request(READ, 0, row_bytes)
    pool = fleet.get_json("pool show p", {})
    log_message(f"errno={error} after {get_time() - start_time:.1f} s")
    log_message(f"state={pool.get('state')} reasons={pool.get('reasons')}")
    return 0 if error == 0 and data[:BLOCK_SIZE] in (BLOCK, bytes(BLOCK_SIZE)) else 1


run_in_namespaces(run_test)
