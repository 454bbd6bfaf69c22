"""Usage: seals_block_repair.py BINARY

Four servers in four racks, three copies, 1000 volumes. One server stops in an admitted maintenance, and each volume
is read once. The seals then take all metadata space that repairs may use. The server never returns, and the maintenance
is cancelled. Writes must succeed, and the pools must be repaired on the other three servers.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits the reads.
Exit code: 1 if a write fails or a pool stays degraded, 0 otherwise, 2 on a set-up error.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from control_support import IS_CONTROL, HttpApi, check_condition, run_test
from loopback_fleet import MIB, count_values, describe_pool, log_message, send_requests
from suspects_support import TrackedFleet, connect_export, try_request

VOLUME_COUNT = 1000
VOLUME_BYTES = 11 * MIB // 4
OFFSETS = range(0, VOLUME_BYTES, 64 * 1024)
POOLS = ["p", "bystander"]


def test_seals_block_repair():
    fleet = TrackedFleet(rack_count=4, servers_per_rack=1, capacity="3GiB", iops=100000)
    api = HttpApi(fleet, 20)
    fleet.create_pool("p", 2800, iops=15000, volume_mib=2)
    fleet.create_pool("bystander", 16, iops=2000)

    def create_volume(index):
        return api.send_request("PUT", f"/pools/p/volumes/v{index}", {"size_bytes": VOLUME_BYTES})[0]

    def read_volume(index):
        return try_request(lambda: len(connect_export(api.socket_path, f"p/v{index}").pread(VOLUME_BYTES, 0)))

    def check_writes(description):
        handle = connect_export(api.socket_path, "bystander/v")
        results = count_values(send_requests(handle, "write", 1, OFFSETS).values())
        check_condition(set(results) == {"ok"}, f"writes to bystander/v succeed {description}: {results}")

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(create_volume, range(VOLUME_COUNT))) == {201}, "a volume was refused"
        assert fleet.wait_until_healthy(POOLS, 30), "a pool is not healthy"
        pool = fleet.get_pool("p")
        server = next(name for name in pool["members"] if name != pool["manager"])
        assert fleet.run_logged_command("server", "maintenance", server, "--duration", "10min").returncode == 0
        fleet.stop_processes([server], signal.SIGTERM)
        results = count_values(map(str, executor.map(read_volume, range(0 if IS_CONTROL else VOLUME_COUNT))))
    log_message(f"shard_count={pool['shard_count']} reads={results}")
    check_writes("in the maintenance")
    fleet.run_command("server", "maintenance", server, "--cancel", check=True)
    is_healthy = fleet.wait_until_healthy(POOLS, 45)
    check_condition(is_healthy, f"the pools are repaired: {[describe_pool(fleet, name) for name in POOLS]}")
    check_writes("after the maintenance")


run_test(test_seals_block_repair)
