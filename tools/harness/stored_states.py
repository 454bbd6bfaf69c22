"""Stops a cluster in the middle of a protocol step, so that a later release can be tested on its disks.

Each function in STATES takes an empty fleet, kills it in one state, and returns what a later release must find.
"""

import hashlib
import json
import subprocess
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from pathlib import Path

import nbd

from harness.cli import JsonObject
from harness.fleet import Flags, Fleet
from harness.waiting import wait_until

# The archives depend on these values and on make_block.
POOL_NAME = "db"
EXPORT_NAME = "db/disk"
BLOCK_BYTES = 4096
BLOCK_COUNT = 2048
INCOMPRESSIBLE_BLOCK_COUNT = 8
SERVER_CAPACITY = "64MiB"
MANIFEST_NAME = "expected.json"
# A move of the volume to such a server takes over a minute. Without the emulation, a repair exceeds the bandwidth.
SLOW_SERVER_FLAGS: Flags = {"bandwidth": "128KiB/s", "emulate_device": True}


@dataclass
class ExpectedState:
    # By block index: the version of the last acknowledged write. 0 is a block of zeros.
    versions: list[int] = field(default_factory=lambda: [0] * BLOCK_COUNT)
    # Block index and version of each write that has no outcome yet. It may take effect.
    undecided_writes: list[tuple[int, int]] = field(default_factory=list)
    drained_servers: list[str] = field(default_factory=list)
    removed_servers: list[str] = field(default_factory=list)


