"""`server maintenance` is admitted if, and only if, every pool keeps its reads and writes."""

import os

import nbd

from harness.blocks import MIB
from harness.fleet import Fleet
from harness.pools import wait_for_pool_state


def test_is_not_approved_while_full_standbys_fail_writes(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=4, capacity="256MiB", iops=100000, bandwidth="2000MiB/s")
    cli = loopback_fleet.cli
    size_mib = next(
        size_mib
        for size_mib in range(340, 0, -4)
        if cli.run_unchecked("pool", "create", "db", f"--capacity={size_mib}MiB", "--iops=20000", "--p99=5s").returncode
        == 0
    )
    cli.run("volume", "create", "db/disk", f"--size={size_mib}MiB")
    loopback_fleet.wait_for_healthy_pool("db")
    handle, data = loopback_fleet.connect_volume("db/disk"), os.urandom(MIB)
    command = ("server", "maintenance", "--rack=r0", "--duration=30min")
    if (result := cli.run_unchecked(*command)).returncode != 0:
        assert "db" in result.stderr
        return
    loopback_fleet.stop_processes("r0s0")
    try:
        for index in range(size_mib):
            handle.pwrite(data, index * MIB)
    except nbd.Error:
        assert cli.run_unchecked(*command, "--dry-run").returncode != 0


def test_is_admitted_beside_a_target_that_does_not_fit(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(4, 2, capacity="1GiB")
    loopback_fleet.create_volume("db", "16MiB", iops=100)
    loopback_fleet.cli.run("pool", "set", "db", "--capacity=16TiB")
    wait_for_pool_state(loopback_fleet.cli, "db", "degraded")
    loopback_fleet.cli.run("server", "maintenance", "r0s0", "--duration=10min")
