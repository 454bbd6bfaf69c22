"""The four guarantees, as NBD clients on three gateways see them while real processes fail.

By default, the topologies divide the faults. FEDPOOL_SEED_COUNT=N applies each fault to each topology with N seeds,
and adds N runs on full and busy disks.
"""

import dataclasses
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import pytest

from harness.load import make_nbd_uri
from harness.waiting import wait_until
from history import recorder
from history.checks import count_outcomes, read_records, run_checker
from history.cluster import HistoryDeployment, make_scenario, run_deployment
from history.faults import Impact
from history.recorder import RecordingClient
from history.schedule import FIRST_SEED, apply_faults, requires_root, shuffle_fault_names
from history.snapshots import SnapshotRecorder
from history.workload import COMMAND_WEIGHTS, DENSE_MIB, DENSE_SECTORS, Request

SPARSE_MIB_PER_FAULT = 3
# Below the stripe size, so that the probes reach every shard.
PROBE_STRIDE_SECTORS = 120
REFUSAL_DURATION_S = 2
# The rack count, and the copy count of each pool.
TOPOLOGIES = [(6, (2, 3, 5)), (3, (2, 3)), (7, (3, 5))]
# The rack count, and the copy count of the only pool.
SNAPSHOT_TOPOLOGIES = [(4, 3), (3, 2), (3, 3), (6, 4)]
SNAPSHOT_PART_COUNT = 4
SEED_COUNT = int(os.environ.get("FEDPOOL_SEED_COUNT", "0"))
FULL_POOL_MIB = 96
FULL_DISK_FAULTS = ["kill_all_processes", "kill_manager", "fail_rack", "roll_back_disk", "overlap_faults"]


def list_runs() -> Iterator[object]:
    for seed in range(FIRST_SEED, FIRST_SEED + max(1, SEED_COUNT)):
        names = shuffle_fault_names(seed)
        for index, (rack_count, copy_counts) in enumerate(TOPOLOGIES):
            selected_names = names if SEED_COUNT else names[index :: len(TOPOLOGIES)]
            # This fault destroys two racks only if every pool has at least three copies.
            if min(copy_counts) > 2 and "destroy_all_but_one_copy" not in selected_names:
                selected_names.append("destroy_all_but_one_copy")
            yield pytest.param(seed, rack_count, copy_counts, selected_names, id=f"seed{seed}-racks{rack_count}")


class RecordedVolume:
    def __init__(self, deployment: HistoryDeployment, pool_name: str, has_snapshots: bool) -> None:
        self._deployment = deployment
        self._pool_name = pool_name
        self._copy_count = deployment.scenario.pools[pool_name].copies
        self._history = deployment.directory / f"{pool_name}.jsonl"
        # The periods with fewer racks than copies.
        self._rack_shortages: list[range] = []
        self._snapshots = None
        if has_snapshots:
            self._snapshots = SnapshotRecorder(deployment.cli, pool_name, {"disk": self._history}, self._list_uris)

    @contextmanager
    def record_load(self) -> Iterator[None]:
        uris = self._list_uris(f"{self._pool_name}/disk")
        command = [sys.executable, "-m", recorder.__name__, str(self._history), *uris]
        with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}) as process:
            try:
                wait_until(lambda: self._count_clients() == len(uris) * len(recorder.ROLES), "every client's request")
                with self._snapshots.record_load() if self._snapshots else nullcontext():
                    yield
                process.terminate()
                assert process.wait(timeout=120) == 0
            finally:
                process.kill()
        with self._history.open("ab", buffering=0) as output:
            assert not RecordingClient(uris[0], "scan", output).read_volume()

    def check_impact(self, impact: Impact) -> None:
        failed_racks = {server.rack_index for server in [*impact.servers, *impact.impaired_servers]}
        usable_racks = {
            server.rack_index for server in self._deployment.servers.values() if server not in impact.servers
        }
        has_enough_racks = len(usable_racks) >= self._copy_count
        start_time = time.monotonic_ns()
        voter_count = self._copy_count + (impact.is_exact and self._copy_count % 2 == 0)
        is_readable = 2 * len(failed_racks) < voter_count
        if is_readable:
            unusable_servers = [*impact.servers, *impact.impaired_servers]
            racks = {
                server.rack_index for server in self._deployment.servers.values() if server not in unusable_servers
            }
            copy_count = impact.raised_copy_counts.get(self._pool_name, self._copy_count)
            self._probe_gateways(impact, expects_writes=len(racks) >= copy_count and impact.is_exact)
        if usable_racks and not has_enough_racks:
            states = {"degraded"} if is_readable else {"degraded", "unavailable"}
            self._wait_for_state(impact, states if 2 * len(usable_racks) > voter_count else {"unavailable"})
            time.sleep(REFUSAL_DURATION_S)
            self._rack_shortages.append(range(start_time, time.monotonic_ns()))

    def check_history(self) -> None:
        snapshot_failures = self._snapshots.finish_histories() if self._snapshots else []
        records = read_records(self._history)
        outcomes = count_outcomes(records)
        print(self._pool_name, dict(sorted(outcomes.items())), f"rack_shortage_count={len(self._rack_shortages)}")
        result = run_checker(self._deployment.cli.binary, self._history)
        assert result.returncode == 0, f"{self._history}: {result.stdout}"
        for write in (record for record in records if record["kind"] == "write"):
            assert not any(
                write["start_time"] in period and write["end_time"] in period for period in self._rack_shortages
            ), f"{self._pool_name} acknowledged a write with fewer racks than copies: {write}"
        assert all(outcomes[f"{command} ok"] > 0 for command in COMMAND_WEIGHTS)
        assert not snapshot_failures, snapshot_failures[:20]

    def _list_uris(self, export_name: str) -> list[str]:
        return [make_nbd_uri(gateway.socket_path, export_name) for gateway in self._deployment.gateways]

    def _count_clients(self) -> int:
        text = self._history.read_text() if self._history.exists() else ""
        return sum(f"{gateway.name}/{role}" in text for gateway in self._deployment.gateways for role in recorder.ROLES)

    def _probe_gateways(self, impact: Impact, expects_writes: bool) -> None:
        with self._history.open("ab", buffering=0) as output:
            for gateway in (gateway for gateway in self._deployment.gateways if gateway not in impact.gateways):
                client = RecordingClient(gateway.make_uri(self._pool_name), f"{gateway.name}/probe", output)
                sectors = DENSE_SECTORS[::PROBE_STRIDE_SECTORS] if expects_writes else []
                writes = [Request("write", range(sector, sector + 1)) for sector in sectors]
                errors = client.read_volume(len(DENSE_SECTORS)) | client.complete_requests(writes)
                assert not errors, f"{self._pool_name} is unavailable on {gateway.name}: {errors}"
                if self._snapshots:
                    snapshot_errors = self._snapshots.probe_snapshots(self._deployment.gateways.index(gateway))
                    assert not snapshot_errors, f"on {gateway.name}: {snapshot_errors}"

    def _wait_for_state(self, impact: Impact, states: set[str]) -> None:
        servers = [server for server in self._deployment.servers.values() if server not in impact.servers]
        join = ",".join(f"{server.host}:{server.port}" for server in servers)

        def has_expected_state() -> bool:
            pools = self._deployment.cli.run_json("pool", "list", f"--join={join}")
            return any(pool["name"] == self._pool_name and pool["state"] in states for pool in pools)

        wait_until(has_expected_state, f"{self._pool_name} to be {' or '.join(states)}", timeout_s=60)


