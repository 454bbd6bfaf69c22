"""`server run --log-device`."""

import os
import random
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.blocks import SECTOR_BYTES, find_stored_block
from harness.fleet import Fleet, run_fleet
from harness.waiting import wait_until

BLOCK_BYTES = 4096
VOLUME_BYTES = 8 << 20


@pytest.fixture
def fleet(binary: Path) -> Iterator[Fleet]:
    with run_fleet(binary) as fleet:
        fleet.cli.set_write_cost(None)
        fleet.start_cluster(4)
        yield fleet


def add_log_devices(fleet: Fleet) -> dict[str, Path]:
    paths = {}
    for name in fleet.list_server_names():
        fleet.stop_processes(name)
        paths[name] = fleet.add_log_device(name, 2 << 20)
        fleet.start_processes(name)
    return paths


def expect_refusal(fleet: Fleet, name: str, message: str) -> None:
    with pytest.raises(RuntimeError, match=message):
        fleet.start_processes(name)


def has_scrambled_block(path: Path, data: bytes) -> bool:
    contents = path.read_bytes()
    return data not in contents and find_stored_block(contents, data) is not None


def test_added_log_devices_lower_the_cost_and_keep_writes_across_kills(fleet: Fleet) -> None:
    export_name = fleet.create_volume("pool", "8MiB", iops=500)
    expected = bytearray(os.urandom(VOLUME_BYTES))
    handle = fleet.connect_volume(export_name)
    handle.pwrite(expected, 0)
    sold_iops = fleet.cli.run_json("cluster", "status")["sold_iops"]
    assert sold_iops["true"] > 1.5 * sold_iops["nominal"]

    paths = add_log_devices(fleet)
    wait_until(
        lambda: all(server["write_cost"] == pytest.approx(1.15) for server in fleet.cli.list_servers().values()),
        "a write cost of 1.15",
    )
    wait_until(
        lambda: fleet.cli.run_json("cluster", "status")["sold_iops"]["true"] <= 1.15 * sold_iops["nominal"],
        "the lower sold IOPS",
    )
    fleet.wait_for_healthy_pool("pool")
    generator = random.Random(1)
    for _ in range(3):
        for _ in range(300):
            offset, data = generator.randrange(VOLUME_BYTES // BLOCK_BYTES) * BLOCK_BYTES, os.urandom(BLOCK_BYTES)
            handle.pwrite(data, offset)
            expected[offset : offset + BLOCK_BYTES] = data
        fleet.kill_processes(*paths)
        assert sum(has_scrambled_block(path, data) for path in paths.values()) >= 3
        fleet.start_processes(*paths)
        fleet.wait_for_healthy_pool("pool")
        assert handle.pread(VOLUME_BYTES, 0) == expected


def test_server_refuses_every_log_device_but_its_own(fleet: Fleet) -> None:
    (name, path), (other_name, other_path), *_ = add_log_devices(fleet).items()
    old_contents = path.read_bytes()
    fleet.restart_processes(name)
    fleet.stop_processes(name, other_name)
    flags, contents = fleet.nodes[name].flags, path.read_bytes()

    for flag, message in [
        (None, "needs its --log-device"),
        (other_path, "belongs to the disk with server_id"),
        (path.with_name("absent"), "does not exist"),
        (fleet.get_device_path(name), "is the server's data device"),
    ]:
        flags["log_device"] = flag
        expect_refusal(fleet, name, message)
    flags["log_device"] = path
    for wrong_contents, message in [(old_contents, "different starts"), (bytes(len(contents)), "has no label")]:
        path.write_bytes(wrong_contents)
        expect_refusal(fleet, name, message)
    path.write_bytes(contents)
    fleet.start_processes(name)


def test_server_refuses_its_log_device_under_a_new_format(fleet: Fleet) -> None:
    name, path = add_log_devices(fleet).popitem()
    fleet.stop_processes(name)
    contents = path.read_bytes()

    subprocess.run(["/sbin/mkswap", "--quiet", path], check=True, capture_output=True)
    swap_area = path.read_bytes()
    # A partitioning tool that keeps the boot code leaves both copies of the label intact.
    partition_table = contents[:446] + struct.pack("<4xB3xII48xH", 0x83, 2048, 2048, 0xAA55) + contents[SECTOR_BYTES:]
    for foreign_contents, signature in [(swap_area, "swap"), (partition_table, "dos")]:
        path.write_bytes(foreign_contents)
        expect_refusal(fleet, name, f"signature of type {signature}")
        assert path.read_bytes() == foreign_contents
    path.write_bytes(bytes(BLOCK_BYTES) + contents[BLOCK_BYTES:])
    fleet.start_processes(name)
