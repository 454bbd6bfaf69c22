"""Clones, flattens, snapshots, rolls back, retains and deletes small volumes while clients write them.

Each volume has a history. A snapshot is a read in it, a rollback is a write of the snapshot's contents, and the history
of a clone starts with such a write. Sources are deleted whenever the cluster accepts that, so a missing hold makes a
clone unreadable.
"""

import io
import itertools
import json
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from harness.cli import CommandError, JsonObject
from harness.fleet import Fleet
from harness.waiting import wait_until
from history.host_schedule import GATEWAYS, Schedule, run_thread
from history.recorder import VHOST_SCHEME, RecordingClient
from history.schedule import log_progress
from history.workload import SECTORS_PER_MIB, Request, ScatteredWorkload

ROOT_MIB = 2
MAX_VOLUME_COUNT = 5
MAX_SNAPSHOT_COUNT = 3
# A step outlasts a fault and the recovery from it.
STEP_TIMEOUT_S = 240
ABSENCE_PATTERN = "does not exist"
HOLD_PATTERN = "is the source of"


@dataclass(eq=False)
class Snapshot:
    name: str
    values: list[int]


@dataclass(eq=False)
class Volume:
    name: str
    export_name: str
    size_mib: int
    history_path: Path
    # Of a clone for which `volume flatten` is still to be run. Sometimes that is repeated.
    source: "tuple[Volume, Snapshot] | None" = None
    snapshots: list[Snapshot] = field(default_factory=list)
    # False while a command may refuse its clients.
    is_open: bool = False

    @property
    def pool_name(self) -> str:
        return self.name.partition("/")[0]

    @property
    def key_id(self) -> str:
        return self.export_name.rpartition("/")[2]

    def append_record(self, kind: str, command: str, values: list[int], start_time: int, end_time: int) -> None:
        record = {"client": "operator", "command": command, "kind": kind, "first_sector": 0, "values": values}
        self.append_records([record | {"start_time": start_time, "end_time": end_time}])

    def append_records(self, records: list[JsonObject]) -> None:
        with self.history_path.open("ab", buffering=0) as output:
            output.write("".join(f"{json.dumps(record)}\n" for record in records).encode())


def record_requests(uri: str, batches: list[list[Request]]) -> tuple[list[JsonObject], str]:
    """Send `batches` over one connection until one fails. Return the records, and the error if any."""
    output = io.BytesIO()
    client = RecordingClient(uri, uri, output)
    errors = next(filter(None, map(client.run_requests, batches)), None)
    return list(map(json.loads, output.getvalue().splitlines())), f"{errors} {client.last_error}" if errors else ""


def count_rollback_starts(fleet: Fleet, volume_prefix: str = "") -> dict[str, int]:
    """By server name. Only the log shows the start soon enough."""
    text = f"rolling volume {volume_prefix}".encode()
    return {name: fleet.get_log_path(name).read_bytes().count(text) for name in fleet.list_server_names()}


def find_restoration_time(records: list[JsonObject], old_values: list[int], restored_values: list[int]) -> int | None:
    """Return the end of the first read of the whole volume that has seen a part of a rollback."""
    for record in (record for record in records if record["kind"] == "read"):
        sectors = zip(record["values"], old_values, restored_values, strict=False)
        if any(value == restored_value != old_value for value, old_value, restored_value in sectors):
            return int(record["end_time"])
    return None


