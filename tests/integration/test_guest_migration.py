"""What a guest may do after a migration, a pause or a gateway restart, with a front end that sends single messages."""

import errno
import mmap
import os
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from harness.fleet import Fleet, run_fleet
from harness.logs import wait_for_log_text
from harness.waiting import wait_for_listener, wait_until
from vhost_front_end import DATA_ADDRESS, MEMORY_BYTES, USED_OFFSET, FrontEnd, Message, Request, wait_for_kept_socket

BLOCK_BYTES = 4096
STATUS_IO_ERROR = 1
VOLUME = "db/disk"


@pytest.fixture
def fleet(fleet: Fleet) -> Fleet:
    """The gateways "source" and "destination" have a socket for the volume."""
    fleet.start_cluster(rack_count=3, capacity="256MiB")
    fleet.cli.run("pool", "create", "db", "--capacity=32MiB", "--iops=300", "--p99=5s")
    fleet.cli.run("volume", "create", VOLUME, "--size=4MiB")
    for name in ("source", "destination"):
        fleet.add_gateway(name, name=name, vhost_user=f"{VOLUME}={get_path(fleet, name)}")
        wait_for_listener(get_path(fleet, name))
    return fleet


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def guest(fleet: Fleet, stack: ExitStack) -> FrontEnd:
    guest = FrontEnd(stack)
    guest.start_device(get_path(fleet, "source"))
    guest.write_bytes(0, b"a" * BLOCK_BYTES)
    return guest


@pytest.fixture
def holder(fleet: Fleet, guest: FrontEnd) -> FrontEnd:
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    guest.write_bytes(0, b"a" * BLOCK_BYTES)
    assert get_holder(fleet) == "source"
    return guest


def get_path(fleet: Fleet, gateway_name: str) -> Path:
    return fleet.directory / f"{gateway_name}-vhost.sock"


def get_holder(fleet: Fleet) -> str | None:
    return fleet.cli.run_json("volume", "show", VOLUME)["holder"]


def read_first_byte(fleet: Fleet) -> bytes:
    return bytes(fleet.connect_volume(VOLUME).pread(1, 0))


def start_gateway(fleet: Fleet, name: str) -> None:
    fleet.start_processes(name)
    wait_for_listener(get_path(fleet, name))


def wait_for_helper(fleet: Fleet) -> None:
    process = fleet.nodes["source"].process
    assert process
    wait_for_kept_socket(process.pid)


def start_write(guest: FrontEnd, byte: bytes) -> int:
    guest.memory[DATA_ADDRESS : DATA_ADDRESS + BLOCK_BYTES] = byte * BLOCK_BYTES
    return guest.start_request(Request.WRITE, 0, [(DATA_ADDRESS, BLOCK_BYTES)])


def run_write(guest: FrontEnd, byte: bytes) -> int:
    return guest.wait_for_status(start_write(guest, byte))


def expect_nbd_refusal(fleet: Fleet, gateway_name: str) -> None:
    with pytest.raises(nbd.Error) as error:
        fleet.connect_volume(VOLUME, gateway_name).pwrite(b"x" * BLOCK_BYTES, 0)
    assert error.value.errnum == errno.EPERM


@pytest.mark.parametrize("destination_name", ["destination", "source"])
@pytest.mark.parametrize("is_exclusive", [False, True])
def test_source_does_not_replay_its_write(
    fleet: Fleet, guest: FrontEnd, destination_name: str, is_exclusive: bool
) -> None:
    fleet.cli.run("volume", "set", VOLUME, f"--exclusive={is_exclusive}")
    guest.write_bytes(0, b"a" * BLOCK_BYTES)
    fleet.kill_processes("source")
    status_address = start_write(guest, b"b")
    start_gateway(fleet, "source")
    if is_exclusive and destination_name != "source":
        for flags in ([], ["--cancel"]):
            fleet.cli.run("volume", "release", VOLUME, "--gateway=source", *flags)
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, destination_name))
    assert migrated.wait_for_status(status_address) == 0
    assert run_write(migrated, b"c") == 0
    guest.start_device(get_path(fleet, "source"))
    assert guest.wait_for_status(status_address) == STATUS_IO_ERROR
    assert read_first_byte(fleet) == b"c"
    assert run_write(migrated, b"d") == 0


