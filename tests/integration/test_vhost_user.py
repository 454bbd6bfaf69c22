"""vhost-user-blk on a running cluster, with block_load and a front end that sends single messages."""

import json
import mmap
import os
import random
import select
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import pytest

from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.nbd_clients import run_client
from harness.waiting import wait_until
from vhost_front_end import (
    DATA_ADDRESS,
    FEATURE_LOG_ALL,
    FEATURES,
    FLAG_INDIRECT,
    FLAG_NEXT,
    FLAG_WRITE,
    MEMORY_BYTES,
    FrontEnd,
    Message,
    Request,
)

VOLUME_BYTES = 16 << 20
STATUS_IO_ERROR, STATUS_UNSUPPORTED = 1, 2
volume_numbers = count()


@pytest.fixture(scope="module")
def cluster(binary: Path) -> Iterator[LocalCluster]:
    with run_local_cluster(binary, 3, 3, "--uncapped", "--capacity=2GiB") as cluster:
        cluster.cli.run("pool", "create", "db", "--capacity=1GiB", "--iops=20000", "--p99=1s", "--copies=3")
        yield cluster


@pytest.fixture
def volume(cluster: LocalCluster) -> str:
    name = f"db/disk-{next(volume_numbers)}"
    cluster.cli.run("volume", "create", name, f"--size={VOLUME_BYTES}B")
    return name


@pytest.fixture
def path(cluster: LocalCluster, volume: str) -> Path:
    path = cluster.directory / f"{Path(volume).name}.sock"
    cluster.cli.run("volume", "attach", volume, "--vhost-user", path)
    return path


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def guest(stack: ExitStack, path: Path) -> FrontEnd:
    guest = FrontEnd(stack, queue_count=2)
    guest.start_device(path)
    return guest


def restart_gateway(cluster: LocalCluster, signal_number: int = signal.SIGKILL) -> None:
    cluster.kill_processes("gateway", signal_number=signal_number)
    cluster.start_processes()


def pause_majority(cluster: LocalCluster, stack: ExitStack) -> None:
    for name in cluster.server_names[:2]:
        cluster.send_signal(name, signal.SIGSTOP)
        stack.callback(cluster.send_signal, name, signal.SIGCONT)


def start_block_load(binary: Path, flags: str, *paths: Path) -> subprocess.Popen[bytes]:
    command = [binary.with_name("block_load"), "--verify", *flags.split()]
    return subprocess.Popen([*command, *(f"vhost-user:{path}" for path in paths)], stdout=subprocess.PIPE)


def check_block_load(process: subprocess.Popen[bytes]) -> None:
    output, _ = process.communicate(timeout=120)
    assert process.returncode == 0
    assert json.loads(output)["verified_bytes"] >= VOLUME_BYTES


def check_new_guest(stack: ExitStack, path: Path) -> None:
    guest = FrontEnd(stack)
    guest.start_device(path)
    assert guest.read_bytes(0, 4096) == bytes(4096)


@pytest.mark.parametrize(
    "flags",
    [
        "--operation=read --request-bytes=5242880 --queue-depth=2",
        "--operation=write --request-bytes=5242880 --alignment-bytes=512 --queue-depth=2",
        "--operation=write --alignment-bytes=512 --queue-depth=32",
        "--operation=trim --single-pass --queue-depth=32",
        "--operation=zero --request-bytes=1536",
    ],
)
def test_verified_load(binary: Path, path: Path, flags: str) -> None:
    check_block_load(start_block_load(binary, f"--duration=0.3 {flags}", path))


def test_verified_load_survives_gateway_restarts(binary: Path, cluster: LocalCluster, path: Path) -> None:
    with start_block_load(binary, "--operation=write --queue-depth=64 --duration=8", path) as process:
        for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL, signal.SIGKILL):
            time.sleep(0.5)
            restart_gateway(cluster, signal_number)
        check_block_load(process)


def test_request_types(cluster: LocalCluster, volume: str, guest: FrontEnd) -> None:
    assert guest.get_capacity_bytes() == VOLUME_BYTES
    data = random.randbytes(8192)
    guest.write_bytes(512, data, queue_index=1)
    assert guest.run_request(Request.FLUSH, 0) == 0
    assert guest.run_request(Request.READ, 512, (DATA_ADDRESS + 9000, 100), (DATA_ADDRESS + 20000, 8092)) == 0
    assert guest.memory[DATA_ADDRESS + 9000 :][:100] + guest.memory[DATA_ADDRESS + 20000 :][:8092] == data
    assert run_client("qemu-io", "-f", "raw", "-c", "write -P 7 1M 4k", make_nbd_uri(cluster.nbd_socket, volume))
    assert guest.read_bytes(1 << 20, 4096) == b"\7" * 4096
    assert guest.run_request(Request.GET_ID, 0, (DATA_ADDRESS, 20)) == 0
    details = cluster.cli.run_json("volume", "show", volume)
    assert f"{volume}/{guest.memory[DATA_ADDRESS:][:20].rstrip(bytes(1)).decode()}" == details["export"]
    assert cluster.cli.run_unchecked("volume", "delete", volume).returncode == 1


