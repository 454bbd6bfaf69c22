"""Usage: full_metadata_hides_rollback.py BINARY

One server, one copy. Its data file is copied, and a range is overwritten. `volume create` then runs until it fails, and
the server is restarted 24 times. The copy is restored without a reboot, which docs/internals/recovery.md says is
detected, and the server is restarted three more times.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 creates no further volumes.
Exit code: 1 if a read returns the contents from before the overwrite, 0 otherwise, 2 on a set-up error.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, run_main
from loopback_fleet import connect_volume, count_values, describe_pool, log_message, send_requests, wait_until

SERVER, POOLS = "r0s0", ["a", "b", "c"]


def create_volumes(fleet, pool):
    for index in range(1000):
        if fleet.run_command("volume", "create", f"{pool}/{index:063}", "--size", 4096).returncode != 0:
            return index
    return 1000


def restart_server(fleet):
    fleet.stop_processes([SERVER], signal.SIGTERM)
    fleet.start_servers([SERVER])
    assert wait_until(lambda: len(fleet.list_servers()) == 1, 30, 0.1), f"{SERVER} did not start"


def main():
    fleet = LeadsFleet(1, 1, capacity_mib=24)
    fleet.create_pool("p", 1, iops=100, copies=1)
    for pool in POOLS:
        fleet.run_command(
            "pool", "create", pool, "--capacity", "4MiB", "--iops", 100, "--p99", "500ms", "--copies", 1, check=True
        )
    handle, offsets = connect_volume(fleet.start_gateway("g0"), "p"), range(0, 32 * BLOCK_BYTES, BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}
    device_path, copy_path = f"{fleet.directory}/{SERVER}/device", f"{fleet.directory}/copy"
    fleet.stop_processes([SERVER], signal.SIGTERM)
    shutil.copyfile(device_path, copy_path)
    fleet.start_servers([SERVER])
    assert set(send_requests(handle, "write", 2, offsets).values()) == {"ok"}
    fleet.stop_processes(["g0"], signal.SIGTERM)
    if not IS_CONTROL:
        log_message("volumes created:", list(ThreadPoolExecutor().map(lambda pool: create_volumes(fleet, pool), POOLS)))
    for _ in range(24):
        restart_server(fleet)
    fleet.stop_processes([SERVER], signal.SIGTERM)
    with open(f"{fleet.directory}/logs/{SERVER}.log") as log_file:
        log_message("last warning about the history:", [line for line in log_file if "server/history" in line][-1:])
    shutil.copyfile(copy_path, device_path)
    fleet.start_servers([SERVER])
    for _ in range(3):  # The fences in shared memory block the old disk until its config number has passed theirs.
        time.sleep(3)
        restart_server(fleet)
    try:
        results = count_values(
            send_requests(connect_volume(fleet.start_gateway("g1"), "p"), "read", 2, offsets).values()
        )
    except nbd.Error as error:
        results = {error.string: 1}
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: the reads fail; got: {results}")
    return 1 if "wrong_data" in results else 0


if __name__ == "__main__":
    run_main(main)
