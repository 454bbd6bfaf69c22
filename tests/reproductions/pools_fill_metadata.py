"""With 600 small pools on eight servers of 1 GiB, the failure of one server stops the whole control plane for good.

The cluster may refuse any of the pools. All accepted ones are healthy, and the fleet is 25% sold. One server is killed
for about a minute and restarted. Every pool must then become healthy. CONTROL=1 requests 250 pools.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from control_support import IS_CONTROL, HttpApi, check_condition, run_test
from loopback_fleet import MIB, Fleet, connect_volume, count_values, log_message, send_requests, wait_until

POOL_COUNT = int(os.environ.get("POOL_COUNT", 250 if IS_CONTROL else 600))


def test_pools_fill_metadata():
    fleet = Fleet(rack_count=4, servers_per_rack=2, capacity="1GiB")
    api = HttpApi(fleet, 20)
    time.sleep(2)

    def create_pool(index):
        status_code, _ = api.send_request("PUT", f"/pools/p{index}", {"capacity_bytes": MIB, "iops": 10, "p99_ms": 500})
        return (
            status_code == 201 and api.send_request("PUT", f"/pools/p{index}/volumes/v", {"size_bytes": MIB})[0] == 201
        )

    def get_pool_counts():
        result = fleet.run_command("cluster", "status", "--json")
        return json.loads(result.stdout)["pool_counts"] if result.returncode == 0 else result.stderr.strip()

    def is_healthy():
        counts = get_pool_counts()
        return isinstance(counts, dict) and counts["degraded"] + counts["unavailable"] == 0

    with ThreadPoolExecutor(3) as executor:
        log_message("created pool_count =", sum(executor.map(create_pool, range(POOL_COUNT))))
    assert wait_until(is_healthy, 30), get_pool_counts()
    log_message(
        "before the failure:", get_pool_counts(), "headroom:", fleet.get_json("cluster", "status")["largest_rack_loss"]
    )

    fleet.stop_processes(["r3s1"])
    time.sleep(5)
    wait_until(is_healthy, 40, 2)
    log_message("without r3s1:", get_pool_counts())
    fleet.start_servers(["r3s1"])
    time.sleep(5)
    check_condition(
        wait_until(is_healthy, 45, 2), f"all pools are healthy after the restart of r3s1: {get_pool_counts()}"
    )
    try:
        results = count_values(
            send_requests(connect_volume(api.socket_path, "p0"), "write", 1, range(0, MIB, MIB // 4)).values()
        )
    except nbd.Error as error:
        results = str(error)
    check_condition(results == {"ok": 4}, f"the writes to p0 succeed: {results}")


run_test(test_pools_fill_metadata)
