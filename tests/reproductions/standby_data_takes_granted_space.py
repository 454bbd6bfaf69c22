"""Usage: standby_data_takes_granted_space.py BINARY

Four servers of 256 MiB. One stops in a maintenance window, and pool `a` is filled, so that standbys store its missed
writes. Pool `b` is then created, as large as the cluster admits, and filled.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 fills pool `a` before the maintenance window.
Exit code: 1 if a write within the capacity of `b` fails and its status names no cause other than the p99, 0 otherwise,
2 on a set-up error.
"""

import os
import signal
import time

import nbd

from loopback_fleet import MIB, Fleet, connect_volume, describe_pool, log_message
from store_support import run_and_exit

FIRST_POOL_MIB = 100
IS_CONTROL = os.environ.get("CONTROL") == "1"


def fill_volume(socket_path, pool, size_mib):
    """Returns the number of MiB written before the first error, and that error or None."""
    handle = connect_volume(socket_path, pool)
    for index in range(size_mib):
        try:
            handle.pwrite(os.urandom(MIB), index * MIB)
        except nbd.Error as error:
            return index, error.string
    return size_mib, None


def create_largest_pool(fleet, pool):
    for size_mib in range(240, 0, -4):
        if (
            fleet.run_command(
                "pool", "create", pool, "--capacity", f"{size_mib}MiB", "--iops", 5000, "--p99", "500ms"
            ).returncode
            == 0
        ):
            fleet.run_command("volume", "create", f"{pool}/v", "--size", f"{size_mib}MiB", check=True)
            return size_mib
    raise RuntimeError(f"pool {pool} fits at no size")


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB", iops=100000, bandwidth="2000MiB/s")
    fleet.create_pool("a", FIRST_POOL_MIB, iops=5000)
    socket_path = fleet.start_gateway("gateway")
    assert fleet.wait_until_healthy(["a"], 30), "pool a did not become healthy"
    if IS_CONTROL:
        assert fill_volume(socket_path, "a", FIRST_POOL_MIB)[1] is None, "a write to pool a failed"
    fleet.run_command("server", "maintenance", "r3s0", "--duration", "30min", check=True)
    fleet.stop_processes(["r3s0"], signal.SIGTERM)
    if not IS_CONTROL:
        assert fill_volume(socket_path, "a", FIRST_POOL_MIB)[1] is None, "a write to pool a failed"
    time.sleep(2)
    size_mib = create_largest_pool(fleet, "b")
    written_mib, error = fill_volume(socket_path, "b", size_mib)
    log_message(f"pool b: wrote {written_mib} of {size_mib} MiB, error={error}")
    log_message(describe_pool(fleet, "b"))
    has_reason = any("p99" not in reason for reason in fleet.get_pool("b")["reasons"])
    return 1 if error and not has_reason else 0


if __name__ == "__main__":
    run_and_exit(run_test)
