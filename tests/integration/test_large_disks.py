"""An operator's whole workflow on sparse disks of real sizes."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import nbd
import pytest

from harness.cli import CommandError, JsonObject
from harness.fleet import Fleet
from harness.waiting import wait_until

TB = 10**12
RACK_COUNT = 5
DISK_SIZES = [TB // 2, 4 * TB, 15 * TB]
FLEET_BYTES = RACK_COUNT * sum(DISK_SIZES)
TARGET = ("--iops=1000", "--p99=5s")
BLOCK = bytes(range(256)) * 16


@pytest.fixture
def large_fleet(loopback_fleet: Fleet) -> Fleet:
    for rack_index in range(RACK_COUNT):
        for index, size_bytes in enumerate(DISK_SIZES):
            loopback_fleet.define_server(f"r{rack_index}s{index}", f"r{rack_index}", capacity=f"{size_bytes}B")
    loopback_fleet.start_cluster()
    return loopback_fleet


@contextmanager
def attach_volume(fleet: Fleet) -> Iterator[nbd.NBD]:
    handle = fleet.connect_volume("db/disk")
    yield handle
    handle.shutdown()


def wait_for_status(fleet: Fleet, min_granted_bytes: int) -> JsonObject:
    """Return a status in which every running server has answered, and shows its grants."""

    def get_complete_status() -> JsonObject:
        status = fleet.cli.run_json("cluster", "status")
        is_complete = (
            not status["server_counts"]["unknown"] and status["granted"]["capacity_bytes"] >= min_granted_bytes
        )
        return status if is_complete else {}

    return wait_until(get_complete_status, "a status of all servers")


def test_workflow(large_fleet: Fleet) -> None:
    fleet, cli = large_fleet, large_fleet.cli
    cli.run("pool", "create", "db", "--capacity=2TB", *TARGET, "--require-headroom")
    status = wait_for_status(fleet, 6 * TB)
    assert status["advertised"]["capacity_bytes"] == pytest.approx(FLEET_BYTES, rel=0.1)
    assert status["usable"] == status["advertised"]
    assert status["granted"]["capacity_bytes"] == pytest.approx(6 * TB, rel=0.05)
    assert status["largest_rack_loss"]["shortfalls"] == []

    cli.run("volume", "create", "db/disk", "--size=1TB")
    cli.run("volume", "resize", "db/disk", "--size=2TB")
    with attach_volume(fleet) as handle:
        offsets = [0, TB // 4096 * 4096, handle.get_size() - len(BLOCK)]
        for offset in offsets:
            handle.pwrite(BLOCK, offset)

    cli.run("pool", "set", "db", "--capacity=4TB")
    wait_for_status(fleet, 12 * TB)
    maintained, drained, destroyed = fleet.wait_for_healthy_pool("db")["members"][:3]
    cli.run("server", "maintenance", maintained, "--duration=5min")
    cli.run("server", "maintenance", maintained, "--cancel")
    cli.run("server", "drain", drained)
    fleet.wait_for_healthy_pool("db", drained)
    fleet.destroy_disks(destroyed)
    fleet.wait_for_healthy_pool("db", drained, destroyed)
    cli.run("server", "remove", destroyed)
    with attach_volume(fleet) as handle:
        assert [handle.pread(len(BLOCK), offset) for offset in offsets] == [BLOCK] * len(offsets)
    assert wait_for_status(fleet, 12 * TB)["largest_rack_loss"]["shortfalls"] == []

    cli.run("pool", "delete", "db", "--force")
    wait_until(lambda: wait_for_status(fleet, 0)["granted"]["capacity_bytes"] == 0, "the grants to be released")


def test_dry_run_counts_the_pools_that_leave_headroom(large_fleet: Fleet) -> None:
    cli = large_fleet.cli
    flags = ("--capacity=5TB", *TARGET)
    wait_for_status(large_fleet, 0)
    dry_run = cli.run("pool", "create", "next", *flags, "--dry-run")
    fitting_count, count_with_headroom = map(int, re.findall(r"about (\d+), or (\d+) with headroom", dry_run)[0])
    assert 0 < count_with_headroom < fitting_count

    for index in range(count_with_headroom):
        cli.run("pool", "create", f"p{index}", *flags, "--require-headroom", timeout_s=300)
    granted_bytes = count_with_headroom * 15 * TB
    assert wait_for_status(large_fleet, granted_bytes)["largest_rack_loss"]["shortfalls"] == []
    with pytest.raises(CommandError, match="no headroom"):
        cli.run("pool", "create", "next", *flags, "--require-headroom")
    assert "next" not in cli.list_pools()
    cli.run("pool", "create", "p0", *flags, "--require-headroom")


@pytest.mark.parametrize("size_bytes", [20 * TB, 256 << 40])
def test_disks_above_16_tib_keep_data_across_a_crash(loopback_fleet: Fleet, size_bytes: int) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3, capacity=f"{size_bytes}B")
    fleet.cli.run("pool", "create", "db", "--capacity=2TB", *TARGET)
    advertised_bytes = wait_for_status(fleet, 6 * TB)["advertised"]["capacity_bytes"]
    assert advertised_bytes == pytest.approx(3 * size_bytes, rel=0.1)
    fleet.cli.run("volume", "create", "db/disk", "--size=1TB")
    with attach_volume(fleet) as volume:
        volume.pwrite(BLOCK, TB - len(BLOCK))
    fleet.restart_processes(*fleet.list_server_names())
    with attach_volume(fleet) as volume:
        assert volume.pread(len(BLOCK), TB - len(BLOCK)) == BLOCK