def test_guest_of_the_previous_release_survives_the_upgrade(
    fleet: Fleet, stack: ExitStack, binary: Path, get_release_binary: Callable[[str], Path]
) -> None:
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    fleet.stop_processes("source")
    fleet.nodes["source"].binary = get_release_binary("0.5.0")
    start_gateway(fleet, "source")
    guest = FrontEnd(stack, queue_count=2)
    guest.start_device(get_path(fleet, "source"))
    guest.write_bytes(0, b"a" * BLOCK_BYTES)
    fleet.pause_processes("r0s0", "r1s0")
    status_address = start_write(guest, b"b")
    assert guest.wait_for_status(guest.start_request(Request.FLUSH, 0, [], head=4)) == 0
    fleet.kill_processes("source")
    fleet.resume_processes("r0s0", "r1s0")
    fleet.nodes["source"].binary = binary
    start_gateway(fleet, "source")
    guest.start_device(get_path(fleet, "source"))
    assert guest.wait_for_status(status_address) == 0
    assert read_first_byte(fleet) == b"b"

    # The guest can also migrate to a gateway that is not upgraded yet.
    fleet.stop_processes("destination")
    fleet.nodes["destination"].binary = get_release_binary("0.5.0")
    start_gateway(fleet, "destination")
    guest.start_logging()
    guest.stop_device()
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"c") == 0


@pytest.mark.parametrize("source_state", ["migrated", "paused", "exited"])
def test_guest_migrates_with_its_claim_among_servers_of_the_previous_release(
    binary: Path, stack: ExitStack, get_release_binary: Callable[[str], Path], source_state: str
) -> None:
    fleet = stack.enter_context(run_fleet(get_release_binary("0.5.0")))
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "1MiB")
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    for name in ("source", "destination"):
        fleet.define_gateway(name, name=name, vhost_user=f"{VOLUME}={get_path(fleet, name)}").binary = binary
        start_gateway(fleet, name)
    guest = FrontEnd(stack)
    guest.start_device(get_path(fleet, "source"))
    assert run_write(guest, b"a") == 0
    if source_state == "migrated":  # QEMU starts no logging for a paused guest.
        guest.start_logging()
    guest.stop_device()
    migrated = guest.copy_guest()
    if source_state == "exited":
        guest.socket.close()
    migrated.start_device(get_path(fleet, "destination"))
    status = run_write(migrated, b"b")
    if source_state == "paused":
        assert status == STATUS_IO_ERROR
        pytest.xfail("a known issue in README.md")
    assert status == 0


def test_migrated_guest_waits_for_its_own_volume(fleet: Fleet, guest: FrontEnd) -> None:
    fleet.cli.run("volume", "create", "db/other", "--size=4MiB")
    fleet.add_gateway("other", vhost_user=f"db/other={get_path(fleet, 'other')}")
    wait_for_listener(get_path(fleet, "other"))
    guest.stop_device()
    status_address = start_write(guest, b"b")
    migrated = guest.copy_guest()
    with pytest.raises(ConnectionError):
        migrated.start_device(get_path(fleet, "other"))
        migrated.get_capacity_bytes()
    assert fleet.connect_volume("db/other").pread(1, 0) == b"\0"
    migrated.start_device(get_path(fleet, "destination"))
    assert migrated.wait_for_status(status_address) == 0


def test_reconnection_during_a_migration_marks_all_pages(fleet: Fleet, guest: FrontEnd) -> None:
    guest.start_logging()
    guest.read_bytes(0, BLOCK_BYTES)
    fleet.kill_processes("source")
    start_gateway(fleet, "source")
    guest.start_device(get_path(fleet, "source"))
    assert guest.dirty_log[:] == b"\xff" * (MEMORY_BYTES // 4096 // 8)
    guest.stop_device()
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"b") == 0


def test_guest_that_has_lost_its_dirty_log_is_refused(fleet: Fleet, guest: FrontEnd) -> None:
    guest.start_logging()
    guest.read_bytes(0, BLOCK_BYTES)
    fleet.kill_processes("source")
    migrated = guest.copy_guest()
    for _ in range(2):
        migrated.start_device(get_path(fleet, "destination"))
        assert run_write(migrated, b"b") == STATUS_IO_ERROR
    wait_for_log_text(fleet.get_log_path("destination"), "its memory lacks data")
    migrated.stop_device()
    migrated = migrated.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"b") == STATUS_IO_ERROR
    migrated.reset_device()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"c") == 0


