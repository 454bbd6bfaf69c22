"""The writes that a client leaves behind NBD_CMD_DISC complete, but replace no later write (docs/clients.md)."""

import os
import socket

import nbd
import pytest

from harness.blocks import BLOCK_BYTES, MIB, make_block, make_blocks, poll_requests, read_blocks, write_blocks
from harness.fleet import Fleet


def shut_down_socket(handle: nbd.NBD, direction: int) -> None:
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.shutdown(direction)


@pytest.mark.parametrize("has_later_write", [False, True])
def test_write_of_a_closed_socket(loopback_fleet: Fleet, has_later_write: bool) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db")
    fleet.add_gateway("second", name="second")
    handle = fleet.connect_volume(export_name)
    assert write_blocks(handle, 1, [0]) == {0: 1}
    fleet.pause_processes("gateway")
    handle.aio_pwrite(make_block(2, 0), 0)
    handle.aio_disconnect()
    shut_down_socket(handle, socket.SHUT_RDWR)
    successor = fleet.connect_volume(export_name, "second")
    assert read_blocks(successor, [0]) == {0: 1}
    if has_later_write:
        assert write_blocks(successor, 3, [0]) == {0: 3}
    fleet.resume_processes("gateway")
    # A later connection of the first gateway waits for the closed one.
    assert read_blocks(fleet.connect_volume(export_name), [0]) == {0: 3 if has_later_write else 2}


@pytest.mark.parametrize("thread_count", [1, 4])
def test_write_of_a_closed_socket_follows_an_earlier_writer(loopback_fleet: Fleet, thread_count: int) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db")
    fleet.add_gateway("second", name="second", threads=thread_count)
    assert write_blocks(fleet.connect_volume(export_name), 1, [0]) == {0: 1}
    handle = fleet.connect_volume(export_name, "second")
    fleet.pause_processes("second")
    for index in range(2):
        handle.aio_pwrite(make_block(2, index * BLOCK_BYTES), index * BLOCK_BYTES)
    handle.aio_disconnect()
    shut_down_socket(handle, socket.SHUT_RDWR)
    fleet.resume_processes("second")
    assert read_blocks(fleet.connect_volume(export_name, "second"), [0, BLOCK_BYTES]) == {0: 2, BLOCK_BYTES: 2}


@pytest.mark.parametrize("event", ["read", "snapshot", "restart", "zeroing"])
def test_write_of_a_closed_socket_yields_only_to_a_change_in_a_later_epoch(loopback_fleet: Fleet, event: str) -> None:
    """The block is unwritten, and the other gateway remains the last writer."""
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db", "1MiB", iops=100)
    fleet.add_gateway("second", name="second")
    earlier = fleet.connect_volume(export_name)
    assert write_blocks(earlier, 1, [0]) == {0: 1}
    handle = fleet.connect_volume(export_name, "second")
    if event == "read":
        assert read_blocks(earlier, [0]) == {0: 1}
    elif event == "snapshot":
        fleet.cli.run("snapshot", "create", "db/disk@first")
    elif event == "restart":
        fleet.restart_processes("r1s0")
        fleet.wait_for_healthy_pool("db")
    fleet.pause_processes("second")
    handle.aio_pwrite(make_block(2, MIB // 2), MIB // 2)
    handle.aio_disconnect()
    shut_down_socket(handle, socket.SHUT_RDWR)
    if event == "zeroing":
        earlier.zero(MIB // 2, MIB // 2)
    fleet.resume_processes("second")
    versions = read_blocks(fleet.connect_volume(export_name, "second"), [MIB // 2])
    assert versions == {MIB // 2: 0 if event == "zeroing" else 2}


def test_client_that_awaits_its_reply_overwrites_another_gateway(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db")
    fleet.add_gateway("second", name="second")
    handle = fleet.connect_volume(export_name)
    assert write_blocks(fleet.connect_volume(export_name, "second"), 1, [0]) == {0: 1}
    fleet.pause_processes("gateway")
    cookie = handle.aio_pwrite(make_block(2, 0), 0)
    handle.aio_disconnect()
    shut_down_socket(handle, socket.SHUT_WR)
    fleet.resume_processes("gateway")
    poll_requests(handle, 30)
    assert handle.aio_command_completed(cookie)


def test_write_waits_for_its_rate_limit_beyond_the_grace_period(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db")
    fleet.cli.run("volume", "set", export_name, "--max-bandwidth=1MiB/s")
    handle = fleet.connect_volume(export_name)
    cookie = handle.aio_pwrite(make_blocks(1, 0, 15 * MIB), 0)
    handle.shutdown()
    assert handle.aio_command_completed(cookie)
