"""`pool delete` without --force must not delete a pool whose volume is attached.

All voters of the pool are lost and removed, and one more server is down, so the group is not yet created anew. The
client is still connected. CONTROL=1 removes no voter.
"""

import time

from loopback_fleet import connect_volume, count_values, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(6, 1, capacity="256MiB")
    first_names = list(fleet.servers)
    new_names = [f"r{rack}s{index}" for rack in range(6) for index in range(1, 4)]
    time.sleep(3)
    fleet.start_servers(new_names)
    assert fleet.wait_until_up(new_names), "a new server is not up"
    time.sleep(3)
    # The first six servers hold the directory. Choose a pool whose voters leave it a quorum.
    for index in range(20):
        pool = f"p{index}"
        fleet.create_pool(pool, 64, iops=10000)
        time.sleep(1)
        voters = fleet.get_pool(pool)["voters"]
        if len(set(voters) & set(first_names)) <= 1:
            break
        fleet.run_command("pool", "delete", pool, check=True)
    handle = connect_volume(fleet.start_gateway("gateway"), pool)
    offsets = range(0, 64 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    voters = fleet.get_pool(pool)["voters"]
    fleet.stop_processes([next(name for name in new_names if name not in voters)])
    fleet.destroy_disks(voters)
    time.sleep(5)
    if not IS_CONTROL:
        fleet.run_command("server", "remove", *voters, check=True)
    time.sleep(3)
    log_message(f"reads: {count_values(send_requests(handle, 'read', 1, offsets).values())}")
    return int(fleet.log_command("pool", "delete", pool).returncode == 0)


run_main(main)