def test_idle_migrated_guest_is_refused_after_a_rollback(fleet: Fleet, guest: FrontEnd) -> None:
    fleet.cli.run("snapshot", "create", f"{VOLUME}@first")
    guest.stop_device()
    guest.socket.close()
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    with mmap.mmap(migrated.get_inflight_file(), 64) as region:
        wait_until(lambda: any(region[56:]), "the record of the rollback's ID")
    migrated.socket.close()
    wait_until(lambda: fleet.cli.run("volume", "rollback", f"{VOLUME}@first"), "the rollback")
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"b") == STATUS_IO_ERROR


@pytest.mark.parametrize(
    "has_reconnected",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="the rollback's ID does not migrate"))],
)
def test_guest_that_has_closed_its_socket_before_a_rollback_is_refused_after_a_migration(
    fleet: Fleet, guest: FrontEnd, has_reconnected: bool
) -> None:
    fleet.cli.run("snapshot", "create", f"{VOLUME}@first")
    guest.socket.close()
    wait_until(lambda: fleet.cli.run("volume", "rollback", f"{VOLUME}@first"), "the rollback")
    if has_reconnected:
        guest.start_device(get_path(fleet, "source"))
        guest.get_capacity_bytes()
        guest.stop_device()
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"b") == STATUS_IO_ERROR


@pytest.mark.parametrize("is_paused", [False, True])
def test_guest_from_before_a_rollback_is_refused_after_a_migration(
    fleet: Fleet, stack: ExitStack, guest: FrontEnd, is_paused: bool
) -> None:
    fleet.cli.run("snapshot", "create", f"{VOLUME}@first")
    if is_paused:
        guest.stop_device()
    fleet.kill_processes("source")
    wait_until(lambda: fleet.cli.run("volume", "rollback", f"{VOLUME}@first"), "the rollback", timeout_s=60)
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"b") == STATUS_IO_ERROR
    migrated.socket.close()
    assert read_first_byte(fleet) == b"a"

    # A later guest migrates although the first gateway is still refused.
    later = FrontEnd(stack)
    later.start_device(get_path(fleet, "destination"))
    assert run_write(later, b"c") == 0
    later.stop_device()
    later.socket.close()
    later = later.copy_guest()
    later.start_device(get_path(fleet, "destination"))
    assert run_write(later, b"d") == 0


def test_guest_from_after_a_rollback_migrates_from_a_gateway_of_the_previous_release(
    fleet: Fleet, stack: ExitStack, get_release_binary: Callable[[str], Path]
) -> None:
    fleet.cli.run("snapshot", "create", f"{VOLUME}@first")
    fleet.add_gateway("dead", name="dead")
    writer = fleet.connect_volume(VOLUME, "dead")
    writer.pwrite(b"a" * BLOCK_BYTES, 0)
    fleet.kill_processes("dead")
    wait_until(lambda: fleet.cli.run("volume", "rollback", f"{VOLUME}@first"), "the rollback", timeout_s=60)
    fleet.stop_processes("source")
    fleet.nodes["source"].binary = get_release_binary("0.5.0")
    start_gateway(fleet, "source")
    guest = FrontEnd(stack)
    guest.start_device(get_path(fleet, "source"))
    assert run_write(guest, b"b") == 0
    guest.stop_device()

    def migrate_and_write() -> int:
        migrated = guest.copy_guest()
        migrated.start_device(get_path(fleet, "destination"))
        with migrated.socket:
            return run_write(migrated, b"c")

    assert migrate_and_write() == STATUS_IO_ERROR
    fleet.cli.run("volume", "release", VOLUME, "--gateway=dead", "--cancel")
    assert migrate_and_write() == 0
    pytest.xfail("a known issue in README.md: the first migration should succeed too")


def test_saved_guest_is_restored_together_with_its_snapshot(fleet: Fleet, guest: FrontEnd) -> None:
    guest.stop_device()
    fleet.cli.run("snapshot", "create", f"{VOLUME}@first")
    guest.socket.close()
    wait_until(lambda: fleet.cli.run("volume", "rollback", f"{VOLUME}@first"), "the rollback")
    restored = guest.copy_guest()
    restored.start_device(get_path(fleet, "destination"))
    assert run_write(restored, b"b") == 0