def test_invalid_requests_fail_alone(guest: FrontEnd) -> None:
    assert guest.run_request(Request.WRITE, VOLUME_BYTES - 512, (DATA_ADDRESS, 1024)) == STATUS_IO_ERROR
    assert guest.run_request(Request.READ, (1 << 73) - 512, (DATA_ADDRESS, 512)) == STATUS_IO_ERROR
    assert guest.run_request(Request.WRITE, 0, (DATA_ADDRESS, 100)) == STATUS_IO_ERROR
    for request_type in (Request.READ, Request.WRITE):
        assert guest.run_request(request_type, 0, (MEMORY_BYTES - 512, 1024)) == STATUS_IO_ERROR
    assert guest.run_request(Request.DISCARD, 0, (DATA_ADDRESS, 32)) == STATUS_UNSUPPORTED
    assert guest.run_request(99, 0) == STATUS_UNSUPPORTED
    assert guest.read_bytes(0, 4096) == bytes(4096)


@pytest.mark.parametrize(
    "chain",
    [
        [(DATA_ADDRESS, 16, FLAG_NEXT, 0)],
        [(DATA_ADDRESS, 16, FLAG_NEXT, 999)],
        [(DATA_ADDRESS, 16, 0, 0)],
        [(0, 16, FLAG_INDIRECT, 0)],
        [(MEMORY_BYTES, 16, FLAG_INDIRECT, 0)],
        [(DATA_ADDRESS, 16, FLAG_NEXT, 1), (MEMORY_BYTES, 1, FLAG_WRITE, 0)],
    ],
)
def test_malformed_chain_stops_only_its_queue(guest: FrontEnd, chain: list[tuple[int, int, int, int]]) -> None:
    guest.add_chain(chain)
    assert select.select([guest.error_event], [], [], 60)[0]
    assert guest.read_bytes(0, 4096, queue_index=1) == bytes(4096)
    assert guest.call_device(Message.GET_VRING_BASE, struct.pack("II", 0, 0))


def test_invalid_messages_close_only_their_connection(stack: ExitStack, path: Path) -> None:
    guest = FrontEnd(stack)
    for message_type, payload, descriptors in [
        (999, b"", []),
        (Message.SET_FEATURES, bytes(300), []),
        (Message.SET_FEATURES, b"", []),
        (Message.SET_VRING_NUM, struct.pack("II", 0, 3), []),
        (Message.SET_VRING_NUM, struct.pack("II", 256, 16), []),
        (Message.SET_VRING_KICK, bytes(8), [guest.memory_file]),
        (Message.SET_MEM_TABLE, struct.pack("II4Q", 1, 0, 0, 2 * MEMORY_BYTES, 0, 0), [guest.memory_file]),
        (Message.SET_MEM_TABLE, struct.pack("II", 9, 0), [guest.memory_file] * 9),
        (Message.GET_CONFIG, struct.pack("III", 0xFFFF_FFFF, 8, 0), []),
    ]:
        guest.connect(path)
        with pytest.raises(ConnectionError):
            guest.call_device(message_type, payload, descriptors)
    check_new_guest(stack, path)


@pytest.mark.parametrize("size_bytes", [0, DATA_ADDRESS + 4096])
def test_truncated_memory_closes_only_its_connection(
    stack: ExitStack, path: Path, guest: FrontEnd, size_bytes: int
) -> None:
    guest.memory[DATA_ADDRESS : DATA_ADDRESS + 8192] = b"x" * 8192
    guest.call_device(Message.GET_VRING_BASE, struct.pack("II", 0, 0))
    guest.start_request(Request.WRITE, 0, [(DATA_ADDRESS, 8192)])
    os.ftruncate(guest.memory_file, size_bytes)
    with pytest.raises(ConnectionError):
        guest.call_device(Message.SET_VRING_KICK, bytes(8), guest.kick_events[:1])
    check_new_guest(stack, path)


