"""Usage: full_volume_blocks_raised_iops.py BINARY

`pool set` works online, and a feasible pool becomes healthy. Nine servers of 5,000 IOPS are empty but for pool p, of
16 MiB and 100 IOPS, whose one volume has the pool's size. Without any fault, the operator raises p to 10,000 IOPS,
which takes under half of the fleet. The pool must become healthy, or the command must be refused.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 grows the volume to the pool's size after the raise.
Exit code: 1 if the pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import describe_pool, log_message
from replication_support import IS_CONTROL, TrackedFleet, run_main


def test_raised_iops():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=3, capacity="1GiB", iops=5000)
    fleet.create_pool("p", 16, iops=100, volume_mib=1 if IS_CONTROL else 16)
    if fleet.run_command("pool", "set", "p", "--iops", 10000).returncode == 1:
        return True
    time.sleep(3)
    if IS_CONTROL:
        fleet.run_command("volume", "resize", "p/v", "--size", "16MiB", check=True)
    is_healthy = fleet.wait_until_healthy(["p"], 45)
    log_message(describe_pool(fleet, "p"))
    return is_healthy


run_main(test_raised_iops)
