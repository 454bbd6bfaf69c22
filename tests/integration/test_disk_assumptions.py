"""The losses that assumptions A1 and A2 of docs/guarantees.md admit. Each test is an expected failure."""

import shutil
import time

import pytest

from harness.blocks import BLOCK_BYTES, fill_range, make_block, read_blocks, write_blocks
from harness.fleet import Fleet, copy_directory
from harness.waiting import wait_until

# A host record is written once a second.
RECORD_DELAY_S = 2.5


def start_pool(fleet: Fleet, **flags: bool) -> list[str]:
    """Return the replicas of a pool with one shard, in which each block has the version 1."""
    fleet.start_cluster(4, reboot_time="10min", **flags)
    fill_range(fleet.connect_volume(fleet.create_volume("db", "1MiB", 100)), 1)
    return fleet.cli.get_pool("db")["members"]


def check_acknowledged_write(fleet: Fleet) -> None:
    """Block 0 must have the version 2, or wait for its absent holders."""
    outcome = read_blocks(wait_until(lambda: fleet.connect_volume("db/disk"), "an attachment"), [0])[0]
    assert outcome in (1, 2, "EIO")
    if outcome == 1:
        pytest.fail("the acknowledged write is lost")


# Not strict, because a slow host may confirm the commit before the pause. DamagedLastCommit is the strict simulation.
@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="assumption A2 of docs/guarantees.md")
def test_confirmed_disk_with_a_damaged_last_commit_keeps_its_write(fleet: Fleet) -> None:
    damaged, lagging, _ = start_pool(fleet)
    handle = fleet.connect_volume("db/disk")
    fleet.kill_processes(lagging)
    assert write_blocks(handle, 2, [BLOCK_BYTES]) == {BLOCK_BYTES: 2}
    # The next write of the record is then about a second away.
    time.sleep(RECORD_DELAY_S)
    record_path = fleet.nodes[damaged].host.host_record_directory / "records"
    record = record_path.read_bytes()
    write_blocks(handle, 3, [BLOCK_BYTES])
    wait_until(lambda: record_path.read_bytes() != record, "a write of the record", interval_s=0.005)
    assert write_blocks(handle, 2, [0]) == {0: 2}
    fleet.pause_processes(damaged)
    fleet.cut_power(*(name for name, node in fleet.nodes.items() if node.is_running))

    path = fleet.get_device_path(damaged)
    with path.open("r+b") as device:
        device.seek(path.read_bytes().index(make_block(2, 0)))
        device.write(b"?" * BLOCK_BYTES)
    fleet.set_join_addresses(damaged, lagging)
    fleet.start_processes(damaged, lagging, "gateway")
    fleet.cli.run_unchecked("server", "confirm", damaged)
    check_acknowledged_write(fleet)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="assumption A1 of docs/guarantees.md")
def test_restored_host_with_a_trusted_record_keeps_its_write(fleet: Fleet) -> None:
    restored, lagging, _ = start_pool(fleet, trust_host_record=True)
    handle = fleet.connect_volume("db/disk")
    fleet.kill_processes(lagging)
    time.sleep(RECORD_DELAY_S)
    record_directory, record_copy = fleet.nodes[restored].host.host_record_directory, fleet.directory / "record-copy"
    fleet.pause_processes(restored)
    disk_copy = fleet.copy_disk(restored)
    shutil.copytree(record_directory, record_copy)
    fleet.resume_processes(restored)
    assert write_blocks(handle, 2, [0]) == {0: 2}
    fleet.cut_power(*(name for name, node in fleet.nodes.items() if node.is_running))

    fleet.restore_disk(restored, disk_copy)
    copy_directory(record_copy, record_directory)
    fleet.set_join_addresses(restored, lagging)
    fleet.start_processes(restored, lagging, "gateway")
    check_acknowledged_write(fleet)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="assumption A1 of docs/guarantees.md")
def test_restored_host_keeps_an_unacknowledged_value_that_was_read(fleet: Fleet) -> None:
    fleet.start_cluster(3, servers_per_rack=3, reboot_time="10min")
    handle = fleet.connect_volume(fleet.create_volume("db", "1MiB", 100))
    fill_range(handle, 1)
    restored, lagging, holder = fleet.cli.get_pool("db")["members"]
    # No standby or new replica may get the write.
    lagging_names = [name for name in fleet.list_server_names() if name not in (restored, holder)]
    time.sleep(RECORD_DELAY_S)
    record_directory, record_copy = fleet.nodes[restored].host.host_record_directory, fleet.directory / "record-copy"
    fleet.pause_processes(restored)
    disk_copy = fleet.copy_disk(restored)
    shutil.copytree(record_directory, record_copy)
    fleet.resume_processes(restored)
    assert read_blocks(handle, [0]) == {0: 1}
    fleet.pause_processes(*lagging_names)
    handle.aio_pwrite(make_block(2, 0), 0)
    time.sleep(0.2)
    fleet.kill_processes("gateway", *lagging_names)
    fleet.set_join_addresses(restored, lagging)
    fleet.start_processes("gateway")
    assert read_blocks(wait_until(lambda: fleet.connect_volume("db/disk"), "an attachment"), [0]) == {0: 2}
    fleet.cut_power(restored, holder, "gateway")

    fleet.restore_disk(restored, disk_copy)
    copy_directory(record_copy, record_directory)
    fleet.start_processes(restored, *lagging_names, "gateway")
    check_acknowledged_write(fleet)
