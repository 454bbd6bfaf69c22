"""Usage: small_server_blocks_volumes.py BINARY

Six servers of 4 GiB in three racks hold 9,600 volumes and have metadata space for more. Without any fault, a small
server joins in a fourth rack. The pools' groups make it a voter until its metadata is beyond the limit for new volumes.
An unrelated pool must still accept a volume.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 adds no server.
Exit code: 1 if the volume is refused, 0 otherwise, 2 on a set-up error.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from control_support import HttpApi
from suspects_support import IS_CONTROL, TrackedFleet, require_condition, run_main

POOLS = [f"tenant{index}" for index in range(12)]
VOLUME_COUNT = 800


def main():
    fleet = TrackedFleet(3, 2, capacity="4GiB", overrides={"r3s0": {"--capacity": "64MiB"}})
    api = HttpApi(fleet, 20)
    for pool in ["bystander", *POOLS]:
        fleet.create_pool(pool, 8, iops=100, volume_mib=1)

    def create_volumes(pool):
        for index in range(VOLUME_COUNT):
            path = f"/pools/{pool}/volumes/pvc-0b1c2d3e-4f50-6172-8394-a5b6c7d8{index:04d}"
            status_code, document = api.send_request("PUT", path, {"size_bytes": 4096})
            require_condition(status_code < 300, f"{path}: {document}")

    with ThreadPoolExecutor(len(POOLS)) as executor:
        list(executor.map(create_volumes, POOLS))
    if not IS_CONTROL:
        fleet.add_servers(["r3s0"])
    time.sleep(25)
    return fleet.run_logged_command("volume", "create", "bystander/new", "--size", "1MiB").returncode == 0


run_main(main)
