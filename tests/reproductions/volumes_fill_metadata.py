"""Volumes within the documented limits fill the metadata space of the servers, and other pools stop working.

Six servers of 4 GiB run without any fault. 14 pools each request 1,024 volumes; the cluster may refuse any of them.
Afterwards an unrelated pool must serve reads and writes, every pool must have a manager, and `pool delete` must work.
CONTROL=1 requests 256 volumes per pool.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from control_support import IS_CONTROL, HttpApi, check_condition, connect_export, run_logged_command, run_test
from loopback_fleet import MIB, Fleet, count_values, log_message, send_requests, wait_until

POOL_COUNT = 14
VOLUME_COUNT = 256 if IS_CONTROL else 1024


def test_volumes_fill_metadata():
    fleet = Fleet(rack_count=3, servers_per_rack=2, capacity="4GiB")
    api = HttpApi(fleet, 20)
    fleet.create_pool("bystander", 256, iops=1000, volume_mib=64)
    fleet.run_command("volume", "create", "bystander/written", "--size", "64MiB", check=True)
    offsets = range(0, 64 * MIB, MIB // 4)

    def run_requests(socket_path, export_name, operation):
        try:
            return count_values(send_requests(connect_export(socket_path, export_name), operation, 1, offsets).values())
        except nbd.Error as error:
            return str(error)

    assert run_requests(api.socket_path, "bystander/written", "write") == {"ok": len(offsets)}
    pools = [f"tenant{index}" for index in range(POOL_COUNT)]
    for pool in pools:
        fleet.run_command("pool", "create", pool, "--capacity", "200MiB", "--iops", 500, "--p99", "500ms", check=True)

    def create_volumes(pool):
        for index in range(VOLUME_COUNT):
            name = f"pvc-0b1c2d3e-4f50-6172-8394-a5b6c7d8{index:04d}"
            status_code, document = api.send_request("PUT", f"/pools/{pool}/volumes/{name}", {"size_bytes": 192 * 1024})
            if status_code >= 300:
                log_message(f"{pool}: volume {index} is refused: {status_code} {document}")
                return index
        return VOLUME_COUNT

    with ThreadPoolExecutor(POOL_COUNT) as executor:
        log_message("created volume_count =", sum(executor.map(create_volumes, pools)))

    results = run_requests(api.socket_path, "bystander/v", "write")
    check_condition(results == {"ok": len(offsets)}, f"the first writes to bystander/v succeed: {results}")

    def list_pools_without_manager():
        managed_pools = [pool["name"] for pool in fleet.get_json("pool", "list") if pool["manager"]]
        return [pool for pool in ["bystander", *pools] if pool not in managed_pools]

    wait_until(lambda: not list_pools_without_manager(), 15, 2)
    unmanaged_pools = list_pools_without_manager()
    check_condition(not unmanaged_pools, f"`pool list` shows a manager for every pool; missing: {unmanaged_pools}")
    result = run_logged_command(fleet, "pool", "delete", (unmanaged_pools or pools)[-1], "--force")
    check_condition(result.returncode == 0, "`pool delete` succeeds")
    results = run_requests(fleet.start_gateway("second"), "bystander/written", "read")
    check_condition(results == {"ok": len(offsets)}, f"a second gateway reads bystander/written: {results}")
    for name in fleet.servers:
        fleet.stop_processes([name], signal.SIGTERM)
        fleet.start_servers([name])
        time.sleep(2)
    results = run_requests(api.socket_path, "bystander/written", "read")
    check_condition(
        results == {"ok": len(offsets)}, f"bystander/written is readable after a rolling restart: {results}"
    )
    log_message("server states:", count_values(server["state"] for server in fleet.list_servers()))


run_test(test_volumes_fill_metadata)
