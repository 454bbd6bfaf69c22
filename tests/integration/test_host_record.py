"""The host record: old disks across a reboot, clones, `--trust-host-record`, and hosts that cannot keep a record."""

import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import nbd
import pytest

from harness.blocks import BLOCK_BYTES, MIB, count_versions, fill_range, make_block, read_blocks, write_blocks
from harness.fleet import Fleet
from harness.nbd_clients import run_client
from harness.waiting import wait_until

OLD_DISK_MESSAGE = "the disk is not as server_id="
MISSING_RECORD_MESSAGE = "this host lacks the host record"
STATUS_WARNING = "no host record"


def create_filled_volume(fleet: Fleet, size: str = "1MiB", iops: int = 100, **target: int) -> nbd.NBD:
    """The default size and IOPS give the pool "db" one shard. Every block has the version 1."""
    handle = fleet.connect_volume(fleet.create_volume("db", size, iops, **target))
    fill_range(handle, 1)
    return handle


def read_host_record(fleet: Fleet, name: str) -> bytes:
    return b"".join(path.read_bytes() for path in sorted(fleet.nodes[name].host.host_record_directory.iterdir()))


def is_volatile(path: Path) -> bool:
    return run_client("stat", "--file-system", "--format=%T", path).strip() in ("tmpfs", "overlayfs")


def copy_running_disk(fleet: Fleet, name: str) -> Path:
    fleet.pause_processes(name)
    copy = fleet.copy_disk(name)
    fleet.resume_processes(name)
    return copy


def write_until_recorded(fleet: Fleet, handle: nbd.NBD, name: str, version: int) -> None:
    """The first change of the record may have been under way, so the second one follows a write."""
    for _ in range(2):
        record = read_host_record(fleet, name)
        fill_range(handle, version)
        wait_until(lambda: read_host_record(fleet, name) != record, f"a write of the record of {name}")  # noqa: B023


@pytest.mark.parametrize("lost_names", [["r0s0"], ["r0s0", "r0s1"]], ids=["server", "rack"])
def test_trusted_records_finish_a_power_cycle_of_two_copies(fleet: Fleet, lost_names: list[str]) -> None:
    fleet.start_cluster(4, 2, trust_host_record=True)
    create_filled_volume(fleet, "64MiB", 40000, copies=2)
    assert set(lost_names) <= set(fleet.cli.get_pool("db")["members"])
    fleet.cut_power(*fleet.nodes)
    fleet.start_processes(*(name for name in fleet.nodes if name not in lost_names))
    fleet.wait_for_healthy_pool("db", *lost_names, timeout_s=180)
    handle = fleet.connect_volume("db/disk")
    assert set(count_versions(handle)) == {1}
    fill_range(handle, 2, end=MIB)


def test_untrusted_records_leave_that_power_cycle_to_the_operator(fleet: Fleet) -> None:
    fleet.start_cluster(6)
    create_filled_volume(fleet, copies=2)
    lost_name = fleet.cli.get_pool("db")["members"][0]
    fleet.cut_power(*fleet.nodes)
    fleet.start_processes(*(name for name in fleet.nodes if name != lost_name))
    wait_until(lambda: "server confirm" in str(fleet.cli.get_pool("db")["reasons"]), "the advice to confirm")
    assert read_blocks(fleet.connect_volume("db/disk"), [0]) == {0: "EIO"}
    fleet.cli.run("server", "confirm", "--all")
    assert set(count_versions(fleet.connect_volume("db/disk"))) == {1}