def check_histories(deployment: HistoryDeployment, fault_names: list[str], has_snapshots: bool = False) -> None:
    print(f"logs and histories: {deployment.directory}")
    with ThreadPoolExecutor() as executor, ExitStack() as loads:
        volumes = [RecordedVolume(deployment, name, has_snapshots) for name in deployment.scenario.pools]
        for volume in volumes:
            # Safety is checked even after a failed check of availability.
            loads.callback(volume.check_history)
        for volume in volumes:
            loads.enter_context(volume.record_load())

        def check_impact(impact: Impact) -> None:
            list(executor.map(RecordedVolume.check_impact, volumes, [impact] * len(volumes)))

        apply_faults(deployment, fault_names, check_impact)


def fill_pool(deployment: HistoryDeployment, pool_name: str) -> None:
    """Shrink the volume "disk" to the dense region, and fragment the disks by overwriting the rest of the pool."""
    deployment.cli.run("volume", "delete", f"{pool_name}/disk")
    for name, size_mib in {"disk": DENSE_MIB, "filler": FULL_POOL_MIB - DENSE_MIB}.items():
        deployment.cli.run("volume", "create", f"{pool_name}/{name}", f"--size={size_mib}MiB")
    uri = deployment.gateways[0].make_uri(pool_name, "filler")
    for pattern in (["--rw=write", "--bs=64k"], ["--rw=randwrite", "--bs=4k"]):
        command = ["fio", "--name=fill", "--ioengine=nbd", f"--uri={uri}", "--iodepth=32", *pattern]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


@requires_root
@pytest.mark.parametrize(("seed", "rack_count", "copy_counts", "fault_names"), list_runs())
def test_history(
    binary: Path, tmp_path: Path, seed: int, rack_count: int, copy_counts: tuple[int, ...], fault_names: list[str]
) -> None:
    scenario = make_scenario(seed, rack_count, copy_counts, DENSE_MIB + SPARSE_MIB_PER_FAULT * len(fault_names))
    with run_deployment(scenario, binary, tmp_path) as deployment:
        check_histories(deployment, fault_names)


@requires_root
@pytest.mark.slow
@pytest.mark.parametrize("part_index", range(SNAPSHOT_PART_COUNT))
def test_history_with_snapshots(binary: Path, tmp_path: Path, part_index: int) -> None:
    """The parts divide the faults, and every second one has log devices."""
    rack_count, copy_count = SNAPSHOT_TOPOLOGIES[(FIRST_SEED + part_index) % len(SNAPSHOT_TOPOLOGIES)]
    scenario = make_scenario(FIRST_SEED, rack_count, [copy_count], 2 * DENSE_MIB)
    scenario = dataclasses.replace(scenario, log_devices=part_index % 2 == 1)
    with run_deployment(scenario, binary, tmp_path) as deployment:
        # check_impact does not model a recovery from a minority. test_snapshot_histories.py has those.
        fault_names = [name for name in shuffle_fault_names(FIRST_SEED) if not name.endswith("all_but_one_copy")]
        check_histories(deployment, fault_names[part_index::SNAPSHOT_PART_COUNT], has_snapshots=True)


@requires_root
@pytest.mark.slow
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + max(1, SEED_COUNT)))
def test_history_on_full_and_busy_disks(binary: Path, tmp_path: Path, seed: int) -> None:
    """Only such disks pack journal records into data blocks, defragment, and serve reads from a cache."""
    scenario = make_scenario(seed, 4, [3], FULL_POOL_MIB)
    scenario.generations["disk"] = dataclasses.replace(scenario.generations["disk"], capacity_mib=48, iops=1200)
    with run_deployment(scenario, binary, tmp_path) as deployment:
        fill_pool(deployment, "copies-3")
        check_histories(deployment, 3 * FULL_DISK_FAULTS)
