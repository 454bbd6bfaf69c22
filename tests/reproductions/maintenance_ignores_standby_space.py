"""Usage: maintenance_ignores_standby_space.py BINARY

Four servers of 256 MiB in four racks hold the largest three-copy pool that is admitted. Rack 0 is put into maintenance
without
--force and stopped. The volume is then written once.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 uses a pool of 200 MiB.
Exit code: 1 if a write fails in a window that was approved, and `--dry-run` still approves it; 0 otherwise; 2 on a
set-up error.
"""

import os
import signal

import nbd

from leads_support import IS_CONTROL, LeadsFleet, run_main
from loopback_fleet import MIB, connect_volume, describe_pool, log_message

MAINTENANCE_COMMAND = ["server", "maintenance", "--rack", "r0", "--duration", "30min"]


def main():
    fleet = LeadsFleet(4, 1, iops=100000, bandwidth="2000MiB/s")
    size_mib = next(
        size_mib
        for size_mib in range(200 if IS_CONTROL else 340, 0, -4)
        if fleet.run_command(
            "pool", "create", "p", "--capacity", f"{size_mib}MiB", "--iops", 20000, "--p99", "500ms"
        ).returncode
        == 0
    )
    fleet.run_command("volume", "create", "p/v", "--size", f"{size_mib}MiB", check=True)
    handle, data = connect_volume(fleet.start_gateway("g0"), "p"), os.urandom(MIB)
    assert fleet.wait_until_healthy(["p"], 30), "pool p is not healthy"
    if fleet.log_command(*MAINTENANCE_COMMAND).returncode != 0:
        return 0
    fleet.stop_processes(fleet.get_rack_servers(0), signal.SIGTERM)
    for index in range(size_mib):
        try:
            handle.pwrite(data, index * MIB)
        except nbd.Error as error:
            log_message(f"the write at {index} of {size_mib} MiB failed: {error.string}")
            log_message(describe_pool(fleet, "p"))
            return 1 if fleet.log_command(*MAINTENANCE_COMMAND, "--dry-run").returncode == 0 else 0
    return 0


if __name__ == "__main__":
    run_main(main)
