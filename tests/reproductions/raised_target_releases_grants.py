"""A raised target that does not fit releases capacity that the pool held for its previous target.

Pool `p` is healthy with 280 MiB. The operator raises it to 600 MiB, which does not fit. The pool must keep its
280 MiB: another pool must not obtain them, a volume within them must be accepted, and the pool must be healthy again
once the operator has restored 280 MiB. CONTROL=1 omits the raise.
"""

import time

from control_support import IS_CONTROL, check_condition, run_logged_command, run_test
from loopback_fleet import MIB, Fleet, describe_pool, log_message

CAPACITY_MIB = 280


def test_raised_target_releases_grants():
    fleet = Fleet(rack_count=3, servers_per_rack=2, capacity="256MiB", iops=5000)

    def get_granted_mib():
        return fleet.get_pool("p")["granted"]["capacity_bytes"] / 3 / MIB

    fleet.run_command("pool", "create", "p", "--capacity", "150MiB", "--iops", 500, "--p99", "500ms", check=True)
    fleet.run_command("volume", "create", "p/small", "--size", "16MiB", check=True)
    fleet.run_command("pool", "set", "p", "--capacity", f"{CAPACITY_MIB}MiB", check=True)
    assert fleet.wait_until_healthy(["p"], 60), describe_pool(fleet, "p")
    time.sleep(3)
    log_message(f"healthy with granted_mib={get_granted_mib():.0f} per copy")

    if not IS_CONTROL:
        assert run_logged_command(fleet, "pool", "set", "p", "--capacity", "600MiB").returncode == 0
    time.sleep(10)
    granted_mib = get_granted_mib()
    check_condition(
        granted_mib >= CAPACITY_MIB, f"p still holds {CAPACITY_MIB} MiB per copy: granted_mib={granted_mib:.0f}"
    )

    # This pool fits only if p has released capacity, so it may be refused.
    run_logged_command(fleet, "pool", "create", "other", "--capacity", "290MiB", "--iops", 500, "--p99", "500ms")
    fleet.run_command("pool", "set", "p", "--capacity", f"{CAPACITY_MIB}MiB", check=True)
    is_healthy = fleet.wait_until_healthy(["p"], 60)
    check_condition(is_healthy, f"p is healthy with its previous target: {describe_pool(fleet, 'p')}")
    result = run_logged_command(fleet, "volume", "create", "p/large", "--size", "250MiB")
    check_condition(result.returncode == 0, f"p accepts 266 MiB of volumes with a capacity of {CAPACITY_MIB} MiB")


run_test(test_raised_target_releases_grants)
