"""Usage: removed_servers_acknowledge_writes.py BINARY   (needs root)

Both replicas of a pool, which are a minority of its voters, are cut off together with a gateway. The operator removes
them. A write after that must fail, or be readable once the partition has ended.

With CONTROL=1, the replicas have really stopped. TRIGGER=restart restarts them before the partition ends.
Exit code: 1 if an acknowledged write is lost, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from failed_write_support import read_block
from history_support import (
    BLOCK_SIZE,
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

ROUTER_CUT = "table ip cuts { chain input { type filter hook input priority 0; ip saddr 10.9.0.1 drop;\n}\n}\n"


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=8, servers_per_rack=1, gateway_count=2, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 2", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 30), "pool p has fewer than 6 voters"
    replicas = fleet.get_json("pool show p")["members"]
    writer = NbdClient(get_socket_path("g0"), "p/v")
    assert writer.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 1))[0] == 0, "write 1 failed"
    fleet.set_cut("partition", ["g0", *replicas], [name for name in fleet.servers if name not in replicas])
    # The CLI runs on the router, which set_cut() does not cut off.
    for name in replicas:
        run_shell(f"ip netns exec {name} nft -f -", ROUTER_CUT)
    if os.environ.get("CONTROL") == "1":
        fleet.stop_processes(replicas)
    command = "server remove " + " ".join(replicas)
    assert wait_until(lambda: fleet.run_command(command).returncode == 0, 120, 2), f"{command} failed"
    if writer.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 2))[0] != 0:
        log_message("write 2 has failed")
        return 0
    if os.environ.get("TRIGGER") == "restart":
        fleet.stop_processes(replicas)
        fleet.start_servers(replicas)
    fleet.set_cut("partition")
    time.sleep(20)
    result = read_block("g1")
    log_message(f"expected: the acknowledged write 2; got: {result}")
    return 0 if result == 2 else 1


run_in_namespaces(run_test)
