"""Rollbacks with real clients."""

import errno
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import nbd
import pytest

from harness.blocks import BLOCK_BYTES, MIB, count_versions, fill_range, make_block
from harness.fleet import Fleet
from harness.nbd_clients import run_client
from harness.waiting import wait_for_listener, wait_until
from vhost_front_end import FrontEnd

VOLUME_BYTES = 32 * MIB
BLOCK_COUNT = VOLUME_BYTES // BLOCK_BYTES


@pytest.fixture
def fleet(fleet: Fleet) -> Fleet:
    """db/disk@first has version 1 in its first half. db/disk@second and the volume have version 2 throughout."""
    fleet.start_cluster(rack_count=4, capacity="512MiB")
    fleet.cli.run("pool", "create", "db", "--capacity=96MiB", "--iops=2000", "--p99=5s")
    fleet.cli.run("volume", "create", "db/disk", f"--size={VOLUME_BYTES}")
    disk = fleet.connect_volume("db/disk")
    fill_range(disk, 1, 0, VOLUME_BYTES // 2)
    fleet.cli.run("snapshot", "create", "db/disk@first")
    fill_range(disk, 2, 0, VOLUME_BYTES)
    fleet.cli.run("snapshot", "create", "db/disk@second")
    disk.shutdown()
    return fleet


def test_volume_gets_the_contents_of_either_snapshot(fleet: Fleet) -> None:
    disk = fleet.connect_volume("db/disk")
    fill_range(disk, 3, 0, MIB)
    disk.shutdown()
    for name in ("first", "second"):
        assert f"is rolled back to {name}" in fleet.cli.run("volume", "rollback", f"db/disk@{name}")
        uris = [fleet.get_uri(export) for export in ("db/disk", f"db/disk@{name}")]
        run_client("qemu-img", "compare", *uris)
        assert run_client("nbdinfo", "--map", uris[0]) == run_client("nbdinfo", "--map", uris[1])
    assert count_versions(fleet.connect_volume("db/disk"), 0) == {2: BLOCK_COUNT}
    assert "to second: finished" in fleet.cli.run("volume", "show", "db/disk")


def test_rollback_outlasts_its_manager(fleet: Fleet) -> None:
    manager = fleet.cli.get_pool("db")["manager"]
    with ThreadPoolExecutor() as executor:
        command = executor.submit(fleet.cli.run, "volume", "rollback", "db/disk@first", "--discard-newer")
        wait_until(lambda: "rollback" in fleet.cli.run_json("volume", "list", "db")[0], "the start of the rollback")
        fleet.kill_processes(manager)
        command.result()
    assert count_versions(fleet.connect_volume("db/disk"), 0) == {1: BLOCK_COUNT // 2, 0: BLOCK_COUNT // 2}
    assert [snapshot["name"] for snapshot in fleet.cli.run_json("snapshot", "list", "db")] == ["db/disk@first"]
    kinds = [event["kind"] for event in fleet.cli.run_json("pool", "events", "db")]
    assert [kind for kind in kinds if kind.startswith("rollback")] == ["rollback_started", "rollback_finished"]


def test_refused_commands_name_the_cause_and_change_nothing(fleet: Fleet) -> None:
    def check_refusal(arguments: str, exit_code: int, message: str) -> None:
        result = fleet.cli.run_unchecked("volume", "rollback", *arguments.split())
        assert result.returncode == exit_code and message in result.stderr, (arguments, result.stderr)

    check_refusal("db/disk", 2, "does not have the form POOL/VOLUME@SNAPSHOT")
    check_refusal("db/other@first", 1, "does not exist")
    check_refusal("db/disk@other", 1, "snapshot db/disk@other does not exist")
    check_refusal("db/disk@first --abort", 1, "no rollback to db/disk@first is in progress")
    fleet.cli.run("pool", "set", "db", "--snapshot-limit=24MiB")
    check_refusal("db/disk@first", 1, "the newer snapshots need 32 MiB")
    disk = fleet.connect_volume("db/disk")
    check_refusal("db/disk@first --discard-newer", 1, "volume db/disk is attached on")
    assert count_versions(disk, 0) == {2: BLOCK_COUNT}
    assert len(fleet.cli.run_json("snapshot", "list", "db")) == 2


def test_only_a_guest_from_before_a_rollback_is_refused_after_a_restart_of_its_gateway(fleet: Fleet) -> None:
    path = fleet.directory / "vhost.sock"
    fleet.add_gateway("second", name="second", vhost_user=f"db/disk={path}")
    with ExitStack() as stack:
        old_guest, new_guest = FrontEnd(stack), FrontEnd(stack)
        wait_for_listener(path)
        old_guest.start_device(path)
        old_guest.write_bytes(0, make_block(3, 0))
        fleet.kill_processes("second")
        wait_until(lambda: fleet.cli.run("volume", "rollback", "db/disk@second"), "the rollback")
        fleet.cli.run("volume", "release", "db/disk", "--gateway=second", "--cancel")
        fleet.start_processes("second")
        wait_for_listener(path)
        # Either the connection or the write may be refused.
        with pytest.raises((ConnectionError, AssertionError)):
            old_guest.start_device(path)
            old_guest.get_capacity_bytes()
            old_guest.write_bytes(0, make_block(4, 0))
        old_guest.socket.close()
        disk = fleet.connect_volume("db/disk")
        assert count_versions(disk, 0) == {2: BLOCK_COUNT}
        disk.shutdown()

        new_guest.start_device(path)
        new_guest.write_bytes(0, make_block(5, 0))
        fleet.kill_processes("second", fleet.cli.get_pool("db")["manager"])
        fleet.start_processes("second")
        wait_for_listener(path)
        new_guest.start_device(path)
        assert new_guest.read_bytes(0, BLOCK_BYTES) == make_block(5, 0)
        new_guest.write_bytes(0, make_block(6, 0))


def test_rollback_refuses_only_a_gateway_whose_client_may_return(fleet: Fleet) -> None:
    names = ["interrupted", "resumed"]
    handles = []
    for name in names:
        fleet.add_gateway(name, name=name)
        handles.append(fleet.connect_volume("db/disk", name))
        handles[-1].pwrite(make_block(3, 0), 0)
    fleet.kill_processes(*names)
    fleet.start_processes(*names)
    reader, writer = (fleet.connect_volume("db/disk", name) for name in names)
    reader.pread(1, 0)
    writer.pwrite(make_block(4, 0), 0)
    reader.shutdown()
    writer.shutdown()
    output = wait_until(lambda: fleet.cli.run("volume", "rollback", "db/disk@second"), "the rollback")
    assert "--gateway interrupted --cancel" in output
    assert fleet.cli.run_json("volume", "show", "db/disk")["rollback"]["refused_gateways"] == ["interrupted"]
    with pytest.raises(nbd.Error) as error:
        fleet.connect_volume("db/disk", "interrupted").pwrite(make_block(5, 0), 0)
    assert error.value.errnum == errno.EPERM
    assert count_versions(fleet.connect_volume("db/disk", "resumed"), 0) == {2: BLOCK_COUNT}
    fleet.cli.run("volume", "release", "db/disk", "--gateway=interrupted", "--cancel")
    fleet.connect_volume("db/disk", "interrupted").pwrite(make_block(6, 0), 0)


def test_rollback_refuses_a_gateway_that_has_closed_a_connection(fleet: Fleet) -> None:
    flags = ["db/disk", f"--vhost-user={fleet.directory}/vhost.sock", f"--state-dir={fleet.directory}/state"]
    fleet.add_gateway("second", name="second", state_dir=fleet.directory / "state")
    wait_until(lambda: fleet.cli.run("volume", "attach", *flags), "the attachment")
    with ExitStack() as stack:
        guest = FrontEnd(stack)
        guest.start_device(fleet.directory / "vhost.sock")
        guest.write_bytes(0, make_block(3, 0))
        fleet.cli.run("volume", "detach", *flags)
        assert "--gateway second --cancel" in fleet.cli.run("volume", "rollback", "db/disk@second")
