"""One pool takes none of a gateway's shared resources from the others, and gains nothing by new volumes."""

import grp
import os
import re
import socket
import stat
import struct
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import nbd
import pytest

from harness.blocks import MIB, fill_range
from harness.endpoints import HttpClient, add_http_gateway, add_tls_gateway
from harness.fleet import Fleet
from harness.load import make_nbd_uri
from harness.nbd_clients import connect_libnbd, start_nbd_handshake
from harness.waiting import wait_for_listener, wait_until
from vhost_front_end import FrontEnd, Message


def test_busy_token_leaves_http_connections_to_the_others(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.create_volume("busy", "1MiB", iops=100)
    operator = add_http_gateway(fleet, "api")
    tenant = HttpClient(operator.address, fleet.cli.run("secret", "token", "--pool", "busy").strip())
    fleet.pause_processes(*fleet.list_server_names())
    with ExitStack() as stack:
        for index in range(300):
            connection = stack.enter_context(closing(tenant.open_connection()))
            connection.request("PUT", f"/api/v1/pools/busy/volumes/v{index}", '{"size_bytes": 4096}', tenant.headers)
            if index in (112, 299):
                response = connection.getresponse()
                assert (response.status, b"too many requests" in response.read()) == (503, True)
        assert operator.send_request("GET", "unknown")[0] == 404


def start_gateway_of_two_pools(fleet: Fleet, thread_count: int = 2) -> Path:
    """Return the directory with the sockets POOL.sock and POOL.vhost of a gateway that has 1,024 descriptors."""
    fleet.start_cluster(3)
    directory = fleet.directory / "pools"
    node = fleet.define_gateway(
        "host", nbd_socket_dir=directory, state_dir=fleet.directory / "state", threads=thread_count
    )
    node.command_prefix = ["prlimit", "--nofile=1024"]
    fleet.start_processes("host")
    for name in ("busy", "quiet"):
        attach_socket(fleet, fleet.create_volume(name, "1MiB", iops=100), directory / f"{name}.vhost")
        wait_for_listener(directory / f"{name}.sock")
    return directory


def attach_socket(fleet: Fleet, export_name: str, path: Path) -> None:
    fleet.cli.run("volume", "attach", export_name, f"--vhost-user={path}", f"--state-dir={fleet.directory / 'state'}")


def check_pool_is_served(directory: Path, pool_name: str) -> None:
    with connect_libnbd(make_nbd_uri(directory / f"{pool_name}.sock", f"{pool_name}/disk")) as handle:
        fill_range(handle, 1)
    with ExitStack() as stack:
        guest = FrontEnd(stack)
        guest.start_device(directory / f"{pool_name}.vhost")
        guest.write_bytes(0, bytes(4096))


@pytest.mark.parametrize("socket_name", ["pools/busy.sock", "host.sock"])
def test_nbd_connections_of_one_pool_leave_descriptors_to_the_others(loopback_fleet: Fleet, socket_name: str) -> None:
    directory = start_gateway_of_two_pools(loopback_fleet)
    uri = make_nbd_uri(loopback_fleet.directory / socket_name, "busy/disk")
    with ExitStack() as stack:
        handles = [stack.enter_context(connect_libnbd(uri)) for _ in range(384)]
        with pytest.raises(nbd.Error, match="policy"):
            stack.enter_context(connect_libnbd(uri))
        assert "pool 'busy' has its share of this gateway's file descriptors" in loopback_fleet.read_log("host")
        # These stay open after their refusal.
        for _ in range(700):
            start_nbd_handshake(stack, directory / "busy.sock", "busy/disk")
        check_pool_is_served(directory, "quiet")
        fill_range(handles[0], 1)
    assert "Too many open files" not in loopback_fleet.read_log("host")
    check_pool_is_served(directory, "busy")


def test_guests_of_one_pool_leave_descriptors_to_the_others(loopback_fleet: Fleet) -> None:
    directory = start_gateway_of_two_pools(loopback_fleet)
    with ExitStack() as stack:
        guest = FrontEnd(stack)
        guest.connect(directory / "busy.vhost")
        with pytest.raises(ConnectionError):
            for index in range(256):
                guest.send_message(Message.SET_VRING_CALL, struct.pack("Q", index), [guest.error_event])
                guest.call_device(Message.GET_FEATURES)
        assert index == (384 - 10) // 3
    check_pool_is_served(directory, "busy")


def test_guests_of_one_pool_leave_address_space_to_the_others(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.add_gateway("host", state_dir=fleet.directory / "state")
    for name in ("busy", "quiet"):
        fleet.create_volume(name, "1MiB", iops=100)
    for index in range(25):
        attach_socket(fleet, "busy/disk", fleet.directory / f"busy-{index}")
    attach_socket(fleet, "quiet/disk", fleet.directory / "quiet")
    size_bytes = 256 << 30
    with ExitStack() as stack:

        def map_guest_memory(socket_name: str) -> None:
            guest = FrontEnd(stack)
            guest.connect(fleet.directory / socket_name)
            table = struct.pack("II4Q", 1, 0, 0, size_bytes, 0, 0)
            guest.send_message(Message.SET_MEM_TABLE, table, [guest.create_file(size_bytes)])
            guest.call_device(Message.GET_FEATURES)

        for index in range((48 << 40) // size_bytes):
            map_guest_memory(f"busy-{index // 8}")
        with pytest.raises(ConnectionError):
            map_guest_memory("busy-24")
        map_guest_memory("quiet")


def make_lingering_socket(stack: ExitStack) -> socket.socket:
    """Its last close waits for up to a minute, until `stack` ends."""
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    connection = socket.create_connection(listener.getsockname())
    connection.setblocking(False)
    with suppress(BlockingIOError):
        while True:
            connection.send(bytes(MIB))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60))
    return connection


@pytest.mark.parametrize("socket_name", ["pools/busy.sock", "host.sock", "pools/busy.vhost"])
def test_passed_descriptor_does_not_stop_the_thread(loopback_fleet: Fleet, socket_name: str) -> None:
    directory = start_gateway_of_two_pools(loopback_fleet, thread_count=1)
    handle = loopback_fleet.connect_volume("quiet/disk", "host")
    with ExitStack() as stack:
        client = stack.enter_context(socket.socket(socket.AF_UNIX))
        client.connect(str(loopback_fleet.directory / socket_name))
        # The gateway then has the last reference.
        loopback_fleet.pause_processes("host")
        with make_lingering_socket(stack) as lingering:
            try:
                socket.send_fds(client, [bytes(12)], [lingering.fileno()])
            except PermissionError:
                lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))
        loopback_fleet.resume_processes("host")
        time.sleep(1)
        cookie = handle.aio_pread(nbd.Buffer(4096), 0)
        handle.poll(15_000)
        if handle.aio_in_flight() and (socket_name.endswith(".vhost") or get_kernel_version() < (6, 16)):
            pytest.xfail("a known issue in README.md")
        while handle.aio_in_flight():
            assert handle.poll(15_000), "the read is not answered"
        assert handle.aio_command_completed(cookie)
    check_pool_is_served(directory, "busy")