def test_ring_stops_after_its_requests_and_logs_their_pages(cluster: LocalCluster, guest: FrontEnd) -> None:
    guest.write_bytes(0, b"x" * 4096)
    log_bytes = MEMORY_BYTES // 4096 // 8
    log_file = guest.create_file(log_bytes)
    guest.call_device(Message.SET_LOG_BASE, struct.pack("QQ", log_bytes, 0), [log_file])
    guest.send_message(Message.SET_FEATURES, struct.pack("Q", FEATURES | FEATURE_LOG_ALL))
    guest.call_device(Message.GET_FEATURES)
    with ExitStack() as outage:
        pause_majority(cluster, outage)
        status_address = guest.start_request(Request.READ, 0, [(DATA_ADDRESS + 8193, 4096)])
        time.sleep(0.5)
        guest.send_message(Message.GET_VRING_BASE, struct.pack("II", 0, 0))
        assert not select.select([guest.socket], [], [], 1)[0]
    assert guest.receive_reply()[0] == struct.pack("II", 0, 2)
    assert guest.memory[status_address] == 0
    with mmap.mmap(log_file, log_bytes) as log:
        pages = {page for page in range(log_bytes * 8) if log[page // 8] >> page % 8 & 1}
    assert pages == {1, status_address // 4096, DATA_ADDRESS // 4096 + 2, DATA_ADDRESS // 4096 + 3}


def test_restart_resubmits_only_the_unfinished_request(cluster: LocalCluster, path: Path, guest: FrontEnd) -> None:
    guest.read_bytes(0, 4096)
    guest.memory[DATA_ADDRESS : DATA_ADDRESS + 4096] = b"x" * 4096
    with ExitStack() as outage:
        pause_majority(cluster, outage)
        write_status = guest.start_request(Request.WRITE, 0, [(DATA_ADDRESS, 4096)])
        flush_status = guest.start_request(Request.FLUSH, 0, [], head=4)
        assert guest.wait_for_status(flush_status) == 0
        cluster.kill_processes("gateway")
    guest.memory[flush_status] = 0xFF
    cluster.start_processes()
    guest.start_device(path)
    assert guest.wait_for_status(write_status) == 0
    assert guest.read_bytes(0, 4096) == b"x" * 4096
    assert guest.memory[flush_status] == 0xFF


def test_resize_is_announced(cluster: LocalCluster, stack: ExitStack, volume: str, guest: FrontEnd) -> None:
    assert guest.get_capacity_bytes() == VOLUME_BYTES
    channel, peer = map(stack.enter_context, socket.socketpair())
    guest.send_message(Message.SET_BACKEND_REQ_FD, b"", [peer.fileno()])
    cluster.cli.run("volume", "resize", volume, f"--size={2 * VOLUME_BYTES}B")
    channel.settimeout(60)
    assert channel.recv(12) == struct.pack("III", 2, 1, 0)
    assert guest.get_capacity_bytes() == 2 * VOLUME_BYTES
    guest.write_bytes(VOLUME_BYTES, b"x" * 4096)


def test_attachment_stays_pinned(
    cluster: LocalCluster, stack: ExitStack, volume: str, path: Path, guest: FrontEnd
) -> None:
    guest.write_bytes(0, b"x" * 4096)
    cluster.cli.run("volume", "delete", volume, "--force")
    wait_until(lambda: guest.run_request(Request.READ, 0, (DATA_ADDRESS, 4096)) == STATUS_IO_ERROR, "an I/O error")
    cluster.cli.run("volume", "create", volume, f"--size={VOLUME_BYTES}B")
    restart_gateway(cluster)
    new_guest = FrontEnd(stack)
    with pytest.raises(ConnectionError):
        new_guest.connect(path)
        new_guest.get_capacity_bytes()

    # Only a guest that starts later may use the new volume.
    cluster.cli.run("volume", "attach", volume, "--vhost-user", path)
    guest.start_request(Request.WRITE, 0, [(DATA_ADDRESS, 4096)])
    with pytest.raises(ConnectionError):
        guest.start_device(path)
        guest.get_capacity_bytes()
    check_new_guest(stack, path)


def test_detach(cluster: LocalCluster, volume: str, path: Path, guest: FrontEnd) -> None:
    cluster.cli.run("volume", "attach", volume, "--vhost-user", path)
    guest.write_bytes(0, b"x" * 4096)
    assert f"serves {volume}/" in cluster.cli.run_unchecked("volume", "detach", "db/other", "--vhost-user", path).stderr
    cluster.cli.run("volume", "detach", volume, "--vhost-user", path)
    assert not path.exists()
    assert guest.socket.recv(1) == b""
    wait_until(lambda: cluster.cli.run_unchecked("volume", "delete", volume).returncode == 0, "the detachment")
    restart_gateway(cluster, signal.SIGTERM)
    assert not path.exists()
    assert cluster.cli.run_unchecked("volume", "detach", volume, "--vhost-user", path).returncode == 1


def test_sockets_of_flags(binary: Path, cluster: LocalCluster, stack: ExitStack, volume: str, tmp_path: Path) -> None:
    cluster.cli.run("volume", "create", "db/second", f"--size={VOLUME_BYTES}B")
    export_name = cluster.cli.run_json("volume", "show", "db/second")["export"]
    paths = [cluster.directory / "first.sock", cluster.directory / "second.sock"]
    flags = [f"--vhost-user={volume}={paths[0]}", f"--vhost-user={export_name}={paths[1]}", "--threads=2"]
    gateway = cluster.cli.start_process(
        tmp_path / "gateway.log", "gateway", "run", *flags, "--memory-limit=256KiB", f"--state-dir={tmp_path}"
    )
    stack.callback(stack.enter_context(gateway).kill)
    check_block_load(
        start_block_load(binary, "--operation=write --request-bytes=1048576 --queue-depth=4 --duration=0.3", *paths)
    )
    gateway.terminate()
    assert gateway.wait(60) == 0
    assert not any(path.exists() for path in paths)
    assert cluster.cli.run_unchecked("gateway", "run", "--vhost-user=db/disk").returncode == 2
