"""After SIGTERM, a pool rebuilds a server's replicas only after 16 s.

Each rack in turn gets SIGTERM, as from `systemctl restart 'fedpool-server@*'`, and is started 11 s later. CONTROL=1
counts only the pools whose manager was outside the stopped rack.
"""

import signal
import time

from loopback_fleet import connect_volume, get_rack, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main

DOWNTIME_S = 11


def list_moves(fleet, pool):
    return [event["message"] for event in fleet.get_json("pool", "events", pool) if event["kind"] == "move_started"]


def main():
    fleet = OperatorFleet(4, 3)
    pools = [f"p{index}" for index in range(16)]
    socket_path = fleet.start_gateway("gateway")
    for pool in pools:
        fleet.create_pool(pool, 32, iops=500)
        results = send_requests(connect_volume(socket_path, pool), "write", 1, range(0, 32 << 20, 65 * BLOCK_BYTES))
        assert set(results.values()) == {"ok"}, f"a write to {pool} failed"
    assert fleet.wait_until_healthy(pools, 60), "a pool is not healthy"
    move_count = 0
    for rack in range(4):
        time.sleep(5)
        managers = {pool: fleet.get_pool(pool)["manager"] for pool in pools}
        previous_counts = {pool: len(list_moves(fleet, pool)) for pool in pools}
        fleet.stop_processes(fleet.get_rack_servers(rack), signal.SIGTERM)
        time.sleep(DOWNTIME_S)
        fleet.start_servers(fleet.get_rack_servers(rack))
        time.sleep(2)
        assert fleet.wait_until_healthy(pools, 60), "a pool is not healthy"
        for pool in pools:
            moves = [move for move in list_moves(fleet, pool)[previous_counts[pool] :] if "unreachable" in move]
            if moves and not (IS_CONTROL and get_rack(managers[pool]) == rack):
                log_message(f"rack r{rack}: pool {pool}, previous manager {managers[pool]}: {moves}")
                move_count += len(moves)
    log_message(f"move_count={move_count}")
    return int(move_count > 0)


run_main(main)
