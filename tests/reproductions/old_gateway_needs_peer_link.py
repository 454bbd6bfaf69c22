"""After `server confirm`, a gateway of 0.4.0 or 0.3.0 fails reads although it reaches a majority of the copies.

The pool has three copies, on A, B and C, which run BINARY. C stops, and A reboots. The link between A and B is cut, but
the gateway and the operator reach both. The operator confirms A. Needs root. CONTROL=1 cuts no link.
Usage: SCRIPT BINARY OLD_BINARY. Exit code 1 if two reads in a row fail, 0 if not, 2 on a set-up error.
"""

import os
import sys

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


def main():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, gateway_count=0, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    fleet.create_host("g0")
    fleet.binary = os.path.abspath(sys.argv[2])
    fleet.start_process("g0", "gateway", "run", "--nbd-socket", get_socket_path("g0"))
    fleet.binary = os.path.abspath(sys.argv[1])
    assert wait_until(lambda: os.path.exists(get_socket_path("g0")), 20), "gateway g0 has no socket"
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(3):
        assert client.run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, 1))[0] == 0
    replica_a, replica_b, replica_c = fleet.servers
    fleet.stop_processes([replica_a, replica_c])
    fleet.erase_host_memory([replica_a])
    if os.environ.get("CONTROL") != "1":
        fleet.set_cut("servers", [replica_a], [replica_b])
    fleet.start_servers([replica_a])
    assert wait_until(lambda: fleet.run_command(f"server confirm {replica_a}").returncode == 0, 30), "confirm failed"
    for _ in range(2):
        error, data = client.run_request(READ, 0, BLOCK_SIZE)
        result = os.strerror(error) if error else decode_block(0, 0, data)
        log_message("expected: write_id 1; got:", result)
        if not error:
            break
    return int(result != 1)


run_in_namespaces(main)