def test_source_that_never_registered_does_not_replay_its_write(fleet: Fleet, guest: FrontEnd) -> None:
    guest.stop_device()
    guest.reset_device()
    fleet.pause_processes(*fleet.list_server_names())
    guest.start_device()
    fleet.kill_processes("source")
    fleet.resume_processes(*fleet.list_server_names())
    status_address = start_write(guest, b"b")
    migrated = guest.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert migrated.wait_for_status(status_address) == 0
    assert run_write(migrated, b"c") == 0
    start_gateway(fleet, "source")
    guest.start_device(get_path(fleet, "source"))
    assert guest.wait_for_status(status_address) == STATUS_IO_ERROR
    assert read_first_byte(fleet) == b"c"


@pytest.mark.parametrize("is_other_guest", [False, True])
def test_destination_does_not_repeat_a_write_that_the_source_has_run(
    fleet: Fleet, stack: ExitStack, guest: FrontEnd, is_other_guest: bool
) -> None:
    fleet.kill_processes("source")
    status_address = start_write(guest, b"b")
    migrated = guest.copy_guest()
    start_gateway(fleet, "source")
    guest.start_device(get_path(fleet, "source"))
    guest.wait_for_status(status_address)
    if is_other_guest:
        other = FrontEnd(stack)
        other.start_device(get_path(fleet, "destination"))
        assert run_write(other, b"c") == 0
    else:
        fleet.connect_volume(VOLUME).pwrite(b"c" * BLOCK_BYTES, 0)
    migrated.start_device(get_path(fleet, "destination"))
    migrated.wait_for_status(status_address)
    assert read_first_byte(fleet) == b"c"


def test_stopped_guest_passes_its_claim_only_to_its_migration(fleet: Fleet, holder: FrontEnd) -> None:
    holder.start_logging()
    holder.stop_device()
    expect_nbd_refusal(fleet, "destination")
    holder.start_device()
    assert run_write(holder, b"b") == 0
    holder.end_logging()
    holder.stop_device()
    migrated = holder.copy_guest()
    migrated.start_device(get_path(fleet, "destination"))
    assert run_write(migrated, b"c") == 0
    assert get_holder(fleet) == "destination"
    migrated.socket.close()
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")
    holder.start_device()
    assert run_write(holder, b"d") == STATUS_IO_ERROR


def test_paused_holder_keeps_its_claim_from_another_guest_that_has_migrated(
    fleet: Fleet, stack: ExitStack, holder: FrontEnd
) -> None:
    other = FrontEnd(stack)
    other.start_device(get_path(fleet, "destination"))
    other.read_bytes(0, BLOCK_BYTES)
    other.stop_device()
    other = other.copy_guest()
    other.start_device(get_path(fleet, "destination"))
    holder.stop_device()
    assert run_write(other, b"b") == STATUS_IO_ERROR
    holder.start_device()
    assert run_write(holder, b"c") == 0
    holder.socket.close()
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")
    other.stop_device()
    other = other.copy_guest()
    other.start_device(get_path(fleet, "destination"))
    assert run_write(other, b"d") == STATUS_IO_ERROR


def test_running_guest_keeps_its_claim_from_a_copy(fleet: Fleet, holder: FrontEnd) -> None:
    holder.stop_device()
    copy = holder.copy_guest()
    holder.start_device()
    assert run_write(holder, b"b") == 0
    time.sleep(1)
    copy.start_device(get_path(fleet, "destination"))
    assert run_write(copy, b"c") == STATUS_IO_ERROR
    assert run_write(holder, b"d") == 0


def test_clients_of_one_gateway_exclude_each_other(fleet: Fleet, stack: ExitStack, holder: FrontEnd) -> None:
    second = FrontEnd(stack)
    second.start_device(get_path(fleet, "source"))
    assert run_write(second, b"b") == STATUS_IO_ERROR
    expect_nbd_refusal(fleet, "source")
    holder.stop_device()
    holder.reset_device()
    holder.start_device()
    assert run_write(holder, b"c") == 0
    holder.socket.close()
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")
    assert run_write(second, b"d") == STATUS_IO_ERROR
    second.stop_device()
    second.reset_device()
    second.start_device()
    assert run_write(second, b"e") == 0