def test_trusted_members_serve_if_the_manager_vanishes_after_their_readmission(fleet: Fleet) -> None:
    fleet.start_cluster(6, trust_host_record=True)
    create_filled_volume(fleet, copies=2)
    pool = fleet.cli.get_pool("db")
    lost_name, replica = pool["members"]
    survivors = [replica, *pool["standbys"]]
    fleet.cut_power(*fleet.nodes)
    fleet.start_processes(*(name for name in fleet.nodes if name != lost_name))
    fleet.set_join_addresses(*survivors)
    wait_until(lambda: "server confirm" in str(fleet.cli.get_pool("db")["reasons"]), "the readmission", interval_s=0.05)
    fleet.cut_power(*(name for name in fleet.nodes if name not in survivors))
    fleet.start_processes("gateway")
    handle = fleet.connect_volume("db/disk")
    assert set(count_versions(handle)) == {1}
    assert write_blocks(handle, 2, [0]) == {0: 2}


@pytest.mark.parametrize("is_trusted", [None, True], ids=["default", "trusted"])
def test_old_disk_is_detected_after_each_reboot_until_it_has_caught_up(fleet: Fleet, is_trusted: bool | None) -> None:
    fleet.start_cluster(3, trust_host_record=is_trusted)
    handle = create_filled_volume(fleet)
    copy = copy_running_disk(fleet, "r0s0")
    write_until_recorded(fleet, handle, "r0s0", 2)
    fleet.stop_processes("r1s0", "r2s0")
    fleet.cut_power("r0s0")
    fleet.restore_disk("r0s0", copy)
    for _ in range(2):
        fleet.reboot_hosts("r0s0")
        assert OLD_DISK_MESSAGE in fleet.read_log("r0s0")
    assert "not as the server last left it" in fleet.cli.run_unchecked("server", "confirm", "r0s0").stderr
    fleet.start_processes("r1s0", "r2s0")
    fleet.wait_for_healthy_pool("db")
    wait_until(
        lambda: fleet.cli.run("server", "confirm", "--all"), "a confirmation that the recovered disk does not fail"
    )
    write_until_recorded(fleet, handle, "r0s0", 3)
    fleet.reboot_hosts("r0s0")
    assert OLD_DISK_MESSAGE not in fleet.read_log("r0s0")
    assert set(count_versions(handle)) == {3}


def test_value_that_was_read_from_a_bare_majority_survives_an_old_disk(fleet: Fleet) -> None:
    fleet.start_cluster(3, 3)
    writer = create_filled_volume(fleet)
    replica_a, replica_b, replica_c = fleet.cli.get_pool("db")["members"]
    fleet.set_join_addresses(replica_a, replica_b, replica_c)
    fleet.add_gateway("reader")
    reader = fleet.connect_volume("db/disk", "reader")
    # That connection takes the shard over, and the writer needs a write quorum to take it back.
    assert write_blocks(writer, 1, [BLOCK_BYTES]) == {BLOCK_BYTES: 1}
    copy = copy_running_disk(fleet, replica_b)
    other_names = set(fleet.list_server_names()) - {replica_b, replica_c}
    # A gateway sends no write once it has seen the links to a write quorum close.
    fleet.pause_processes(*other_names)
    block = make_block(2, 0)
    writer.aio_pwrite(block, 0)
    wait_until(
        lambda: all(block in fleet.get_device_path(name).read_bytes() for name in (replica_b, replica_c)),
        "the write to reach two replicas",
    )
    fleet.kill_processes("gateway", *other_names)
    assert read_blocks(reader, [0]) == {0: 2}

    fleet.cut_power(replica_b, replica_c, "reader")
    fleet.restore_disk(replica_b, copy)
    fleet.start_processes(*set(fleet.list_server_names()) - {replica_c}, "gateway")
    handle = fleet.connect_volume("db/disk")
    assert read_blocks(handle, [0])[0] in (2, "EIO")
    fleet.start_processes(replica_c)
    assert read_blocks(handle, [0]) == {0: 2}


