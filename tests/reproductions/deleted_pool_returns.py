"""A deleted pool returns with a server that was absent while 8,192 further pools were deleted.

A voter of pool `old` is stopped, `old` is deleted, and 8,300 small pools are created and deleted. After the restart of
the server, no pool may be listed and no grant may remain. CONTROL=1 creates and deletes only 300 pools.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from control_support import IS_CONTROL, HttpApi, check_condition, run_test
from loopback_fleet import MIB, Fleet, connect_volume, describe_pool, log_message, send_requests, wait_until

CYCLE_COUNT = 300 if IS_CONTROL else 8300


def test_deleted_pool_returns():
    fleet = Fleet(rack_count=4, servers_per_rack=1, capacity="4GiB")
    api = HttpApi(fleet, 20)
    time.sleep(2)
    fleet.create_pool("old", 512, iops=2000, volume_mib=16)
    handle = connect_volume(api.socket_path, "old")
    assert set(send_requests(handle, "write", 1, range(0, 16 * MIB, MIB // 4)).values()) == {"ok"}
    handle.shutdown()
    absent_server = next(name for name in reversed(fleet.servers) if name in fleet.get_pool("old")["voters"])
    fleet.stop_processes([absent_server], signal.SIGTERM)
    fleet.run_command("pool", "delete", "old", "--force", check=True)
    assert wait_until(lambda: fleet.get_json("cluster", "status")["server_counts"]["down"] == 1, 30), (
        "the server is not down"
    )

    def create_and_delete_pool(index):
        for method, body in (("PUT", {"capacity_bytes": MIB, "iops": 1, "p99_ms": 500, "copies": 1}), ("DELETE", None)):
            assert any(
                api.send_request(method, f"/pools/p{index}", body)[0] in (200, 201, 204, 404) for _ in range(5)
            ), f"{method} p{index}"

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(create_and_delete_pool, range(CYCLE_COUNT)))
    log_message(f"created and deleted {CYCLE_COUNT} pools")
    assert fleet.get_json("pool", "list") == [], "a pool remains"

    fleet.start_servers([absent_server])
    assert wait_until(lambda: fleet.get_json("cluster", "status")["server_counts"]["up"] == 4, 30), (
        "the server is not up"
    )

    def get_granted_bytes():
        return {server["name"]: server["granted"]["capacity_bytes"] for server in fleet.list_servers()}

    time.sleep(10)
    is_released = wait_until(lambda: not any(get_granted_bytes().values()), 70, 2)
    pools = [pool["name"] for pool in fleet.get_json("pool", "list")]
    check_condition(not pools, f"no pool exists: {[describe_pool(fleet, pool) for pool in pools]}")
    check_condition(is_released, f"no grant remains: granted_bytes={get_granted_bytes()}")


run_test(test_deleted_pool_returns)
