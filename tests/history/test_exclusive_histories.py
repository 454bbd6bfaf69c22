"""Two gateways compete for an exclusive volume, which an operator takes from live holders while nodes fail."""

import bisect
import functools
import itertools
import random
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.cli import CommandError, JsonObject
from harness.fleet import Fleet, run_fleet
from harness.waiting import wait_until
from history.checks import read_records, write_records
from history.host_schedule import GATEWAYS, run_thread
from history.recorder import RecordingClient
from history.schedule import FIRST_SEED, requires_root
from history.snapshots import SnapshotRecorder
from history.test_store_histories import CLIENT_FAULTS, StoreSchedule, StoreTopology
from history.workload import DENSE_SECTORS, Workload

VOLUME_NAME = "sectors"
FAULT_NAMES = [*CLIENT_FAULTS, "isolate_gateway_with_rack", "power_cycle_site", "overlap_reboots"]


@dataclass(frozen=True)
class Release:
    gateway_name: str
    start_time: int
    # From the success of `volume release` until the start of `--cancel`. Empty if the release has failed.
    period: range
    # When `--cancel` has succeeded.
    end_time: int


def get_gateway_name(record: JsonObject) -> str:
    return str(record["client"].partition("/")[0])


def apply_releases(records: Sequence[JsonObject], releases: Sequence[Release]) -> list[JsonObject]:
    """Let each write of a released gateway take effect before the release, or never."""
    result = []
    for record in records:
        periods = (release.period for release in releases if release.gateway_name == get_gateway_name(record))
        period = next((period for period in periods if record["end_time"] in period), None)
        if record["kind"] == "read" or not period:
            result.append(record)
        elif record["start_time"] <= period.start:
            result.append(record | {"end_time": period.start})
        else:
            assert record["kind"] != "write", f"acknowledged after the release at {period.start}: {record}"
    return result


def find_foreign_writes(records: Sequence[JsonObject], releases: Sequence[Release]) -> list[JsonObject]:
    """Return writes that another gateway has made between two writes of one connection, without a release."""
    # A trim or write-zeroes of an unwritten range stores nothing.
    writes = [record for record in records if record["command"] == record["kind"] == "write"]
    writes.sort(key=lambda write: write["start_time"])
    writes_by_client = defaultdict(list)
    for write in writes:
        writes_by_client[write["client"]].append(write)
    foreign_writes = []
    for first, second in itertools.chain(*map(itertools.pairwise, writes_by_client.values())):
        if not any(
            release.gateway_name == get_gateway_name(first)
            and release.start_time < second["end_time"]
            and first["start_time"] < release.end_time
            for release in releases
        ):
            start, stop = (
                bisect.bisect(writes, bound, key=lambda write: write["start_time"])
                for bound in (first["end_time"], second["start_time"])
            )
            foreign_writes += [
                write
                for write in writes[start:stop]
                if write["end_time"] < second["start_time"] and get_gateway_name(write) != get_gateway_name(first)
            ]
    return foreign_writes


class ExclusiveSchedule(StoreSchedule):
    def __init__(self, fleet: Fleet, topology: StoreTopology, seed: int, binary: Path) -> None:
        super().__init__(fleet, topology, seed, binary)
        self.export_name = f"{self.pool_name}/{VOLUME_NAME}"
        self.history = self.get_history_path(self.pool_name, VOLUME_NAME)
        self.snapshots = SnapshotRecorder(fleet.cli, self.pool_name, {VOLUME_NAME: self.history}, self.list_uris)
        self.releases: list[Release] = []
        self.connection_indexes = itertools.count()

    def start_loads(self, loads: ExitStack) -> None:
        self.fleet.cli.run("volume", "set", self.export_name, "--exclusive")
        for name in GATEWAYS:
            self.fleet.nodes[name].flags["name"] = name
        self.fleet.restart_processes(*GATEWAYS)
        for name, uri in zip(GATEWAYS, self.list_uris(self.export_name), strict=True):
            for is_read_only in (False, True):
                loads.enter_context(run_thread(functools.partial(self.run_connections, name, uri, is_read_only)))
        loads.enter_context(run_thread(self.release_volume))
        loads.enter_context(self.snapshots.record_load())

    def run_connections(self, gateway_name: str, uri: str, is_read_only: bool, stop_requested: threading.Event) -> None:
        """Each connection has a client name of its own."""
        workload = Workload(len(DENSE_SECTORS), is_read_only, start_time_s=0)
        with self.history.open("ab", buffering=0) as output:
            while not stop_requested.wait(random.uniform(0, 0.5)):
                client = RecordingClient(uri, f"{gateway_name}/{next(self.connection_indexes)}", output)
                end_time_s = time.monotonic() + random.uniform(0, 6)
                while time.monotonic() < end_time_s and "ENOTCONN" not in client.run_requests(workload.draw_batch()):
                    time.sleep(random.expovariate(200))
                del client

    def release_volume(self, stop_requested: threading.Event) -> None:
        while not stop_requested.wait(random.uniform(0, 6)):
            name, start_time, period = random.choice(GATEWAYS), time.monotonic_ns(), range(0)
            command = ["volume", "release", self.export_name, f"--gateway={name}"]
            with suppress(CommandError):
                self.fleet.cli.run(*command)
                success_time = time.monotonic_ns()
                stop_requested.wait(random.uniform(0, 4))
                period = range(success_time, time.monotonic_ns())
            wait_until(functools.partial(self.fleet.cli.run, *command, "--cancel"), "the end of the release")
            self.releases.append(Release(name, start_time, period, time.monotonic_ns()))

    def isolate_gateway_with_rack(self) -> None:
        (names,) = self.draw_racks(1)
        with self.fleet.isolate_hosts(self.random.choice(GATEWAYS), *names):
            time.sleep(self.random.uniform(4, 12))

    def probe_pools(self, pool_names: list[str], expects_writes: bool = False) -> None:
        """Either gateway may be the holder, so only reads must succeed."""
        super().probe_pools(pool_names)
        for error in self.snapshots.probe_snapshots(random.randrange(len(GATEWAYS))):
            self.report_failure(error)

    def check_histories(self) -> None:
        self.failures += self.snapshots.finish_histories()
        records = read_records(self.history)
        print("RELEASES", len(self.releases), "successful:", sum(bool(release.period) for release in self.releases))
        self.failures += [f"second writer: {write}" for write in find_foreign_writes(records, self.releases)[:5]]
        write_records(self.history, apply_releases(records, self.releases))
        super().check_histories()
        assert {get_gateway_name(record) for record in records if record["kind"] == "write"} == set(GATEWAYS)
        assert any(release.period for release in self.releases)


@requires_root
@pytest.mark.slow
def test_exclusive_history(binary: Path, tmp_path: Path) -> None:
    with run_fleet(binary, has_simulated_hosts=True, log_directory=tmp_path) as fleet:
        topology = StoreTopology(4, 1, [3], FAULT_NAMES, volume_names=(VOLUME_NAME,))
        schedule = ExclusiveSchedule(fleet, topology, FIRST_SEED, binary)
        schedule.start_cluster()
        schedule.run_faults()
