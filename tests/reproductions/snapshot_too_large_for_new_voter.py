"""A wide pool with many grown volumes can no longer replace a voter, and loses its manager to single failures.

One pool on 72 servers has 1,024 volumes, each of which is grown four times; the cluster may refuse any of that.
Three voters are then killed, one at a time, and each failure is repaired before the next. Each voter must be replaced,
and the pool must keep a manager. CONTROL=1 creates the volumes with their final size.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from control_support import IS_CONTROL, HttpApi, check_condition, run_test
from loopback_fleet import MIB, Fleet, count_values, describe_pool, log_message, wait_until

VOLUME_COUNT = 1024
STEP_COUNT = 5


def test_snapshot_too_large_for_new_voter():
    fleet = Fleet(rack_count=6, servers_per_rack=12, capacity="4GiB")
    api = HttpApi(fleet, 80)
    time.sleep(3)
    fleet.run_command("pool", "create", "p", "--capacity", "80GiB", "--iops", 2000, "--p99", "500ms", check=True)
    shard_count = fleet.get_pool("p")["shard_count"]
    step_bytes = 16 * MIB
    log_message(f"shard_count={shard_count}")

    def set_volume_size(method, index, size_bytes):
        return api.send_request(method, f"/pools/p/volumes/v{index}", {"size_bytes": size_bytes})[0]

    first_step = STEP_COUNT if IS_CONTROL else 1
    for step in range(first_step, STEP_COUNT + 1):
        method = "PUT" if step == first_step else "PATCH"
        with ThreadPoolExecutor(8) as executor:
            status_codes = executor.map(
                lambda index: set_volume_size(method, index, step * step_bytes), range(VOLUME_COUNT)
            )
            log_message(f"{method} size_bytes={step * step_bytes}: {count_values(status_codes)}")
    assert fleet.wait_until_healthy(["p"], 30), describe_pool(fleet, "p")

    for _ in range(3):
        pool = fleet.get_pool("p")
        if not pool["manager"]:
            break
        voter = next(name for name in pool["voters"] if name != pool["manager"] and name in fleet.processes)
        fleet.stop_processes([voter])
        is_replaced = wait_until(lambda: voter not in fleet.get_pool("p").get("voters", [voter]), 30, 1)
        check_condition(
            is_replaced, f"the killed voter {voter} is replaced within 30 s: voters={fleet.get_pool('p').get('voters')}"
        )
        fleet.wait_until_healthy(["p"], 15)
        log_message(describe_pool(fleet, "p"))
    check_condition(bool(fleet.get_pool("p").get("manager")), "the pool has a manager")


run_test(test_snapshot_too_large_for_new_voter)
