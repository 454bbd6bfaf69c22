"""Usage: copy_reduction_keeps_maintained_replica.py BINARY

The maintenance of rack r1 is admitted. Before its servers stop, a pool goes from three copies to one. Each shard has
two replicas outside r1 to choose from, so the announced stop must fail no read.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 keeps three copies.
Exit code: 1 if a read fails, 0 if none does or the change is refused, 2 on a set-up error.
"""

import signal

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main

POOL_MIB = 512
OFFSETS = range(0, POOL_MIB * MIB, MIB + 4096)


def run_test():
    fleet = OperatorFleet(4, 2)
    fleet.create_pool("p", POOL_MIB)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write failed"
    fleet.run_command("server", "maintenance", "--rack", "r1", "--duration", "10min", check=True)
    if not IS_CONTROL and fleet.log_command("pool", "set", "p", "--copies", 1).returncode == 0:
        wait_until(lambda: fleet.get_pool("p")["granted"]["capacity_bytes"] == POOL_MIB * MIB, 30)
    fleet.stop_processes(fleet.get_rack_servers(1), signal.SIGTERM)
    results = count_values(send_requests(handle, "read", 1, OFFSETS).values())
    log_message(f"reads during the maintenance: {results}; {describe_pool(fleet, 'p')}")
    return int(set(results) != {"ok"})


if __name__ == "__main__":
    run_main(run_test)
