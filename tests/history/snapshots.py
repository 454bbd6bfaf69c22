"""Creates, reads and deletes snapshots of recorded volumes, and checks what they return.

A snapshot enters the history of its volume as a read. That read starts no earlier than the latest write that any
volume of the snapshot contains, so a linearizable history also proves that the snapshot has one instant.
"""

import functools
import itertools
import json
import random
import threading
import time
from array import array
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import nbd

from harness.blocks import BLOCK_BYTES, MIB
from harness.cli import Cli, CommandError, JsonObject
from history.checks import read_records, split_at_blocks
from history.host_schedule import run_thread
from history.recorder import decode_sectors, enable_keepalive
from history.schedule import log_progress
from history.workload import SECTORS_PER_BLOCK

MAX_GROUP_COUNT = 4
BLOCKS_PER_MIB = MIB // BLOCK_BYTES


@dataclass(eq=False)
class Snapshot:
    volume_name: str
    name: str
    # The interval in which it was created. After a failed command, it ends when the snapshot is first listed as ready.
    start_time: int
    end_time: int
    export_name: str = ""
    # Set before the first attempt to delete it.
    may_be_deleted: bool = False
    # By the index of a MiB: the values of its sectors, as first read.
    values: dict[int, Sequence[int]] = field(default_factory=dict)

    def get_block(self, block_index: int) -> Sequence[int]:
        """The result is empty if the block was never read."""
        mib_index, index = divmod(block_index, BLOCKS_PER_MIB)
        return self.values.get(mib_index, ())[index * SECTORS_PER_BLOCK : (index + 1) * SECTORS_PER_BLOCK]


@dataclass(frozen=True)
class ChangeList:
    base: Snapshot
    snapshot: Snapshot
    # The blocks that qemu:dirty-bitmap reports as unchanged.
    clean_ranges: Sequence[range]


@functools.lru_cache(maxsize=1 << 15)
def decode_block(block_index: int, data: bytes) -> list[int]:
    return decode_sectors(block_index * SECTORS_PER_BLOCK, data)


def make_snapshot_reads(snapshots: Sequence[Snapshot], records: Sequence[JsonObject]) -> dict[str, list[JsonObject]]:
    """Return the reads to add to the history of each volume. `records` has the histories of all volumes."""
    write_times = {record["values"][0]: record["start_time"] for record in records if record["command"] == "write"}
    start_times: dict[str, int] = {}
    for snapshot in snapshots:
        times = (write_times.get(value, 0) for values in snapshot.values.values() for value in set(values))
        start_times[snapshot.name] = max(start_times.get(snapshot.name, 0), snapshot.start_time, *times)
    reads: dict[str, list[JsonObject]] = {snapshot.volume_name: [] for snapshot in snapshots}
    for snapshot in snapshots:
        read = {"client": f"@{snapshot.name}", "command": "snapshot", "kind": "read", "end_time": snapshot.end_time}
        read["start_time"] = min(start_times[snapshot.name], snapshot.end_time)
        reads[snapshot.volume_name] += [
            read | {"first_sector": mib_index * BLOCKS_PER_MIB * SECTORS_PER_BLOCK, "values": list(values)}
            for mib_index, values in snapshot.values.items()
        ]
    return reads


def find_unlisted_changes(changes: ChangeList, writes: Sequence[JsonObject]) -> list[int]:
    """Return the clean blocks that differ, or that one of the acknowledged `writes` hit between the two snapshots."""
    written_blocks = {
        block_index
        for write in writes
        if changes.base.end_time < write["start_time"] and write["end_time"] < changes.snapshot.start_time
        for block_index, _ in split_at_blocks(write)
    }

    def has_changed(block_index: int) -> bool:
        old, new = changes.base.get_block(block_index), changes.snapshot.get_block(block_index)
        return block_index in written_blocks or bool(old and new and old != new)

    return list(filter(has_changed, itertools.chain(*changes.clean_ranges)))