def test_nbd_clients_of_one_gateway_exclude_each_other(fleet: Fleet) -> None:
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    connections = [fleet.connect_volume(VOLUME, "source") for _ in range(2)]
    for connection in connections:
        connection.pwrite(b"a" * BLOCK_BYTES, 0)
    command = ["qemu-io", "--format=raw", "--cmd=write -P 0x62 0 4096", connections[0].get_uri()]
    assert "Operation not permitted" in subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert read_first_byte(fleet) == b"a"
    for connection in connections:
        connection.pwrite(b"a" * BLOCK_BYTES, 0)
        connection.shutdown()
    subprocess.run(command, check=True)
    assert read_first_byte(fleet) == b"b"
    wait_until(lambda: not get_holder(fleet), "the end of the claim")


def test_nbd_holder_keeps_its_claim_through_a_restart_of_its_gateway(fleet: Fleet) -> None:
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    holder = fleet.connect_volume(VOLUME, "source")
    holder.pwrite(b"a" * BLOCK_BYTES, 0)
    fleet.kill_processes("source")
    start_gateway(fleet, "source")
    holder = fleet.connect_volume(VOLUME, "source")
    subprocess.run(["qemu-io", "--format=raw", "--cmd=write -P 0x62 0 4096", holder.get_uri()], check=False)
    assert read_first_byte(fleet) == b"a"
    holder.pwrite(b"c" * BLOCK_BYTES, 0)
    holder.shutdown()
    wait_until(lambda: not get_holder(fleet), "the end of the claim")


def test_gateways_of_one_name_exclude_each_other(fleet: Fleet) -> None:
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    fleet.add_gateway("twin", name="source")
    first = fleet.connect_volume(VOLUME, "source")
    first.pwrite(b"a" * BLOCK_BYTES, 0)
    fleet.kill_processes("source")
    expect_nbd_refusal(fleet, "twin")
    start_gateway(fleet, "source")
    fleet.connect_volume(VOLUME, "source").pwrite(b"b" * BLOCK_BYTES, 0)


def test_claim_passes_on_after_a_restart_of_the_whole_host(fleet: Fleet, stack: ExitStack, holder: FrontEnd) -> None:
    fleet.kill_processes("source")
    holder.socket.close()
    start_gateway(fleet, "source")
    successor = FrontEnd(stack)
    successor.start_device(get_path(fleet, "source"))
    assert run_write(successor, b"b") == 0


def test_claim_of_a_paused_guest_ends_with_its_connection(fleet: Fleet, holder: FrontEnd) -> None:
    holder.stop_device()
    fleet.kill_processes("source")
    start_gateway(fleet, "source")
    holder.connect(get_path(fleet, "source"))
    holder.get_capacity_bytes()
    holder.socket.close()
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")


def test_claim_of_a_closed_connection_is_void(fleet: Fleet, stack: ExitStack) -> None:
    fleet.cli.run("volume", "set", VOLUME, "--exclusive")
    manager = fleet.cli.get_pool("db")["manager"]
    # The gateway learns the manager's address, so that its next claim is sent at once.
    earlier_writer = fleet.connect_volume(VOLUME, "source")
    earlier_writer.pwrite(b"a" * BLOCK_BYTES, 0)
    earlier_writer.shutdown()
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")
    guest = FrontEnd(stack)
    guest.start_device(get_path(fleet, "source"))
    guest.read_bytes(0, BLOCK_BYTES)
    fleet.pause_processes(manager)
    start_write(guest, b"a")
    time.sleep(0.2)
    guest.socket.close()
    time.sleep(0.2)
    fleet.resume_processes(manager)
    time.sleep(2)
    fleet.connect_volume(VOLUME).pwrite(b"b" * BLOCK_BYTES, 0)


def test_stopped_device_keeps_its_socket_through_restarts(fleet: Fleet, holder: FrontEnd) -> None:
    holder.stop_device()
    wait_for_helper(fleet)
    for _ in range(2):
        fleet.kill_processes("source")
        start_gateway(fleet, "source")
        wait_for_helper(fleet)
    holder.start_device()
    assert run_write(holder, b"b") == 0
    fleet.kill_processes("source")
    assert holder.socket.recv(1) == b""


