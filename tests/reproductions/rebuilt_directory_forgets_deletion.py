"""A deleted pool must not return after 8,192 further deletions and a rebuild of the directory.

A voter of pool `old` is down while `old` and 8,300 further pools are deleted. Two of the four servers are then
destroyed and removed, and the voter returns. CONTROL=1 deletes only 300 further pools.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from control_support import IS_CONTROL, HttpApi, check_condition, run_test
from loopback_fleet import MIB, Fleet, wait_until


def test_rebuilt_directory_forgets_deletion():
    fleet = Fleet(rack_count=4, servers_per_rack=1, capacity="4GiB")
    api = HttpApi(fleet, 20)
    time.sleep(2)
    fleet.create_pool("old", 512, iops=2000, volume_mib=16)
    _, *destroyed, absent_server = fleet.servers
    fleet.stop_processes([absent_server])
    fleet.run_command("pool", "delete", "old", "--force", check=True)
    time.sleep(10)

    def create_and_delete_pool(index):
        for method, body in (("PUT", {"capacity_bytes": MIB, "iops": 1, "p99_ms": 500, "copies": 1}), ("DELETE", None)):
            statuses = (api.send_request(method, f"/pools/p{index}", body)[0] for _ in range(5))
            assert any(status in (200, 201, 204, 404) for status in statuses), f"{method} p{index}"

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(create_and_delete_pool, range(300 if IS_CONTROL else 8300)))
    fleet.destroy_disks(destroyed)
    fleet.start_servers([absent_server])
    assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 60), "no removal"
    assert wait_until(lambda: fleet.run_command("pool", "list").returncode == 0, 60), "no directory"
    time.sleep(70)
    pools = [pool["name"] for pool in fleet.get_json("pool", "list")]
    check_condition("old" not in pools, f"pool old does not exist: pools={pools}")


run_test(test_rebuilt_directory_forgets_deletion)
