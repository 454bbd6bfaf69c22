"""No write of a closed TLS connection replaces a later acknowledged write (docs/clients.md).

The simulator checks this too, but without the kernel's TCP, whose buffers deliver requests after the close.
"""

import time

import nbd
import pytest

from harness.blocks import (
    BLOCK_BYTES,
    MIB,
    count_versions,
    fill_range,
    make_blocks,
    poll_requests,
    read_blocks,
    write_blocks,
)
from harness.endpoints import add_tls_gateway, issue_tls_credential
from harness.fleet import Fleet


def list_round_counts(default_count: int, slow_count: int) -> list[object]:
    return [default_count, pytest.param(slow_count, marks=pytest.mark.slow)]


def start_writes(handle: nbd.NBD, version: int, request_bytes: int, end: int) -> None:
    for offset in range(0, end, request_bytes):
        handle.aio_pwrite(make_blocks(version, offset, request_bytes), offset)


@pytest.mark.parametrize("round_count", list_round_counts(1, 4))
def test_client_is_killed_during_a_slow_write(loopback_fleet: Fleet, round_count: int) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=4, capacity="256MiB", iops=300, bandwidth="4MiB/s", emulate_device=True)
    export_name = fleet.create_volume("db", "128MiB", iops=200)
    issue_tls_credential(fleet, "db")
    client = add_tls_gateway(fleet, "first")
    for start in range(0, round_count * 32 * MIB, 32 * MIB):
        handle = client.connect_volume(export_name)
        handle.aio_pwrite(make_blocks(1, start, 32 * MIB), start)
        poll_requests(handle, 2)
        assert handle.aio_in_flight() == 1
        del handle
        successor = fleet.connect_volume(export_name)
        expected = dict.fromkeys(range(start + 4 * MIB, start + 20 * MIB, MIB // 2), 2)
        assert write_blocks(successor, 2, expected) == expected
        # A read would take the shards from the first gateway.
        time.sleep(8)
        assert read_blocks(successor, expected) == expected


@pytest.mark.parametrize("round_count", list_round_counts(5, 30))
def test_client_fails_over_from_a_paused_gateway(loopback_fleet: Fleet, round_count: int) -> None:
    fleet, end = loopback_fleet, 16 * MIB
    fleet.start_cluster(rack_count=4)
    export_name = fleet.create_volume("db", "128MiB", iops=8000)
    issue_tls_credential(fleet, "db")
    first, second = (add_tls_gateway(fleet, name) for name in ("first", "second"))
    for version in range(1, 3 * round_count, 3):
        handle = first.connect_volume(export_name)
        fill_range(handle, version, 0, end)
        fleet.pause_processes("first")
        start_writes(handle, version + 1, MIB // 8, end)
        poll_requests(handle, 1)
        del handle
        handle = second.connect_volume(export_name)
        for later_version in (version + 1, version + 2):
            fill_range(handle, later_version, 0, end)
        fleet.resume_processes("first")
        # A read would take the shards from the first gateway.
        time.sleep(1.5)
        assert count_versions(handle, 0, end) == {version + 2: end // BLOCK_BYTES}


@pytest.mark.parametrize("round_count", list_round_counts(1, 4))
def test_client_fails_over_from_a_partitioned_gateway(fleet: Fleet, round_count: int) -> None:
    end = 16 * MIB
    fleet.start_cluster(rack_count=4, iops=4000, bandwidth="100MiB/s", emulate_device=True)
    export_name = fleet.create_volume("db", "48MiB", iops=1000)
    issue_tls_credential(fleet, "db")
    first, second = (add_tls_gateway(fleet, name) for name in ("first", "second"))
    for version in range(1, 2 * round_count, 2):
        handle = first.connect_volume(export_name)
        for _ in range(4):
            start_writes(handle, version, MIB, end)
        while handle.aio_in_flight() > 48:
            handle.poll(20)
        with fleet.isolate_hosts("first"):
            partition_end_time = time.monotonic() + 10
            poll_requests(handle, 3)
            assert handle.aio_in_flight() > 0
            del handle
            handle = second.connect_volume(export_name)
            fill_range(handle, version + 1, 0, end)
            time.sleep(max(0, partition_end_time - time.monotonic()))
        # TCP delivers the close only after a backoff. A read would take the shards from the first gateway.
        time.sleep(12)
        assert count_versions(handle, 0, end) == {version + 1: end // BLOCK_BYTES}