def get_kernel_version() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


def test_handshake_flood_from_many_addresses_displaces_no_client(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(1)
    gateway = add_tls_gateway(fleet, "tls")
    with ExitStack() as stack:

        def start_handshake(source_host: str) -> socket.socket:
            connection = stack.enter_context(
                socket.create_connection((gateway.host, gateway.port), 60, (source_host, 0))
            )
            connection.recv(18)
            return connection

        def send_flood() -> None:
            for index in [*range(300)] * 2:
                start_handshake(f"127.1.{index // 200}.{index % 200 + 1}")

        send_flood()
        client = start_handshake("127.0.0.1")
        send_flood()
        # NBD_OPT_STARTTLS.
        client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))
        assert len(client.recv(20)) == 20


def test_socket_path_in_use_does_not_stop_the_thread(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    directory = fleet.directory / "pools"
    directory.mkdir()
    names = [f"taken-{index}" for index in range(10)]
    for name in names:
        (directory / f"{name}.sock").touch()
        fleet.cli.run("pool", "create", name, "--capacity=1MiB", "--iops=10", "--p99=5s")
    fleet.add_gateway("host", nbd_socket_dir=directory, threads=1)
    # A blocking listen() would take 2 s for each of them.
    wait_until(lambda: fleet.read_log("host").count("has no socket") == len(names), "the warnings", timeout_s=15)
    (directory / "taken-0.sock").unlink()
    wait_for_listener(directory / "taken-0.sock")


def test_groups_can_enter_a_new_socket_directory(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(1)
    directory = loopback_fleet.directory / "pools"
    group_name = grp.getgrgid(os.getegid()).gr_name
    node = loopback_fleet.define_gateway("host", nbd_socket_dir=directory, nbd_socket_group=group_name)
    node.command_prefix = ["sh", "-c", 'umask 077 && exec "$@"', "sh"]
    loopback_fleet.start_processes("host")
    wait_until(lambda: "POOL.sock" in loopback_fleet.read_log("host"), "the directory")
    assert stat.S_IMODE(directory.stat().st_mode) == 0o711


def test_new_volumes_stay_within_the_bandwidth_of_their_pool(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.cli.run("pool", "create", "db", "--capacity=8MiB", "--iops=1000", "--p99=5s", "--max-bandwidth=1MiB/s")
    for length in (64 * 1024, 64 * 1024, 2 * MIB):
        fleet.cli.run("volume", "create", "db/job", "--size=2MiB")
        start_time = time.monotonic()
        fleet.connect_volume("db/job").pwrite(b"x" * length, 0)
        assert time.monotonic() - start_time > 0.7 * length / MIB
        fleet.cli.run("volume", "delete", "db/job", "--force")
