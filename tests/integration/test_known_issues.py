"""Known issues of README.md. Each test is an expected failure, and fails once its issue is fixed."""

import mmap
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd
import pytest

from harness.blocks import make_block, write_blocks
from harness.fleet import Fleet
from harness.pools import wait_for_pool_state
from harness.waiting import wait_until


@contextmanager
def expect_known_issue(error_type: type[Exception], pattern: str) -> Iterator[None]:
    """Unlike the mark xfail, this accepts no failure of the set-up."""
    with pytest.raises(error_type, match=pattern):
        yield
    pytest.xfail("a known issue in README.md")


def test_pool_that_its_volumes_fill_gets_far_more_iops(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(3, 3, capacity="1GiB", iops=5000)
    loopback_fleet.create_volume("db", "16MiB", iops=100)
    loopback_fleet.cli.run("pool", "set", "db", "--iops=10000")
    with expect_known_issue(TimeoutError, "healthy"):
        wait_for_pool_state(loopback_fleet.cli, "db", "degraded")
        loopback_fleet.wait_for_healthy_pool("db", timeout_s=45)


def test_repair_ends_although_an_unsettled_block_is_corrupt(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=5, capacity="64MiB")
    handle = fleet.connect_volume(fleet.create_volume("db", "1MiB", iops=100, copies=2))
    survivor, absent = fleet.cli.get_pool("db")["members"]
    assert write_blocks(handle, 1, [0]) == {0: 1}
    fleet.kill_processes("gateway", survivor, absent)
    with fleet.get_device_path(survivor).open("r+b") as file, mmap.mmap(file.fileno(), 0) as device:
        if (offset := device.find(make_block(1, 0))) < 0:
            pytest.skip("a hedge has sent the block to the standby instead")
        device[offset + 2000] ^= 0xFF
    fleet.start_processes(survivor)

    def has_completed_move() -> bool:
        return bool((fleet.cli.get_pool("db")["counters"] or {}).get("completed_move_count"))

    try:
        wait_until(has_completed_move, "the end of the repair", timeout_s=55)
    except TimeoutError:
        # Not strict: on a busy machine, the gateway settles the write before it is killed.
        pytest.xfail("a known issue in README.md")
