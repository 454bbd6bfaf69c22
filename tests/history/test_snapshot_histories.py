"""Snapshots of two volumes that are written, trimmed and resized, under the faults of hosts, disks and gateways."""

import random
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness.cli import CommandError
from harness.fleet import Fleet, run_fleet
from history.host_schedule import GATEWAYS, run_thread
from history.schedule import FIRST_SEED, requires_root
from history.snapshots import SnapshotRecorder
from history.test_host_histories import REBOOT_FAULTS, RECOVERY_FAULTS
from history.test_store_histories import CLIENT_FAULTS, CRASH_FAULTS, HOST_FAULTS, StoreSchedule, StoreTopology
from history.workload import DENSE_MIB, SECTORS_PER_MIB, Request, UniformWorkload

VOLUME_NAMES = ("sectors", "growing")
MAX_VOLUME_MIB = 3 * DENSE_MIB
TOPOLOGIES = {
    "clients": StoreTopology(4, 1, [3], CLIENT_FAULTS, volume_names=VOLUME_NAMES),
    "hosts": StoreTopology(5, 2, [3], HOST_FAULTS, volume_names=VOLUME_NAMES),
    "reboots": StoreTopology(
        4, 1, [3], [*REBOOT_FAULTS, "overlap_reboots"], volume_names=VOLUME_NAMES, has_log_devices=True
    ),
    "recovery5": StoreTopology(5, 1, [3], RECOVERY_FAULTS, volume_names=VOLUME_NAMES),
    "recovery3": StoreTopology(3, 2, [3], RECOVERY_FAULTS, volume_names=VOLUME_NAMES),
    "recovery6": StoreTopology(6, 1, [5], RECOVERY_FAULTS, volume_names=VOLUME_NAMES),
    "one_copy": StoreTopology(2, 1, [1], CRASH_FAULTS, volume_names=VOLUME_NAMES),
    "one_copy_log": StoreTopology(2, 1, [1], CRASH_FAULTS, volume_names=VOLUME_NAMES, has_log_devices=True),
}


class SnapshotSchedule(StoreSchedule):
    def __init__(self, fleet: Fleet, topology: StoreTopology, seed: int, binary: Path) -> None:
        super().__init__(fleet, topology, seed, binary)
        histories = {name: self.get_history_path(self.pool_name, name) for name in VOLUME_NAMES}
        self.snapshots = SnapshotRecorder(fleet.cli, self.pool_name, histories, self.list_uris)

    def start_loads(self, loads: ExitStack) -> None:
        super().start_loads(loads)
        loads.enter_context(self.snapshots.record_load())
        loads.enter_context(run_thread(self.resize_and_trim_volume))

    def resize_and_trim_volume(self, stop_requested: threading.Event) -> None:
        """A trim of several MiB is preserved in parts."""
        size_mib = 2 * DENSE_MIB
        while not stop_requested.wait(random.uniform(0, 4)):
            if size_mib < MAX_VOLUME_MIB and random.random() < 0.2:
                with suppress(CommandError):
                    self.fleet.cli.run("volume", "resize", f"{self.pool_name}/growing", f"--size={size_mib + 1}MiB")
                    size_mib += 1
            sectors = range(size_mib * SECTORS_PER_MIB)
            with self.open_client("growing", random.choice(GATEWAYS)) as client:
                client.run_requests([Request("trim", range(*sorted(random.sample(sectors, 2))))])
                for _ in range(8):
                    client.run_requests(UniformWorkload(len(sectors), is_read_only=False, start_time_s=0).draw_batch())

    def probe_pools(self, pool_names: list[str], expects_writes: bool = False) -> None:
        super().probe_pools(pool_names, expects_writes)
        for error in self.snapshots.probe_snapshots(random.randrange(len(GATEWAYS))):
            self.report_failure(error)

    def check_histories(self) -> None:
        self.failures += self.snapshots.finish_histories()
        super().check_histories()


@requires_root
@pytest.mark.slow
@pytest.mark.parametrize("topology_name", TOPOLOGIES)
def test_snapshot_history(binary: Path, tmp_path: Path, topology_name: str) -> None:
    with run_fleet(binary, has_simulated_hosts=True, log_directory=tmp_path) as fleet:
        schedule = SnapshotSchedule(fleet, TOPOLOGIES[topology_name], FIRST_SEED, binary)
        schedule.start_cluster()
        schedule.run_faults()