def make_block(version: int, block_index: int) -> bytes:
    """Most blocks are compressible, which keeps an archive small."""
    if version == 0:
        return bytes(BLOCK_BYTES)
    period = BLOCK_BYTES if block_index < INCOMPRESSIBLE_BLOCK_COUNT else 8
    return hashlib.shake_128(f"{version} {block_index}".encode()).digest(period) * (BLOCK_BYTES // period)


def write_blocks(handle: nbd.NBD, expected: ExpectedState, version: int, indices: range) -> None:
    if version == 0:
        handle.trim(len(indices) * BLOCK_BYTES, indices.start * BLOCK_BYTES)
    else:
        handle.pwrite(b"".join(make_block(version, index) for index in indices), indices.start * BLOCK_BYTES)
    expected.versions[indices.start : indices.stop] = [version] * len(indices)


def verify_volume(handle: nbd.NBD, expected: ExpectedState) -> None:
    """Read every block. That decides each undecided write, so a later call expects the same contents."""
    data = bytes(handle.pread(BLOCK_COUNT * BLOCK_BYTES, 0))
    blocks = [data[offset : offset + BLOCK_BYTES] for offset in range(0, len(data), BLOCK_BYTES)]
    for index, version in expected.undecided_writes:
        if blocks[index] == make_block(version, index):
            expected.versions[index] = version
    expected.undecided_writes = []
    wrong_indices = [
        index for index, block in enumerate(blocks) if block != make_block(expected.versions[index], index)
    ]
    assert not wrong_indices, f"{len(wrong_indices)} blocks differ, from block_index={wrong_indices[0]}"


def _start_filled_pool(fleet: Fleet) -> tuple[nbd.NBD, ExpectedState]:
    """The replicas are on r0s0, r1s0 and r2s0."""
    fleet.start_cluster(rack_count=3, capacity=SERVER_CAPACITY)
    handle = fleet.connect_volume(fleet.create_volume(POOL_NAME, str(BLOCK_COUNT * BLOCK_BYTES), iops=10))
    expected = ExpectedState()
    write_blocks(handle, expected, 1, range(BLOCK_COUNT - 100))
    write_blocks(handle, expected, 0, range(100, 120))
    return handle, expected


def _wait_for_pool(fleet: Fleet, predicate: Callable[[JsonObject], object], description: str) -> None:
    wait_until(lambda: predicate(fleet.cli.get_pool(POOL_NAME)), description, interval_s=0.1)


def _add_standby(fleet: Fleet) -> None:
    fleet.add_server("r3s0", "r3")
    _wait_for_pool(fleet, lambda pool: pool["standbys"] == ["r3s0"] and len(pool["voters"]) == 4, "a standby")


def _wait_for_partial_copy(fleet: Fleet) -> None:
    _wait_for_pool(
        fleet,
        lambda pool: any(0 < move["copied_bytes"] < move["remaining_bytes"] for move in pool["moves"] or []),
        "a move that has copied less than half of its data",
    )


def _kill_fleet(fleet: Fleet) -> None:
    fleet.kill_processes(*fleet.nodes)


def _find_block(fleet: Fleet, server_name: str, version: int, block_index: int) -> bool:
    """The block must be incompressible."""
    return make_block(version, block_index) in fleet.get_device_path(server_name).read_bytes()


def _start_move(fleet: Fleet, handle: nbd.NBD, expected: ExpectedState) -> None:
    fleet.add_server("r0s1", "r0", **SLOW_SERVER_FLAGS)
    fleet.cli.run("server", "drain", "r0s0")
    _wait_for_partial_copy(fleet)
    write_blocks(handle, expected, 2, range(4, 12))


def stop_during_move(fleet: Fleet) -> ExpectedState:
    handle, expected = _start_filled_pool(fleet)
    _start_move(fleet, handle, expected)
    assert fleet.cli.get_pool(POOL_NAME)["moves"], "the move has ended"
    _kill_fleet(fleet)
    expected.drained_servers = ["r0s0"]
    return expected


def stop_after_cancelled_move(fleet: Fleet) -> ExpectedState:
    """The failed destination stays a former member, because a stopped replica prevents the convergence."""
    handle, expected = _start_filled_pool(fleet)
    # These keep a quorum of voters.
    for rack in ("r1", "r2"):
        fleet.add_server(f"{rack}s1", rack)
    _wait_for_pool(fleet, lambda pool: len(pool["voters"]) == 5, "five voters")
    _start_move(fleet, handle, expected)
    fleet.cli.run("server", "maintenance", "r1s0", "--duration=1min", "--force")
    fleet.kill_processes("r1s0", "r0s1")
    fleet.cli.run("server", "drain", "r0s0", "--cancel")
    _wait_for_pool(fleet, lambda pool: (pool["counters"] or {}).get("cancelled_move_count"), "the cancellation")
    _kill_fleet(fleet)
    return expected


def stop_with_undo_logs(fleet: Fleet) -> ExpectedState:
    """All replicas retain what the last acknowledged writes have replaced. Only r0s0 has two further writes."""
    handle, expected = _start_filled_pool(fleet)
    write_blocks(handle, expected, 2, range(4, 12))
    fleet.pause_processes("r1s0", "r2s0")
    expected.undecided_writes = [(0, 3), (5, 3)]
    for index, version in expected.undecided_writes:
        handle.aio_pwrite(make_block(version, index), index * BLOCK_BYTES)
        wait_until(lambda: _find_block(fleet, "r0s0", version, index), "the write on r0s0")  # noqa: B023
    _kill_fleet(fleet)
    return expected


def stop_with_seals(fleet: Fleet) -> ExpectedState:
    """A gateway has read the blocks without r0s0, so the failed writes on r0s0 must never take effect."""
    expected = stop_with_undo_logs(fleet)
    expected.undecided_writes = []
    fleet.start_processes("r1s0", "r2s0", "gateway")
    verify_volume(fleet.connect_volume(EXPORT_NAME), expected)
    _kill_fleet(fleet)
    assert b"replication/seals/" in fleet.get_device_path("r1s0").read_bytes()
    return expected


def stop_with_standby_in_use(fleet: Fleet) -> ExpectedState:
    """The standby has the third copy of the writes that r2s0 has missed."""
    handle, expected = _start_filled_pool(fleet)
    _add_standby(fleet)
    fleet.cli.run("server", "maintenance", "r2s0", "--duration=1min")
    fleet.kill_processes("r2s0")
    write_blocks(handle, expected, 2, range(4, 200))
    write_blocks(handle, expected, 0, range(300, 310))
    _kill_fleet(fleet)
    assert _find_block(fleet, "r3s0", 2, 4) and not _find_block(fleet, "r2s0", 2, 4)
    return expected


def _remove_servers(fleet: Fleet, expected: ExpectedState, *names: str) -> None:
    fleet.kill_processes(*names)
    for name in names:
        wait_until(lambda: fleet.cli.run("server", "remove", name), f"the removal of {name}")  # noqa: B023
    expected.removed_servers = list(names)


def stop_with_removed_server(fleet: Fleet) -> ExpectedState:
    """The disk of the removed server has blocks that were overwritten later."""
    handle, expected = _start_filled_pool(fleet)
    _add_standby(fleet)
    _remove_servers(fleet, expected, "r2s0")
    fleet.wait_for_healthy_pool(POOL_NAME, "r2s0")
    write_blocks(handle, expected, 2, range(4, 200))
    _kill_fleet(fleet)
    return expected


def stop_with_removed_majority(fleet: Fleet) -> ExpectedState:
    """Only r0s0 has all blocks, and its repair has not ended."""
    _, expected = _start_filled_pool(fleet)
    for rack in ("r3", "r4"):
        fleet.add_server(f"{rack}s0", rack, **SLOW_SERVER_FLAGS)
    _wait_for_pool(fleet, lambda pool: len(pool["voters"]) == 5, "five voters")
    _remove_servers(fleet, expected, "r1s0", "r2s0")
    _wait_for_pool(fleet, lambda pool: pool["state"] == "degraded" and pool["moves"], "a repair from the survivor")
    _kill_fleet(fleet)
    return expected


STATES: dict[str, Callable[[Fleet], ExpectedState]] = {
    "move": stop_during_move,
    "cancelled_move": stop_after_cancelled_move,
    "undo_logs": stop_with_undo_logs,
    "seals": stop_with_seals,
    "standby": stop_with_standby_in_use,
    "removed_server": stop_with_removed_server,
    "removed_majority": stop_with_removed_majority,
}


def create_archive(fleet: Fleet, expected: ExpectedState, archive_path: Path) -> None:
    (fleet.directory / MANIFEST_NAME).write_text(json.dumps(asdict(expected)))
    options = ["--create", "--sparse", "--owner=0", "--group=0", "--use-compress-program=xz -9"]
    subprocess.run(["tar", *options, "--file", archive_path, "data", MANIFEST_NAME], cwd=fleet.directory, check=True)


def load_archive(fleet: Fleet, archive_path: Path) -> ExpectedState:
    """Define the archived servers and a gateway in an empty fleet. They get new addresses, as if after a reboot."""
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive_path], cwd=fleet.directory, check=True)
    for path in sorted((fleet.directory / "data").iterdir()):
        fleet.define_server(path.name, rack=path.name.partition("s")[0], capacity=SERVER_CAPACITY)
    fleet.define_gateway("gateway")
    return ExpectedState(**json.loads((fleet.directory / MANIFEST_NAME).read_text()))
