"""Processes that start with closed standard streams, or whose key program or files hang."""

import fcntl
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.blocks import fill_range
from harness.fleet import Fleet
from harness.nbd_clients import start_nbd_handshake
from harness.waiting import wait_until


def test_no_file_takes_the_descriptor_of_a_closed_standard_stream(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=1)
    for name in ("r0s0", "gateway"):
        node = loopback_fleet.nodes[name]
        loopback_fleet.stop_processes(name)
        node.command_prefix = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
        loopback_fleet.spawn_processes(name)
        directory = Path(f"/proc/{node.process_id}/fd")
        wait_until(lambda directory=directory: len(os.listdir(directory)) > 6, f"the start of {name}")
        assert [os.readlink(directory / str(descriptor)) for descriptor in range(3)] == [os.devnull] * 3


@pytest.fixture
def key_program(loopback_fleet: Fleet) -> Path:
    """The program of the fleet's gateways. It records each call that is no listing, and then hangs."""
    path = loopback_fleet.directory / "key-program"
    path.write_text(f'#!/bin/sh\n[ "$1" != list ] || exit 0\necho "$1" >>{path}.calls\nexec sleep 60\n')
    path.chmod(0o755)
    loopback_fleet.gateway_flags |= {"key_command": path, "threads": 1}
    loopback_fleet.start_cluster(rack_count=3)
    loopback_fleet.cli.run("pool", "create", "secret", "--capacity=8MiB", "--iops=100", "--p99=5s", "--encrypt")
    loopback_fleet.cli.run("volume", "create", "secret/disk", "--size=1MiB")
    return path


def start_attachment(fleet: Fleet, stack: ExitStack, gateway_name: str = "gateway") -> subprocess.Popen[str]:
    command = ["qemu-img", "info", fleet.get_uri("secret/disk", gateway_name)]
    client = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
    stack.callback(client.kill)
    return client


def test_concurrent_attachments_share_the_calls_of_the_key_program(loopback_fleet: Fleet, key_program: Path) -> None:
    with ExitStack() as stack:
        clients = [start_attachment(loopback_fleet, stack) for _ in range(20)]
        assert all("no exit within 10 s" in client.communicate(timeout=90)[1] for client in clients)
    assert len(Path(f"{key_program}.calls").read_text().split()) <= 3


def try_take_lease(descriptor: int) -> bool:
    try:
        return fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
    except BlockingIOError:
        return False


def take_lease(path: Path, stack: ExitStack) -> int:
    """Return the descriptor. The lease blocks each open() of the file, and signals its holder."""
    stack.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
    descriptor = stack.enter_context(path.open()).fileno()
    wait_until(lambda: try_take_lease(descriptor), "the lease")
    return descriptor


def test_key_program_that_cannot_be_opened_delays_no_other_volume(loopback_fleet: Fleet, key_program: Path) -> None:
    handle = loopback_fleet.connect_volume(loopback_fleet.create_volume("plain", "1MiB", iops=300))
    with ExitStack() as stack:
        take_lease(key_program, stack)
        start_time = time.monotonic()
        client = start_attachment(loopback_fleet, stack)
        while client.poll() is None:
            fill_range(handle, 1)
        # The kernel breaks the lease only after 45 s.
        assert time.monotonic() < start_time + 40
        assert "no exit within 10 s" in client.communicate()[1]


@pytest.mark.parametrize("file_name", ["secret", "group"])
def test_file_that_cannot_be_opened_delays_no_volume(loopback_fleet: Fleet, file_name: str) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db", "1MiB", iops=300)
    directory = fleet.directory / "own"
    directory.mkdir()
    shutil.copy(fleet.secret_file, directory / "secret")
    (directory / "group").touch()
    # The gateway looks the missing group up in each poll.
    node = fleet.define_gateway(
        "host", secret_file=directory / "secret", nbd_socket_dir=directory, pool_group_prefix="missing-", threads=1
    )
    script = f'mount --bind {directory}/group /etc/group && exec "$@"'
    node.command_prefix = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    fleet.start_processes("host")
    handle = fleet.connect_volume(export_name, "host")
    with ExitStack() as stack:
        descriptor = take_lease(directory / file_name, stack)
        wait_until(lambda: fcntl.fcntl(descriptor, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "a blocked open()")
        start_time = time.monotonic()
        fill_range(handle, 1)
        assert time.monotonic() < start_time + 20


def test_pool_with_hung_key_programs_leaves_threads_to_the_others(loopback_fleet: Fleet, key_program: Path) -> None:
    fleet = loopback_fleet
    names = [f"secret/v{index}" for index in range(256)]
    for name in names:
        fleet.cli.run("volume", "create", name, "--size=4KiB")
    fleet.cli.run("pool", "create", "other", "--capacity=8MiB", "--iops=100", "--p99=5s", "--encrypt")
    fleet.cli.run("volume", "create", "other/disk", "--size=1MiB")
    calls_path = Path(f"{key_program}.calls")
    calls_path.touch()

    def get_call_count() -> int:
        return len(calls_path.read_text().split())

    with ExitStack() as stack:
        for name in names:
            start_nbd_handshake(stack, fleet.get_socket_path(), name)
        wait_until(lambda: get_call_count() >= 128, "the calls of the first pool")
        time.sleep(1)
        assert get_call_count() == 128
        start_nbd_handshake(stack, fleet.get_socket_path(), "other/disk")
        wait_until(lambda: get_call_count() > 128, "the call of the other pool", timeout_s=5)


@pytest.mark.skipif(os.geteuid() != 0, reason="another user requires root")
def test_gateway_at_its_limit_of_tasks_keeps_serving(loopback_fleet: Fleet, key_program: Path) -> None:
    fleet = loopback_fleet
    export_name = fleet.create_volume("plain", "1MiB", iops=300)
    # RLIMIT_NPROC counts all tasks of a user, and does not apply to root.
    user_id = 200_000 + os.getpid()
    as_user = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
    fleet.directory.chmod(0o1777)
    subprocess.run(["install", "-o", str(user_id), "-m", "600", fleet.secret_file, fleet.directory / "own"], check=True)
    subprocess.run(["install", fleet.cli.binary, fleet.directory / "fedpool"], check=True)
    cache_path = fleet.directory / "peers"
    node = fleet.define_gateway(
        "limited", secret_file=fleet.directory / "own", state_dir=fleet.directory / "state", peer_cache=cache_path
    )
    node.binary, node.command_prefix = fleet.directory / "fedpool", as_user
    fleet.start_processes("limited")
    handle = fleet.connect_volume(export_name, "limited")
    wait_until(cache_path.exists, "the peer cache")

    subprocess.run([*as_user, "prlimit", f"--pid={node.process_id}", "--nproc=1:"], check=True)
    address = fleet.add_server("r3s0", "r3").address
    with ExitStack() as stack:
        assert "cannot start a thread" in start_attachment(fleet, stack, "limited").communicate(timeout=90)[1]
    deadline = time.monotonic() + 12  # Covers two polls of the peer cache.
    while time.monotonic() < deadline:
        fill_range(handle, 1)
    subprocess.run([*as_user, "prlimit", f"--pid={node.process_id}", "--nproc=100:"], check=True)
    wait_until(lambda: address in cache_path.read_text(), "the new server in the peer cache")