def test_confirmed_reboot_at_a_new_address_serves_beside_stopped_standbys(fleet: Fleet) -> None:
    fleet.start_cluster(2, 3)
    handle = create_filled_volume(fleet, copies=2)
    pool = fleet.cli.get_pool("db")
    replica = pool["members"][0]
    assert len(pool["standbys"]) == 2  # Either may be the one that votes.
    time.sleep(3)  # Every server stores that the version gate is open.
    fleet.cut_power(*pool["standbys"], replica)
    fleet.nodes[replica].port = fleet.allocate_port()
    fleet.start_processes(replica)
    wait_until(lambda: "server confirm" in str(fleet.cli.get_pool("db")["reasons"]), "the advice to confirm")
    assert fleet.cli.get_pool("db")["state"] == "unavailable"
    fleet.cli.run("server", "confirm", replica)
    assert set(count_versions(handle)) == {1}


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_disk_without_its_record_waits_for_an_absent_replica_or_a_confirmation(
    fleet: Fleet, is_confirmed: bool
) -> None:
    fleet.start_cluster(6)
    handle = create_filled_volume(fleet)
    rebooted_name, absent_name, _ = fleet.cli.get_pool("db")["members"]
    fleet.cut_power(rebooted_name, absent_name)
    shutil.rmtree(fleet.nodes[rebooted_name].host.host_record_directory)
    fleet.start_processes(rebooted_name)
    assert MISSING_RECORD_MESSAGE in fleet.read_log(rebooted_name)
    wait_until(
        lambda: re.search("may be a clone.*server confirm", str(fleet.cli.get_pool("db")["reasons"])), "the advice"
    )
    assert fleet.cli.get_pool("db")["state"] == "unavailable"
    if is_confirmed:
        fleet.cli.run("server", "confirm", "--all")
        fleet.wait_for_healthy_pool("db", absent_name)
    else:
        fleet.start_processes(absent_name)
        fleet.wait_for_healthy_pool("db")
    assert set(count_versions(handle)) == {1}


def test_reboot_at_a_new_address_serves_among_servers_of_0_5_0(
    fleet: Fleet, get_release_binary: Callable[[str], Path]
) -> None:
    binary, fleet.cli.binary = fleet.cli.binary, get_release_binary("0.5.0").resolve()
    fleet.start_cluster(6)
    handle = create_filled_volume(fleet)
    rebooted_name, absent_name, _ = fleet.cli.get_pool("db")["members"]
    write_until_recorded(fleet, handle, rebooted_name, 1)
    fleet.cut_power(rebooted_name, absent_name)
    fleet.nodes[rebooted_name].binary = binary
    fleet.nodes[rebooted_name].port = fleet.allocate_port()
    fleet.start_processes(rebooted_name)
    assert set(count_versions(handle)) == {1}


def test_disk_that_moves_within_its_host_in_a_reboot_is_no_clone(fleet: Fleet) -> None:
    fleet.start_cluster(6)
    handle = create_filled_volume(fleet)
    moved_name, absent_name, _ = fleet.cli.get_pool("db")["members"]
    fleet.cut_power(moved_name, absent_name)
    fleet.nodes[moved_name].flags["data_dir"] = fleet.copy_disk(moved_name)
    fleet.start_processes(moved_name)
    assert set(count_versions(handle)) == {1}


def test_disks_of_0_4_1_open_without_a_record(fleet: Fleet, get_release_binary: Callable[[str], Path]) -> None:
    binary, fleet.cli.binary = fleet.cli.binary, get_release_binary("0.4.1").resolve()
    fleet.start_cluster(6)
    create_filled_volume(fleet)
    absent_name = fleet.cli.get_pool("db")["members"][0]
    fleet.cut_power(*fleet.nodes)
    fleet.cli.binary = binary
    for node in fleet.nodes.values():
        node.binary = binary
    names = [name for name in fleet.list_server_names() if name != absent_name]
    fleet.start_processes(*names, "gateway")
    fleet.wait_for_healthy_pool("db", absent_name, timeout_s=180)
    assert set(count_versions(fleet.connect_volume("db/disk"))) == {1}
    for name in names:
        assert MISSING_RECORD_MESSAGE not in fleet.read_log(name)
        assert any((fleet.nodes[name].host.host_record_directory / "records").read_bytes()[BLOCK_BYTES:])


