"""The admission of a pool agrees with the headroom that `cluster status` reports."""

from harness.fleet import Fleet
from harness.waiting import wait_until


def test_required_headroom_counts_the_existing_pools_in_each_rack(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(3, capacity="1GiB")
    loopback_fleet.add_server("r3s0", "r3", capacity="200MiB")
    flags = ("--capacity=128MiB", "--iops=100", "--p99=5s", "--require-headroom")
    wait_until(lambda: loopback_fleet.cli.run("pool", "create", "first", *flags), "the first pool")
    assert "no headroom" in loopback_fleet.cli.run_unchecked("pool", "create", "second", *flags).stderr
