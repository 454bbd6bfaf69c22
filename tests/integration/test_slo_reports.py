"""What `pool slo` counts as a missed window."""

import time

import pytest

from harness.fleet import Fleet
from harness.waiting import assert_throughout, wait_until

POOL_NAMES = ("restart", "failover")
WINDOW_S = 10


@pytest.mark.slow
def test_stopped_gateway_misses_no_window_once_its_volume_is_served_again(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=4)
    fleet.add_gateway("second")
    handles = [fleet.connect_volume(fleet.create_volume(name, "16MiB", iops=1000)) for name in POOL_NAMES]
    failover_handle = fleet.connect_volume("failover/disk", "second")
    assert_throughout(lambda: all(handle.pread(1, 0) for handle in handles), "reads succeed", 5)

    stop_time = time.monotonic()
    fleet.stop_processes("gateway")
    fleet.start_processes("gateway")
    restart_handle = fleet.connect_volume("restart/disk")
    interrupted_window_count = 2 + (time.monotonic() - stop_time) // WINDOW_S
    assert_throughout(lambda: restart_handle.pread(1, 0) and failover_handle.pread(1, 0), "reads succeed", 1)
    restart_handle.shutdown()
    # Without the fix, each window of the next 30 s counts as missed.
    assert_throughout(lambda: failover_handle.pread(1, 0), "reads succeed", 35 + WINDOW_S)
    wait_until(lambda: fleet.cli.run_json("pool", "slo", "failover")["windows_met"] >= 2, "the reports")
    for name in POOL_NAMES:
        assert fleet.cli.run_json("pool", "slo", name)["windows_missed"] <= interrupted_window_count