def test_socket_closes_when_its_device_starts_without_a_gateway(fleet: Fleet, guest: FrontEnd) -> None:
    guest.stop_device()
    guest.reset_device()
    wait_for_helper(fleet)
    fleet.kill_processes("source")
    with pytest.raises(ConnectionError):
        guest.start_device()
    assert guest.get_inflight_file() > 0, "the socket has closed before the memory table"


def test_waiting_writes_delay_no_read(fleet: Fleet, stack: ExitStack) -> None:
    fleet.add_gateway("small", memory_limit="4MiB", vhost_user=f"{VOLUME}={get_path(fleet, 'small')}")
    wait_for_listener(get_path(fleet, "small"))
    guest = FrontEnd(stack)
    guest.start_device(get_path(fleet, "small"))
    guest.write_bytes(0, b"a" * BLOCK_BYTES)
    fleet.kill_processes("r2s0")
    writes = [guest.start_request(Request.WRITE, n << 20, [(2 * DATA_ADDRESS, 1 << 20)], 4 * n) for n in (1, 2, 3)]
    assert guest.read_bytes(0, BLOCK_BYTES) == b"a" * BLOCK_BYTES
    fleet.start_processes("r2s0")
    assert list(map(guest.wait_for_status, writes)) == [0, 0, 0]


def test_connection_without_a_handshake_gets_its_replies(fleet: Fleet, stack: ExitStack) -> None:
    guest = FrontEnd(stack)
    guest.connect(get_path(fleet, "source"), has_handshake=False)
    guest.socket.send(struct.pack("IIIII", Message.SET_VRING_NUM, 1 | 8, 8, 0, 16))
    assert guest.receive_reply()[0] == bytes(8)
    assert guest.call_device(Message.GET_VRING_BASE, struct.pack("II", 0, 0)) == b""


@pytest.mark.parametrize("flags", [[], ["--retain=1h"]])
def test_requests_to_a_deleted_volume_fail_after_a_restart(fleet: Fleet, guest: FrontEnd, flags: list[str]) -> None:
    fleet.cli.run("volume", "delete", VOLUME, "--force", *flags)
    fleet.kill_processes("source")
    start_gateway(fleet, "source")
    guest.start_device(get_path(fleet, "source"))
    assert run_write(guest, b"b") == STATUS_IO_ERROR
    if flags:
        fleet.cli.run("volume", "restore", VOLUME)
        wait_until(lambda: run_write(guest, b"c") == 0, "a write to the restored volume")


def test_device_writes_nothing_behind_the_used_ring(guest: FrontEnd) -> None:
    assert guest.memory[USED_OFFSET + 4 + 16 * 8 :][:2] == bytes(2)


def test_full_call_event_blocks_no_thread(guest: FrontEnd) -> None:
    with os.fdopen(os.eventfd(0)) as call_event:
        guest.send_message(Message.SET_VRING_CALL, bytes(8), [call_event.fileno()])
        guest.call_device(Message.GET_FEATURES)
        os.eventfd_read(call_event.fileno())
        os.eventfd_write(call_event.fileno(), 2**64 - 2)
        os.set_blocking(call_event.fileno(), True)
        for _ in range(100):
            guest.read_bytes(0, BLOCK_BYTES)


def test_oversized_memory_table_is_refused(fleet: Fleet, stack: ExitStack) -> None:
    guest = FrontEnd(stack)
    guest.connect(get_path(fleet, "source"))
    guest.send_message(Message.SET_MEM_TABLE, struct.pack("II4Q", 1, 0, 0, 1 << 45, 0, 0), [guest.create_file(1 << 45)])
    with pytest.raises(ConnectionError):
        guest.call_device(Message.GET_FEATURES)


def test_gateway_refuses_an_invalid_host_name(fleet: Fleet) -> None:
    script = f'hostname {"h" * 64} && exec "$@"'
    fleet.define_gateway("named").command_prefix = [
        "unshare",
        "--user",
        "--map-root-user",
        "--uts",
        "sh",
        "-c",
        script,
        "sh",
    ]
    with pytest.raises(RuntimeError):
        fleet.start_processes("named")
    assert "set --name" in fleet.read_log("named")
