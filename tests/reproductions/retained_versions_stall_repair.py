"""Usage: retained_versions_stall_repair.py BINARY   (needs root)

Three copies, and one written block. A replica's server stops for maintenance, and two gateways write the block in
turn, within the pool's IOPS. The maintenance ends without the server, so the pool must copy 4 KiB to another one.

With CONTROL=1, all writes use one gateway.
Exit code: 1 if the repair takes longer than REPAIR_TIMEOUT_S, 0 otherwise, 2 on a set-up error.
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
    get_socket_path,
    get_time,
    log_message,
    make_block,
    run_in_namespaces,
)

WRITE_COUNT = 8000
REPAIR_TIMEOUT_S = 45


def write_block(client, write_id):
    error = client.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, write_id))[0]
    assert error == 0, f"write_id={write_id} failed with errno={error}"


def run_test():
    gateway_count = 1 if os.environ.get("CONTROL") == "1" else 2
    fleet = Fleet(sys.argv[1], rack_count=6, servers_per_rack=1, gateway_count=gateway_count, capacity_mib=256)
    for pool in ("p", "other"):
        fleet.run_command(f"pool create {pool} --capacity 1MiB --iops 1000 --p99 20ms --copies 3", check=True)
        fleet.run_command(f"volume create {pool}/v --size 1MiB", check=True)
    stopped_server = fleet.get_json("pool show p")["members"][-1]
    write_block(first_client := NbdClient(get_socket_path("g0"), "p/v"), 1)
    fleet.run_command(f"server maintenance {stopped_server} --duration 10min", check=True)
    # A takeover without a handover adds a seal, which stays while a member is absent.
    fleet.stop_processes([stopped_server, "g0"])
    first_client.close()
    fleet.start_gateway("g0")
    clients = [NbdClient(get_socket_path(name), "p/v") for name in fleet.gateways]
    for write_id in range(2, WRITE_COUNT):
        write_block(clients[write_id % gateway_count], write_id)

    readers = {pool: NbdClient(get_socket_path("g0"), f"{pool}/v") for pool in ("p", "other")}
    max_latencies_s = dict.fromkeys(readers, 0)
    fleet.run_command(f"server maintenance {stopped_server} --cancel", check=True)
    start_time, is_repaired, status = get_time(), False, {}
    while not is_repaired and get_time() < start_time + REPAIR_TIMEOUT_S:
        for pool, reader in readers.items():
            read_time = get_time()
            reader.run_request(READ, 0, BLOCK_SIZE)
            max_latencies_s[pool] = max(max_latencies_s[pool], round(get_time() - read_time, 3))
        status = fleet.get_json("pool show p", {})
        is_repaired = status.get("state") == "healthy" and stopped_server not in status["members"]
        time.sleep(0.2)
    log_message(f"is_repaired={is_repaired} after {get_time() - start_time:.1f} s: {status.get('reasons')}")
    log_message(f"max_latencies_s={max_latencies_s}")
    return 0 if is_repaired else 1


run_in_namespaces(run_test)
