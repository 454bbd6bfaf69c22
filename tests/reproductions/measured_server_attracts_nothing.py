"""A new server attracts replicas from the most loaded ones, also if its disk figures are measured (the default).

CONTROL=1 passes --iops, --bandwidth and --latency, so that nothing is measured.
"""

from loopback_fleet import log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(3, 1, capacity="256MiB")
    pools = [f"p{index}" for index in range(6)]
    for pool in pools:
        fleet.create_pool(pool, 32, iops=500)
    assert fleet.wait_until_healthy(pools, 60), "a pool is not healthy"
    profile_flags = ["--iops", "20000", "--bandwidth", "400MiB/s", "--latency", "200us"] if IS_CONTROL else []
    fleet.start_process(
        "new",
        "server",
        "run",
        "--name",
        "new",
        "--rack",
        "r0",
        "--listen",
        f"127.0.0.1:{fleet.base_port + 3}",
        "--data-dir",
        f"{fleet.directory}/new",
        "--capacity",
        "256MiB",
        "--busy-poll",
        "0",
        *profile_flags,
    )
    assert fleet.wait_until_up(["new"]), "the new server is not up"

    def has_replica():
        return any(
            "new" in fleet.get_pool(pool).get("members", []) and fleet.get_pool(pool)["counters"]["started_move_count"]
            for pool in pools
        )

    has_attracted_replica = wait_until(has_replica, 90, 2)
    log_message(f"has_attracted_replica={has_attracted_replica}\n{fleet.run_command('server', 'list').stdout}")
    return int(not has_attracted_replica)


run_main(main)
