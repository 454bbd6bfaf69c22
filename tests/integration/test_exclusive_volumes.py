"""Exclusive volumes with real clients on two gateways."""

import errno
import signal
import subprocess
from contextlib import ExitStack

import nbd
import pytest

from harness.endpoints import add_tls_gateway, issue_tls_credential
from harness.fleet import Fleet
from harness.logs import wait_for_log_text
from harness.nbd_clients import run_client
from harness.waiting import wait_until
from vhost_front_end import DATA_ADDRESS, FrontEnd, Request

BLOCK_BYTES = 4096
STATUS_IO_ERROR = 1
VOLUME = "db/disk"


@pytest.fixture
def fleet(fleet: Fleet) -> Fleet:
    fleet.start_cluster(rack_count=4, capacity="256MiB")
    fleet.cli.run("pool", "create", "db", "--capacity=32MiB", "--iops=300", "--p99=5s")
    fleet.cli.run("volume", "create", VOLUME, "--size=32MiB", "--exclusive")
    fleet.add_gateway("second", name="second", vhost_user=f"{VOLUME}={fleet.directory}/vhost.sock")
    return fleet


def get_holder(fleet: Fleet) -> str | None:
    return fleet.cli.run_json("volume", "show", VOLUME)["holder"]


def expect_refusal(handle: nbd.NBD) -> None:
    with pytest.raises(nbd.Error) as error:
        handle.pwrite(b"x" * BLOCK_BYTES, 0)
    assert error.value.errnum == errno.EPERM


def test_second_host_reads_and_cannot_write(fleet: Fleet) -> None:
    first, second = fleet.connect_volume(VOLUME), fleet.connect_volume(VOLUME, "second")
    first.pwrite(b"a" * BLOCK_BYTES, 0)
    holder = get_holder(fleet)
    assert f"held by {holder}" in fleet.cli.run("volume", "show", VOLUME)
    fleet.restart_processes("gateway", fleet.cli.get_pool("db")["manager"])
    expect_refusal(second)
    wait_for_log_text(fleet.get_log_path("second"), f"{VOLUME} is held by gateway {holder}")
    command = ["qemu-io", "-f", "raw", "-c", "write 0 4k", fleet.get_uri(VOLUME, "second")]
    assert "Operation not permitted" in subprocess.run(command, capture_output=True, text=True, check=False).stdout
    with ExitStack() as stack:
        guest = FrontEnd(stack)
        guest.start_device(fleet.directory / "vhost.sock")
        assert guest.run_request(Request.WRITE, 0, (DATA_ADDRESS, BLOCK_BYTES)) == STATUS_IO_ERROR
        assert guest.read_bytes(0, BLOCK_BYTES) == b"a" * BLOCK_BYTES

    fleet.cli.run("snapshot", "create", f"{VOLUME}@first")
    first = fleet.connect_volume(VOLUME)
    first.pwrite(b"b" * BLOCK_BYTES, 0)
    assert fleet.connect_volume(f"{VOLUME}@first", "second").pread(1, 0) == b"a"
    assert second.pread(1, 0) == b"b"
    run_client("nbdcopy", fleet.get_uri(VOLUME), "null:")
    fleet.cli.run("snapshot", "delete", f"{VOLUME}@first")
    assert get_holder(fleet) == holder

    first.shutdown()
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")
    second.pwrite(b"c" * BLOCK_BYTES, 0)
    assert get_holder(fleet) == "second"
    fleet.cli.run("volume", "set", VOLUME, "--exclusive=false")
    fleet.connect_volume(VOLUME).pwrite(b"d" * BLOCK_BYTES, 0)
    assert "exclusive" not in fleet.cli.run_json("volume", "show", VOLUME)


def test_release_from_paused_host(fleet: Fleet) -> None:
    # Nothing is attached, so the manager's server takes this snapshot.
    fleet.cli.run("snapshot", "create", f"{VOLUME}@empty")
    old = fleet.connect_volume(VOLUME, "second")
    old.pwrite(b"a" * BLOCK_BYTES, 0)
    fleet.pause_processes("second")
    late_write = old.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * BLOCK_BYTES)), 0)
    assert "held by gateway second" in fleet.cli.run_unchecked("volume", "release", VOLUME, "--gateway=other").stderr
    fleet.cli.run("volume", "release", VOLUME, "--gateway=second")
    run_client("qemu-io", "-f", "raw", "-c", "write -P 98 0 4k", fleet.get_uri(VOLUME))
    fleet.resume_processes("second")
    with pytest.raises(nbd.Error) as error:
        while not old.aio_command_completed(late_write):
            old.poll(-1)
    assert error.value.errnum == errno.EPERM

    fleet.restart_processes("second")
    new = fleet.connect_volume(VOLUME, "second")
    expect_refusal(new)
    assert new.pread(1, 0) == b"b"
    assert fleet.connect_volume(f"{VOLUME}@empty").pread(1, 0) == b"\0"
    assert fleet.cli.run_json("volume", "show", VOLUME)["released_gateways"] == ["second"]
    fleet.cli.run("volume", "release", VOLUME, "--gateway=second", "--cancel")
    new.pwrite(b"c" * BLOCK_BYTES, 0)
    kinds = {event["kind"] for event in fleet.cli.run_json("pool", "events", "db")}
    assert kinds >= {"volume_claimed", "volume_yielded", "volume_released", "volume_release_cancelled"}


def test_tcp_connection_ends_a_claim_only_with_a_disconnect_request(fleet: Fleet) -> None:
    issue_tls_credential(fleet, "db")
    command = [*add_tls_gateway(fleet, "tls").make_qemu_io_command(VOLUME), "-c", "write 0 4k"]
    assert subprocess.run([*command, "-c", "sigraise 9"], check=False).returncode == -signal.SIGKILL
    holder = get_holder(fleet)
    expect_refusal(fleet.connect_volume(VOLUME, "second"))
    assert get_holder(fleet) == holder
    run_client(*command)
    wait_until(lambda: get_holder(fleet) is None, "the end of the claim")