@pytest.mark.parametrize("is_downgraded", [False, True], ids=["upgrade", "downgrade"])
def test_old_disk_of_0_5_0_is_detected_across_versions(
    fleet: Fleet, get_release_binary: Callable[[str], Path], is_downgraded: bool
) -> None:
    binary, old_binary = fleet.cli.binary, get_release_binary("0.5.0").resolve()
    fleet.cli.binary = old_binary
    fleet.start_cluster(3)
    handle = create_filled_volume(fleet)
    if is_downgraded:
        fleet.stop_processes("r0s0")
        copy = fleet.copy_disk("r0s0")
        fleet.nodes["r0s0"].binary = binary
        fleet.start_processes("r0s0")
    else:
        copy = copy_running_disk(fleet, "r0s0")
        write_until_recorded(fleet, handle, "r0s0", 2)
    fleet.cut_power("r0s0", "r1s0")
    fleet.restore_disk("r0s0", copy)
    fleet.nodes["r0s0"].binary = old_binary if is_downgraded else binary
    fleet.nodes["r1s0"].binary = binary
    fleet.start_processes("r0s0", "r1s0")
    assert OLD_DISK_MESSAGE in fleet.read_log("r0s0")
    assert OLD_DISK_MESSAGE not in fleet.read_log("r1s0")
    assert MISSING_RECORD_MESSAGE not in fleet.read_log("r0s0") + fleet.read_log("r1s0")


def test_servers_of_both_versions_share_a_directory_beside_a_paused_one(
    loopback_fleet: Fleet, get_release_binary: Callable[[str], Path]
) -> None:
    fleet = loopback_fleet
    fleet.define_racks(5)
    directory = fleet.directory / "host"
    for name in fleet.list_server_names():
        fleet.nodes[name].flags["host_record_dir"] = directory
    fleet.nodes["r0s0"].binary = get_release_binary("0.5.0").resolve()
    fleet.start_cluster()
    handle = create_filled_volume(fleet)
    paused_name, *running_names = sorted(fleet.cli.get_pool("db")["members"], reverse=True)
    assert (directory / "records").stat().st_size == 4 * 3 * BLOCK_BYTES
    fleet.pause_processes(paused_name)
    # A server writes its record again only after the previous write is durable.
    for version in range(2, 6):
        records = (directory / "records").read_bytes()
        fill_range(handle, version)
        wait_until(lambda: (directory / "records").read_bytes() != records, "a write of a record")  # noqa: B023
    for name in running_names:
        assert "cannot keep the host record" not in fleet.read_log(name)


def test_status_warns_of_a_directory_that_cannot_be_created(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.define_racks(3)
    fleet.nodes["r1s0"].flags["host_record_dir"] = fleet.secret_file / "host"
    fleet.start_cluster()
    assert "cannot create --host-record-dir" in fleet.read_log("r1s0")
    wait_until(
        lambda: f"{STATUS_WARNING}, so a reboot hides an old disk: r1 (1 of 1)" in fleet.cli.run("cluster", "status"),
        "the warning",
    )
    assert fleet.cli.list_servers()["r1s0"]["has_host_record"] is False
    assert fleet.cli.run_json("cluster", "status")["no_host_record_count"] == 1
    assert set(count_versions(create_filled_volume(fleet))) == {1}
    del fleet.nodes["r1s0"].flags["host_record_dir"]
    fleet.restart_processes("r1s0")
    wait_until(lambda: STATUS_WARNING not in fleet.cli.run("cluster", "status"), "the end of the warning")


def test_record_in_memory_is_refused_beside_a_durable_disk(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    node = fleet.define_server("r0s0", "r0", capacity="64MiB")
    node.flags |= {"data_dir": node.host.system_directory / "data", "host_record_dir": fleet.directory / "host"}
    if not is_volatile(fleet.directory) or is_volatile(node.host.system_directory):
        pytest.skip("the test needs a tmpfs and a durable file system")
    fleet.start_processes("r0s0")
    assert "is on tmpfs" in fleet.read_log("r0s0")
