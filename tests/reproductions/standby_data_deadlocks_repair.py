"""A repair that fits never ends, because its backfills and the standbys of its shards fill one server.

Three racks have two servers each. One stops in a maintenance window, and half of a full pool is overwritten, so its
neighbor stores standby data. The stopped server is then removed, and the neighbor must take all its replicas.
CONTROL=1 overwrites nothing.
"""

import os
import signal

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, wait_until
from replication_support import IS_CONTROL, TrackedFleet, run_main

POOL_MIB = 228
WRITE_BYTES = 16384


def main():
    fleet = TrackedFleet(3, 2, capacity="256MiB", iops=5000, bandwidth="60MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", POOL_MIB, iops=2000)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    for index in range(POOL_MIB):
        handle.pwrite(os.urandom(MIB), index * MIB)
    fleet.run_command("server", "maintenance", "r2s1", "--duration", "30min", check=True)
    fleet.stop_processes(["r2s1"], signal.SIGTERM)
    for offset in range(0, 0 if IS_CONTROL else POOL_MIB * MIB, 2 * WRITE_BYTES):
        handle.pwrite(os.urandom(WRITE_BYTES), offset)
    if not wait_until(lambda: fleet.run_command("server", "remove", "r2s1").returncode == 0, 30):
        raise RuntimeError("`server remove r2s1` failed")
    is_healthy = fleet.wait_until_healthy(["p"], 60)
    log_message(describe_pool(fleet, "p"))
    return is_healthy


run_main(main)