class VolumeFamily:
    """One thread runs the steps. A command is repeated until its result is known."""

    def __init__(
        self,
        schedule: Schedule,
        prefix: str,
        marker_directory: Path,
        is_encrypted: bool,
        report_copy: Callable[[str], None],
    ) -> None:
        """`marker_directory` has a file for each key that may be destroyed.

        report_copy(pool_name) is called before each command that makes the manager of that pool copy blocks.
        """
        self.volumes: list[Volume] = []
        self.counts: Counter[str] = Counter()
        self.temporary_pool_name = f"{prefix}pool"
        self._schedule = schedule
        self._fleet = schedule.fleet
        self._names = (f"{prefix}n{index}" for index in itertools.count())
        self._marker_directory = marker_directory
        self._report_copy = report_copy
        self._is_encrypted = is_encrypted
        # By deleted volume: whether its deletion was confirmed.
        self._deletions: dict[Volume, bool] = {}
        self._probe_lock = threading.Lock()
        self.step_weights = {
            self.check_contents: 5,
            self.create_snapshot: 4,
            self.delete_snapshot: 3,
            self.delete_volume: 4,
            self.roll_back_volume: 4,
            self.retain_volume: 1,
            self.run_guest: 0.7,
            self.grow_volume: 0.5,
            self.use_temporary_pool: 1,
        } | ({} if is_encrypted else {self.clone_snapshot: 10, self.flatten_volume: 3})

    def run_steps(self, stop_requested: threading.Event) -> None:
        try:
            while not stop_requested.is_set():
                if len(self.volumes) < (3 if self._is_encrypted else 1):
                    self._create_root(self._draw_pool_name())
                (step,) = random.choices(list(self.step_weights), list(self.step_weights.values()))
                step(random.choice(self.volumes))
        except TimeoutError as error:
            self._schedule.report_failure(f"{error}: {error.__cause__}")

    def probe_volumes(self) -> None:
        with self._probe_lock:
            for volume in [volume for volume in self.volumes if volume.is_open]:
                for snapshot in [None, *volume.snapshots]:
                    try:
                        self._read_and_compare(volume, snapshot)
                    except CommandError as error:
                        self._schedule.report_failure(str(error))

    def check_deletions(self) -> None:
        """A recovery may undo a deletion that was not confirmed. The volume must then have its key and its data."""
        export_names = {row["export"] for row in self._fleet.cli.run_json("volume", "list")}
        for volume in (volume for volume in self._deletions if volume.export_name in export_names):
            if self._deletions[volume]:
                self._schedule.report_failure(f"{volume.name} exists after its confirmed deletion")
            (self._marker_directory / volume.key_id).unlink()
            self.counts["undone deletions"] += 1
            self.volumes.append(replace(volume, snapshots=[], is_open=True))

    # Steps.

    def check_contents(self, volume: Volume) -> None:
        self._read_volume(volume, random.choice([None, *volume.snapshots]))

    def create_snapshot(self, volume: Volume) -> None:
        if len(volume.snapshots) >= MAX_SNAPSHOT_COUNT:
            return
        name = f"{volume.name}@{next(self._names)}"
        with self._run_clients(volume):
            start_time = time.monotonic_ns()
            try:
                self._try_command("snapshot", "create", name)
            except CommandError:
                return
            end_time = time.monotonic_ns()
        records = wait_until(lambda: self._read_export(name, volume.size_mib), f"a read of {name}", STEP_TIMEOUT_S)
        volume.append_record("read", "snapshot", records[0]["values"], start_time, end_time)
        volume.snapshots.append(Snapshot(name, records[0]["values"]))

    def delete_snapshot(self, volume: Volume) -> None:
        if volume.snapshots:
            self._delete_snapshot(volume, random.choice(volume.snapshots))

    def clone_snapshot(self, volume: Volume) -> None:
        if not volume.snapshots or len(self.volumes) >= MAX_VOLUME_COUNT:
            return
        snapshot = random.choice(volume.snapshots)
        if clone := self._create_clone(volume, snapshot):
            with self._run_clients(clone), self._run_clients(volume):
                if random.random() < 0.3:
                    self._delete_snapshot(volume, snapshot)
            self._open_volume(clone)

    def flatten_volume(self, volume: Volume) -> None:
        """The earlier snapshots of the clone still need its source."""
        if not volume.source:
            return
        if random.random() < 0.5:
            self.create_snapshot(volume)
        with self._run_clients(volume):
            self._report_copy(volume.pool_name)
            self._run_command("volume", "flatten", volume.name, *["--wait"] * (random.random() < 0.5))
        source, snapshot = volume.source
        if source in self.volumes and snapshot in source.snapshots:
            self._delete_snapshot(source, snapshot)
        volume.source = volume.source if random.random() < 0.3 else None
        for snapshot in volume.snapshots:
            self._read_volume(volume, snapshot)

    def use_temporary_pool(self, _volume: Volume) -> None:
        """Delete a pool as soon as its clone permits that. Each of these pools has the same name."""
        if len(self.volumes) >= MAX_VOLUME_COUNT:
            return
        flags = ["--capacity=4MiB", "--iops=200", "--p99=60s", f"--copies={min(self._schedule.pools.values())}"]
        self._run_command("pool", "create", self.temporary_pool_name, *flags, *["--encrypt"] * self._is_encrypted)
        volume = self._create_root(self.temporary_pool_name)
        self.create_snapshot(volume)
        clone = self._create_clone(volume, volume.snapshots[0]) if volume.snapshots and not self._is_encrypted else None
        self._close_volume(volume)
        (self._marker_directory / volume.key_id).touch()
        with self._run_clients(clone or volume):
            error = self._run_command("pool", "delete", self.temporary_pool_name, "--force", final=ABSENCE_PATTERN)
        self.volumes.remove(volume)
        self._deletions[volume] = not error
        if clone:
            self._open_volume(clone)

    def grow_volume(self, volume: Volume) -> None:
        if volume.size_mib == ROOT_MIB:
            with self._run_clients(volume):
                self._run_command("volume", "resize", volume.name, f"--size={ROOT_MIB + 1}MiB")
            volume.size_mib += 1

    def roll_back_volume(self, volume: Volume) -> None:
        """A client tries to attach meanwhile. Once it has seen a restored block, every block must be restored."""
        if not volume.snapshots:
            return
        snapshot = random.choice(volume.snapshots)
        values = snapshot.values + [0] * (volume.size_mib * SECTORS_PER_MIB - len(snapshot.values))
        self._close_volume(volume)
        old_values = self._read_volume(volume)
        flags = ["--discard-newer"] * (random.random() < 0.3)
        discards_newer = bool(flags)
        refusal_pattern = f"nothing was rolled back|{HOLD_PATTERN}"
        failed_start_times: list[int] = []
        records: list[JsonObject] = []

        def count_starts() -> int:
            return sum(count_rollback_starts(self._fleet, f"{volume.name.partition('/')[2]} ").values())

        start_count = count_starts()

        def attach_client(stop_requested: threading.Event) -> None:
            read = [Request("read", range(len(values)))]
            error = "no attempt"
            if random.random() < 0.3:
                stop_requested.wait(random.expovariate(5))
            else:
                while count_starts() == start_count and not stop_requested.wait(0.02):
                    pass
            while error and not stop_requested.wait(0.005):
                writes = [Request("write", range(first, first + 8)) for first in random.sample(range(0, 4096, 8), 4)]
                new_records, error = record_requests(self._draw_uri(volume.export_name), [read, writes, read])
                records.extend(new_records)

        def try_rollback() -> tuple[int, str]:
            start_time = time.monotonic_ns()
            try:
                # After a failure, only a success shows that no rollback is in progress.
                final = None if failed_start_times else refusal_pattern
                return start_time, self._try_command("volume", "rollback", snapshot.name, *flags, final=final)
            except CommandError as error:
                if not re.search(f"{refusal_pattern}|another rollback", str(error)):
                    failed_start_times.append(start_time)
                if HOLD_PATTERN in str(error):
                    flags.clear()
                raise

        with run_thread(attach_client):
            self._report_copy(volume.pool_name)
            start_time, refusal = wait_until(try_rollback, f"the rollback to {snapshot.name}", STEP_TIMEOUT_S)
            end_time = time.monotonic_ns()
        volume.append_records(records)
        for failed_start_time in failed_start_times:
            volume.append_record("indeterminate_write", "rollback", values, failed_start_time, end_time)
        if not failed_start_times:
            end_time = min(end_time, find_restoration_time(records, old_values, values) or end_time)
        if not refusal:
            volume.append_record("write", "rollback", values, start_time, end_time)
            if discards_newer:
                del volume.snapshots[volume.snapshots.index(snapshot) + 1 :]
        # No client from before the rollback is left.
        details = wait_until(lambda: self._fleet.cli.run_json("volume", "show", volume.name), "a show", STEP_TIMEOUT_S)
        for name in details.get("rollback", {}).get("refused_gateways", []):
            self._run_command("volume", "release", volume.name, f"--gateway={name}", "--cancel")
        self._open_volume(volume)

    def retain_volume(self, volume: Volume) -> None:
        self._close_volume(volume)
        with self._run_clients(volume), volume.history_path.open("ab", buffering=0) as output:
            client = RecordingClient(self._draw_uri(volume.export_name), "retained", output)
            client.run_requests([Request("write", range(1))])
            if not self._run_command("volume", "delete", volume.name, "--retain=1h", "--force", final=HOLD_PATTERN):
                for command in random.sample(["read", "write"], 2):
                    if not client.run_requests([Request(command, range(1))]):
                        self._schedule.report_failure(f"a {command} succeeded while {volume.name} was retained")
                time.sleep(random.expovariate(1))
                self._run_command("volume", "restore", volume.name)
            del client
        self._open_volume(volume)

    def delete_volume(self, volume: Volume) -> None:
        if len(self.volumes) < 3:
            return
        self._close_volume(volume)
        marker_path = self._marker_directory / volume.key_id
        marker_path.touch()
        with self._run_clients(random.choice([other for other in self.volumes if other is not volume])):
            error = self._run_command(
                "volume", "delete", volume.name, "--force", final=f"{HOLD_PATTERN}|{ABSENCE_PATTERN}"
            )
        if HOLD_PATTERN in error:
            marker_path.unlink()
            self._open_volume(volume)
        else:
            self.volumes.remove(volume)
            self._deletions[volume] = not error

    def run_guest(self, volume: Volume) -> None:
        gateway = self._fleet.nodes[GATEWAYS[1]]
        path = self._fleet.directory / f"{next(self._names)}.sock"
        flags = [volume.name, f"--vhost-user={path}", f"--state-dir={gateway.flags['state_dir']}"]
        self._run_command("volume", "attach", *flags)
        workload = ScatteredWorkload(ROOT_MIB * SECTORS_PER_MIB, is_read_only=False, start_time_s=0)
        batches = [workload.draw_batch() for _ in range(60)]
        volume.append_records(record_requests(f"{VHOST_SCHEME}{path}", batches)[0])
        self._run_command("volume", "detach", *flags, final="no volume is attached")

    # Volumes.

    def _draw_pool_name(self) -> str:
        return random.choice(list(self._schedule.pools))

    def _create_clone(self, volume: Volume, snapshot: Snapshot) -> Volume | None:
        pool_name = self._draw_pool_name()
        name = f"{pool_name}/{next(self._names)}"
        size_mib = len(snapshot.values) // SECTORS_PER_MIB + (random.random() < 0.1)
        with self._run_clients(volume):
            if pool_name != volume.pool_name:
                self._report_copy(random.choice([pool_name, volume.pool_name]))
            arguments = ["volume", "clone", snapshot.name, name, f"--size={size_mib}MiB"]
            if self._run_command(*arguments, final="ends a chain of|needs a source in pool"):
                return None
        self.counts["clones across pools"] += pool_name != volume.pool_name
        clone = self._add_volume(name, size_mib)
        clone.source = (volume, snapshot)
        clone.append_record("write", "clone", snapshot.values, 1, 2)
        return clone

    def _delete_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        index = volume.snapshots.index(snapshot)
        with self._probe_lock:
            del volume.snapshots[index]
        with self._run_clients(random.choice(self.volumes)):
            error = self._run_command("snapshot", "delete", snapshot.name, final=f"{HOLD_PATTERN}|{ABSENCE_PATTERN}")
        if HOLD_PATTERN in error:
            volume.snapshots.insert(index, snapshot)

    def _create_root(self, pool_name: str) -> Volume:
        name = f"{pool_name}/{next(self._names)}"
        self._run_command("volume", "create", name, f"--size={ROOT_MIB}MiB")
        volume = self._add_volume(name, ROOT_MIB)
        firsts = random.sample(range(0, ROOT_MIB * SECTORS_PER_MIB, 64), 48)
        writes = [Request("write", range(first, first + random.choice([8, 61, 64]))) for first in firsts]
        # Both gateways try to create the key.
        with self._run_clients(volume):
            volume.append_records(record_requests(self._draw_uri(volume.export_name), [writes])[0])
        self._open_volume(volume)
        return volume

    def _add_volume(self, name: str, size_mib: int) -> Volume:
        row = wait_until(lambda: self._fleet.cli.run_json("volume", "show", name), f"volume {name}", STEP_TIMEOUT_S)
        self.volumes.append(Volume(name, row["export"], size_mib, self._schedule.get_history_path(*name.split("/"))))
        return self.volumes[-1]

    def _open_volume(self, volume: Volume) -> None:
        self._read_volume(volume)
        volume.is_open = True

    def _close_volume(self, volume: Volume) -> None:
        with self._probe_lock:
            volume.is_open = False

    # Clients.

    def _draw_uri(self, export_name: str) -> str:
        return self._fleet.get_uri(export_name, random.choice(GATEWAYS))

    @contextmanager
    def _run_clients(self, volume: Volume) -> Iterator[None]:
        def send_requests(gateway_name: str, stop_requested: threading.Event) -> None:
            with volume.history_path.open("ab", buffering=0) as output:
                client = RecordingClient(self._fleet.get_uri(volume.export_name, gateway_name), gateway_name, output)
                workload = ScatteredWorkload(sector_count, is_read_only=False, start_time_s=0)
                while not stop_requested.wait(0.1 if client.run_requests(workload.draw_batch()) else 0.005):
                    pass

        sector_count = volume.size_mib * SECTORS_PER_MIB
        with ExitStack() as threads:
            for gateway_name in random.choices(GATEWAYS, k=random.randint(1, 2)):
                threads.enter_context(run_thread(partial(send_requests, gateway_name)))
            time.sleep(random.uniform(0, 0.1))
            yield
            time.sleep(random.uniform(0, 0.1))

    def _read_export(self, export_name: str, size_mib: int) -> list[JsonObject]:
        """Return the read of the whole export, and queries of the block status."""
        sectors = range(size_mib * SECTORS_PER_MIB)
        queries = [Request("status", sectors[first:]) for first in random.sample(sectors, 8)]
        records, error = record_requests(self._draw_uri(export_name), [[Request("read", sectors)], queries])
        if error:
            raise CommandError(f"{export_name} is unreadable: {error}")
        return records

    def _read_and_compare(self, volume: Volume, snapshot: Snapshot | None) -> list[int]:
        if snapshot is None:
            records = self._read_export(volume.export_name, volume.size_mib)
            volume.append_records(records)
            return list(records[0]["values"])
        for record in self._read_export(snapshot.name, len(snapshot.values) // SECTORS_PER_MIB):
            sectors = enumerate(record["values"], record["first_sector"])
            if changes := [
                (sector, snapshot.values[sector], new) for sector, new in sectors if snapshot.values[sector] != new
            ]:
                self._schedule.report_failure(f"{snapshot.name} has changed: (sector, old, new) {changes[:8]}")
        self.counts["snapshot reads"] += 1
        return snapshot.values

    def _read_volume(self, volume: Volume, snapshot: Snapshot | None = None) -> list[int]:
        return wait_until(lambda: self._read_and_compare(volume, snapshot), f"a read of {volume.name}", STEP_TIMEOUT_S)

    # Commands.

    def _try_command(self, *arguments: str, final: str | None = None) -> str:
        """Return "" after a confirmed success, or an error that matches `final`. Otherwise raise CommandError."""
        start_time = time.monotonic_ns()
        result = self._fleet.cli.run_unchecked(*arguments)
        is_confirmed = result.returncode == 0 and "warning" not in result.stderr.lower()
        is_final = result.returncode != 0 and final and re.search(final, result.stderr)
        outcome = "ok" if is_confirmed else "refused" if is_final else "failed"
        self.counts[f"{arguments[0]} {arguments[1]} {outcome}"] += 1
        log_progress(
            f"    {' '.join(arguments)}: {outcome} {start_time}..{time.monotonic_ns()} {result.stderr.strip()}"
        )
        if outcome == "failed":
            raise CommandError(f"{arguments} exited {result.returncode}: {result.stderr}")
        return "" if is_confirmed else result.stderr

    def _run_command(self, *arguments: str, final: str | None = None) -> str:
        """Repeat _try_command until it returns."""
        (error,) = wait_until(lambda: [self._try_command(*arguments, final=final)], " ".join(arguments), STEP_TIMEOUT_S)
        return error