def list_block_ranges(handle: nbd.NBD, context: str, matches: Callable[[int], bool]) -> list[range]:
    """Return the blocks whose flags in `context` match."""
    ranges, offset = [], 0

    def add_extents(extent_context: str, _offset: int, entries: list[int], _error: Any) -> int:
        nonlocal offset
        for length, flags in zip(entries[::2], entries[1::2], strict=True) if extent_context == context else []:
            if matches(flags):
                ranges.append(range(offset // BLOCK_BYTES, (offset + length) // BLOCK_BYTES))
            offset += length
        return 0

    while handle.can_meta_context(context) and offset < handle.get_size():
        handle.block_status(handle.get_size() - offset, offset, add_extents)
    return ranges


class SnapshotRecorder:
    """A group is the snapshots that one command creates, one of each volume."""

    def __init__(
        self, cli: Cli, pool_name: str, histories: Mapping[str, Path], list_uris: Callable[[str], list[str]]
    ) -> None:
        """`histories` is keyed by volume name. list_uris(export_name) returns one URI per gateway."""
        self._cli = cli
        self._pool_name = pool_name
        self._histories = histories
        self._list_uris = list_uris
        self._snapshots: list[Snapshot] = []
        # By name: the start times of the commands whose snapshots are not known to be ready.
        self._unconfirmed_start_times: dict[str, int] = {}
        self._change_lists: list[ChangeList] = []
        self._failures: list[str] = []
        self._counts: Counter[str] = Counter()
        self._deletion_lock = threading.Lock()

    @contextmanager
    def record_load(self) -> Iterator[None]:
        self._cli.run("pool", "set", self._pool_name, "--snapshot-limit=4GiB")
        with run_thread(self._change_snapshots), run_thread(self._read_snapshots):
            yield

    def probe_snapshots(self, gateway_index: int) -> list[str]:
        """Read every snapshot completely, and return the errors."""
        with self._deletion_lock:
            errors = {snapshot: self._read_snapshot(snapshot, gateway_index) for snapshot in self._list_snapshots()}
        return [f"{snapshot.export_name} is unreadable: {error}" for snapshot, error in errors.items() if error]

    def finish_histories(self) -> list[str]:
        """Add the snapshots to the histories, and return the failures that the check of linearizability cannot find."""
        histories = {name: read_records(path) for name, path in self._histories.items()}
        for name, reads in make_snapshot_reads(self._snapshots, list(itertools.chain(*histories.values()))).items():
            with self._histories[name].open("a") as output:
                output.writelines(f"{json.dumps(read)}\n" for read in reads)
        writes = {
            name: [record for record in records if record["command"] == record["kind"] == "write"]
            for name, records in histories.items()
        }
        for changes in self._change_lists:
            if blocks := find_unlisted_changes(changes, writes[changes.snapshot.volume_name]):
                self._report_failure(changes.snapshot, f"changes since {changes.base.name} lack blocks {blocks[:20]}")
        print("SNAPSHOTS", self._pool_name, json.dumps(self._counts))
        missing_steps = {"create ok", "delete ok", "read ok", "changes ok"} - set(self._counts)
        return self._failures + [f"{self._pool_name} has no '{step}'" for step in missing_steps]

    def _list_snapshots(self) -> list[Snapshot]:
        return [snapshot for snapshot in self._snapshots if not snapshot.may_be_deleted]

    def _report_failure(self, snapshot: Snapshot, message: str) -> None:
        self._failures.append(f"{snapshot.export_name}: {message}")
        log_progress(f"  FAILURE {self._failures[-1]}")

    def _change_snapshots(self, stop_requested: threading.Event) -> None:
        names = (f"snapshot{index}" for index in itertools.count())
        while not stop_requested.wait(random.expovariate(2)):
            with suppress(CommandError):
                rows = self._cli.run_json("snapshot", "list", self._pool_name)
                self._add_ready_snapshots(rows)
                exports = {row["export"] for row in rows}
                for snapshot in (snapshot for snapshot in self._snapshots if snapshot.export_name in exports):
                    if snapshot.may_be_deleted:
                        self._delete_snapshot(snapshot)
                self._create_group(next(names))
                while len(snapshots := self._list_snapshots()) > MAX_GROUP_COUNT * len(self._histories):
                    snapshot = random.choice(snapshots)
                    self._read_snapshot(snapshot)
                    self._delete_snapshot(snapshot)

    def _create_group(self, name: str) -> None:
        self._unconfirmed_start_times[name] = time.monotonic_ns()
        arguments = [f"{self._pool_name}/{volume_name}@{name}" for volume_name in self._histories]
        self._add_ready_snapshots(json.loads(self._run_command("create", *arguments, "--json")))

    def _add_ready_snapshots(self, rows: list[JsonObject]) -> None:
        end_time = time.monotonic_ns()
        rows = [row for row in rows if row["state"] == "ready" and row["snapshot"] in self._unconfirmed_start_times]
        snapshots = [
            Snapshot(row["volume"], name, self._unconfirmed_start_times[name], end_time, row["export"])
            for row in rows
            for name in [row["snapshot"]]
        ]
        self._snapshots += snapshots
        for snapshot in snapshots:
            self._unconfirmed_start_times.pop(snapshot.name, None)
            if sum(other.name == snapshot.name for other in snapshots) != len(self._histories):
                self._report_failure(snapshot, "only a part of its group is ready")

    def _delete_snapshot(self, snapshot: Snapshot) -> None:
        with self._deletion_lock:
            snapshot.may_be_deleted = True
        self._run_command("delete", snapshot.export_name)

    def _run_command(self, command: str, *arguments: str) -> str:
        try:
            output = self._cli.run("snapshot", command, *arguments)
        except CommandError as error:
            self._counts[f"{command} failed"] += 1
            log_progress(f"  {error}")
            raise
        self._counts[f"{command} ok"] += 1
        return output

    def _read_snapshots(self, stop_requested: threading.Event) -> None:
        """These reads overlap deletions, also of the snapshot itself and of the base of its changes."""
        while not stop_requested.wait(0.05):
            if snapshots := self._list_snapshots():
                self._read_snapshot(random.choice(snapshots))

    def _read_snapshot(self, snapshot: Snapshot, gateway_index: int | None = None) -> str:
        """Return the error, if any."""
        uris = self._list_uris(snapshot.export_name)
        bases = {
            f"qemu:dirty-bitmap:{base.name}": base
            for base in self._list_snapshots()
            if base.volume_name == snapshot.volume_name and base.end_time < snapshot.start_time
        }
        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        for context in (nbd.CONTEXT_BASE_ALLOCATION, *bases):
            handle.add_meta_context(context)
        try:
            handle.aio_connect_uri(random.choice(uris) if gateway_index is None else uris[gateway_index])
            enable_keepalive(handle)
            while handle.aio_is_connecting():
                handle.poll(-1)
            self._compare_contents(handle, snapshot)
            for context, base in bases.items():
                if handle.can_meta_context(context):
                    clean_ranges = list_block_ranges(handle, context, lambda flags: not flags)
                    self._change_lists.append(ChangeList(base, snapshot, clean_ranges))
                    self._counts["changes ok"] += 1
            holes = list_block_ranges(handle, nbd.CONTEXT_BASE_ALLOCATION, lambda flags: bool(flags & nbd.STATE_ZERO))
            if blocks := [index for index in itertools.chain(*holes) if any(snapshot.get_block(index))]:
                self._report_failure(snapshot, f"the blocks {blocks[:20]} have data, but the status of zeros")
        except nbd.Error as error:
            self._counts["read failed"] += 1
            return str(error)
        return ""

    def _compare_contents(self, handle: nbd.NBD, snapshot: Snapshot) -> None:
        mib_count = handle.get_size() // MIB
        for mib_index in random.sample(range(mib_count), mib_count):
            data = bytes(handle.pread(MIB, mib_index * MIB))
            values = array("Q")
            for index in range(BLOCKS_PER_MIB):
                block = data[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]
                values.extend(decode_block(mib_index * BLOCKS_PER_MIB + index, block))
            if values != (first_values := snapshot.values.setdefault(mib_index, values)):
                changes = [item for item in enumerate(zip(first_values, values, strict=True)) if len(set(item[1])) > 1]
                self._report_failure(snapshot, f"MiB {mib_index} has changed: (sector, (old, new)) {changes[:8]}")
        self._counts["read ok"] += 1
