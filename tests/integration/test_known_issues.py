"""Known issues of README.md. Each test is an expected failure, and fails once its issue is fixed."""

import itertools
import mmap
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd
import pytest

from harness.blocks import fill_range, make_block, read_blocks, write_blocks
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


def test_first_key_of_a_cluster_is_not_stored_below_a_mount_point(loopback_fleet: Fleet) -> None:
    """The mount point is not in /etc/fstab. Renaming the directory stands for the later mount."""
    fleet, directory = loopback_fleet, loopback_fleet.directory / "keys"
    directory.mkdir()
    fleet.cli.environment["FEDPOOL_KEY_DIR"] = str(directory)
    fleet.gateway_flags["key_command"] = Path(__file__).parents[2] / "packaging/fedpool-key-directory"
    fleet.start_cluster(1)
    fleet.cli.run("pool", "create", "db", "--capacity=4MiB", "--iops=100", "--p99=5s", "--copies=1", "--encrypt")
    fleet.cli.run("volume", "create", "db/disk", "--size=1MiB")
    assert write_blocks(fleet.connect_volume("db/disk"), 1, [0]) == {0: 1}
    directory.rename(fleet.directory / "hidden")
    directory.mkdir()
    fleet.restart_processes("gateway")
    with expect_known_issue(nbd.Error, "nbd_connect_uri"):
        fleet.connect_volume("db/disk")


def test_repair_ends_although_an_unsettled_block_is_corrupt(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=5, capacity="64MiB")
    handle = fleet.connect_volume(fleet.create_volume("db", "1MiB", iops=100, copies=2))
    survivor, absent = fleet.cli.get_pool("db")["members"]
    assert write_blocks(handle, 1, [0]) == {0: 1}
    fleet.kill_processes("gateway", survivor, absent)
    with fleet.get_device_path(survivor).open("r+b") as file, mmap.mmap(file.fileno(), 0) as device:
        if (offset := device.find(make_block(1, 0))) < 0:
            pytest.xfail("a hedge has sent the block to the standby instead")
        device[offset + 2000] ^= 0xFF
    fleet.start_processes(survivor)

    def has_completed_move() -> bool:
        return bool((fleet.cli.get_pool("db")["counters"] or {}).get("completed_move_count"))

    try:
        wait_until(has_completed_move, "the end of the repair", timeout_s=55)
    except TimeoutError:
        # Not strict: on a busy machine, the gateway settles the write before it is killed.
        pytest.xfail("a known issue in README.md")


def test_one_confirmation_admits_a_suspended_member_that_restarts_without_a_manager(fleet: Fleet) -> None:
    fleet.start_cluster(5)
    assert write_blocks(fleet.connect_volume(fleet.create_volume("db", "1MiB", iops=100)), 1, [0]) == {0: 1}
    pool = fleet.cli.get_pool("db")
    moved, absent, *_ = [name for name in pool["members"] if name != pool["manager"]]
    non_member = min(set(fleet.list_server_names()) - set(pool["members"]))
    time.sleep(3)  # For the host records.
    fleet.cut_power(moved)
    fleet.nodes[moved].port = fleet.allocate_port()
    fleet.pause_processes(absent)
    fleet.start_processes(moved)
    time.sleep(5)  # The manager suspends the possible clone.
    fleet.cut_power(*fleet.nodes)
    running_names = sorted(set(fleet.list_server_names()) - {absent, non_member})
    fleet.set_join_addresses(*running_names)
    fleet.start_processes(*running_names, "gateway")
    time.sleep(8)

    def confirm_and_read() -> object:
        fleet.cli.run("server", "confirm", "--all")
        return read_blocks(fleet.connect_volume("db/disk"), [0])[0]

    # Not strict: a manager that has suspended no member before the power loss needs only one confirmation.
    if confirm_and_read() == "EIO":
        assert confirm_and_read() == 1
        pytest.xfail("a known issue in README.md")
    assert read_blocks(fleet.connect_volume("db/disk"), [0]) == {0: 1}


def test_replaced_disk_restores_every_pool_beside_growing_snapshots(fleet: Fleet) -> None:
    fleet.start_cluster(3, capacity="256MiB")
    handle = fleet.connect_volume(fleet.create_volume("db", "64MiB", iops=20))
    fill_range(handle, 1)
    fleet.cli.run("snapshot", "create", "db/disk@base")
    for pool_index in itertools.count():
        sizes_mib = (64, 32, 16, 8, 4, 2, 1)
        command = ["pool", "create", f"other-{pool_index}", "--iops=10", "--p99=5s"]
        if all(fleet.cli.run_unchecked(*command, f"--capacity={size}MiB").returncode != 0 for size in sizes_mib):
            break
    for name, pool in fleet.cli.list_pools().items():
        if name != "db":
            fleet.cli.run("volume", "create", f"{name}/disk", f"--size={pool['target']['capacity_bytes']}")
            fill_range(fleet.connect_volume(f"{name}/disk"), 1)
    fill_range(handle, 2, end=48 << 20)
    time.sleep(5)  # The manager asks for more snapshot space.
    fleet.kill_processes("r2s0")
    fleet.destroy_disks("r2s0")
    fleet.start_processes("r2s0")
    time.sleep(10)  # The managers notice the new disk.

    def has_all_copies() -> bool:
        reasons = [reason for pool in fleet.cli.list_pools().values() for reason in pool["reasons"]]
        return not any("of 3 copies" in reason for reason in reasons)

    try:
        wait_until(has_all_copies, "three copies in every pool", timeout_s=30)
    except TimeoutError:
        # Not strict: the other pools' repairs can reach the new disk first.
        pytest.xfail("a known issue in README.md")
