"""A server that returns from maintenance does not catch up if its shards have more seals than its metadata map holds.

Eight servers of 4 GiB hold 12,000 small volumes, and a wide pool with 1,020 volumes. While one server reboots, each
volume of the wide pool is read once. Each peer stores some of the seals; the returning server needs all of them.
CONTROL=1 reads a tenth of the volumes.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from control_support import IS_CONTROL, HttpApi, check_condition, connect_export, run_test
from loopback_fleet import MIB, Fleet, describe_pool
from operator_support import list_shared_memory_paths, remove_files

VOLUME_COUNT = 1020
VOLUME_BYTES = 9 * MIB
NAMES = [f"pvc-0b1c2d3e-4f50-6172-8394-a5b6c7d8{index:04d}" for index in range(VOLUME_COUNT)]


def test_returning_server_lacks_seal_space():
    fleet = Fleet(rack_count=8, servers_per_rack=1, capacity="4GiB", iops=100000)
    api = HttpApi(fleet, 20)

    def create_volumes(pool, size_bytes):
        for name in NAMES:
            assert api.send_request("PUT", f"/pools/{pool}/volumes/{name}", {"size_bytes": size_bytes})[0] == 201

    def read_volumes():
        for name in NAMES[:: 10 if IS_CONTROL else 1]:
            assert connect_export(api.socket_path, f"wide/{name}").pread(VOLUME_BYTES, 0) == bytes(VOLUME_BYTES)

    fleet.create_pool("wide", 9600, iops=20000, volume_mib=1)
    small_pools = [f"small{index}" for index in range(12)]
    for pool in small_pools:
        fleet.create_pool(pool, 8, iops=10, volume_mib=1)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_volumes, ["wide", *small_pools], [VOLUME_BYTES] + [4096] * len(small_pools)))
    assert fleet.wait_until_healthy(["wide"], 30), describe_pool(fleet, "wide")

    fleet.run_command("server", "maintenance", "r0s0", "--duration", "20min", "--force", check=True)
    shared_memory_paths = list_shared_memory_paths(fleet.processes["r0s0"].pid)
    fleet.stop_processes(["r0s0"], signal.SIGTERM)
    remove_files(shared_memory_paths)
    read_volumes()
    fleet.start_servers(["r0s0"])
    is_healthy = fleet.wait_until_healthy(["wide"], 30)
    check_condition(is_healthy, f"the pool is healthy after the restart: {describe_pool(fleet, 'wide')}")


run_test(test_returning_server_lacks_seal_space)
