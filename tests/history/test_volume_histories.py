"""Clones, rollbacks, retention and encryption under the faults of hosts, disks, managers and gateways."""

import json
import threading
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from queue import Empty, SimpleQueue

import pytest

from harness.key_directory import KEY_PROGRAM, create_key_directory
from harness.cli import CommandError
from harness.fleet import Fleet, run_fleet
from harness.waiting import wait_for_manager, wait_until
from history.host_schedule import GATEWAYS, run_thread
from history.schedule import FIRST_SEED, log_progress, requires_root
from history.test_host_histories import REBOOT_FAULTS, RECOVERY_FAULTS
from history.test_store_histories import CLIENT_FAULTS, CRASH_FAULTS, HOST_FAULTS, StoreSchedule, StoreTopology
from history.volume_family import VolumeFamily, count_rollback_starts

FAMILY_COUNT = 4
OTHER_POOL_NAME = "other"
MANAGER_FAULTS = ["fail_managers_during_copies", "isolate_manager_with_gateway"]


@dataclass(frozen=True)
class VolumeTopology(StoreTopology):
    volume_names: tuple[str, ...] = ("sectors",)
    is_encrypted: bool = False


TOPOLOGIES = {
    f"{name}{'_encrypted' * is_encrypted}": VolumeTopology(*arguments, is_encrypted=is_encrypted, **fields)
    for name, (arguments, fields) in {
        "clients": ((4, 1, [3], CLIENT_FAULTS), {"volume_names": ("guest", "unaligned")}),
        "managers": ((5, 1, [3], MANAGER_FAULTS), {}),
        "rollbacks": ((5, 1, [3], ["fail_manager_during_rollback"]), {}),
        "hosts": ((5, 2, [3], HOST_FAULTS), {}),
        "reboots": ((4, 1, [3], [*REBOOT_FAULTS, "overlap_reboots"]), {"has_log_devices": True}),
        "removal": ((5, 2, [3], ["remove_partitioned_racks"]), {}),
        "recovery3": ((3, 2, [3], RECOVERY_FAULTS), {}),
        "recovery5": ((5, 1, [3], RECOVERY_FAULTS), {}),
        "recovery6": ((6, 1, [5], RECOVERY_FAULTS), {}),
        "two_copies": ((4, 1, [2], CLIENT_FAULTS), {}),
        "one_copy": ((2, 1, [1], CRASH_FAULTS), {}),
    }.items()
    for is_encrypted in (False, True)
}


class VolumeSchedule(StoreSchedule):
    """In a test build, the gateways move their connections to the I/O threads and back many times a second."""

    topology: VolumeTopology

    def __init__(self, fleet: Fleet, topology: VolumeTopology, seed: int, binary: Path) -> None:
        super().__init__(fleet, topology, seed, binary)
        self.pools = {OTHER_POOL_NAME: self.pools[self.pool_name]} | self.pools
        self.key_directory = fleet.directory / "keys"
        self.marker_directory = fleet.directory / "destroyable-keys"
        self.violation_path = fleet.directory / "wrongly-destroyed-keys"
        self.key_program = fleet.directory / "keys.sh"
        self.copying_pools: SimpleQueue[str] = SimpleQueue()
        self.families = [
            VolumeFamily(self, f"family{index}", self.marker_directory, topology.is_encrypted, self.copying_pools.put)
            for index in range(FAMILY_COUNT)
        ]
        for name in (OTHER_POOL_NAME, *(family.temporary_pool_name for family in self.families)):
            self.rack_shortages[name] = []

    # Set-up and load.

    def start_cluster(self) -> None:
        create_key_directory(self.key_directory)
        self.marker_directory.mkdir()
        self.violation_path.touch()
        self.key_program.write_text(
            "#!/bin/sh\n"
            f'[ "$1" != destroy ] || [ -e "{self.marker_directory}/$2" ] || echo "$2" >>{self.violation_path}\n'
            f'FEDPOOL_KEY_DIR={self.key_directory} exec {KEY_PROGRAM} "$@"\n'
        )
        self.key_program.chmod(0o700)
        self.fleet.cli.environment["TEST_SWITCH_NAME"] = "random_offload"
        self.fleet.gateway_flags |= {"io_threads": 2, "key_command": self.key_program}
        super().start_cluster()
        self.fleet.nodes[GATEWAYS[1]].flags["state_dir"] = self.fleet.directory / "gateway-state"
        self.fleet.restart_processes(GATEWAYS[1])

    def create_largest_pool(self) -> int:
        for name, copy_count in self.pools.items():
            flags = ["--capacity=128MiB", "--iops=1500", "--p99=60s", f"--copies={copy_count}"]
            self.fleet.cli.run("pool", "create", name, *flags, *["--encrypt"] * self.topology.is_encrypted)
            log_progress(f"{name} has the members {self.fleet.wait_for_healthy_pool(name)['members']}")
        return 128

    def start_loads(self, loads: ExitStack) -> None:
        super().start_loads(loads)
        for family in self.families:
            loads.enter_context(run_thread(family.run_steps))
        if self.topology.is_encrypted:
            loads.enter_context(run_thread(self.prune_keys))

    def prune_keys(self, stop_requested: threading.Event) -> None:
        """The gateways do so too, but less often."""
        while not stop_requested.wait(0.3):
            with suppress(CommandError):
                self.fleet.cli.run("key", "prune", f"--key-command={self.key_program}")

    # Checks.

    def probe_pools(self, pool_names: list[str], expects_writes: bool = False) -> None:
        super().probe_pools(pool_names, expects_writes)
        for family in self.families:
            family.probe_volumes()

    def check_histories(self) -> None:
        for family in self.families:
            family.check_deletions()
            family.probe_volumes()
        counts = sum((family.counts for family in self.families), Counter())
        print("COMMANDS", json.dumps(counts, sort_keys=True))
        commands = ["snapshot create", "volume rollback", "volume restore", "volume delete"]
        commands += [] if self.topology.is_encrypted else ["volume clone"]
        self.failures += [f"no '{command}' has succeeded" for command in commands if not counts[f"{command} ok"]]
        self.check_keys()
        super().check_histories()

    def check_keys(self) -> None:
        self.failures += [
            f"the key {key_id} was in use when destroyed" for key_id in self.violation_path.read_text().split()
        ]
        for volume in (volume for family in self.families for volume in family.volumes):
            if self.topology.is_encrypted and not (self.key_directory / volume.key_id).exists():
                self.failures.append(f"{volume.name} has no key")
        deleted_ids = {path.name for path in self.marker_directory.iterdir()}
        try:
            wait_until(
                lambda: deleted_ids.isdisjoint(path.name for path in self.key_directory.iterdir()),
                "the destruction of keys",
            )
        except TimeoutError as error:
            self.report_failure(str(error))

    # Faults.

    def fail_managers_during_copies(self) -> None:
        for _ in range(4):
            managers = {name: wait_for_manager(self.fleet.cli, name) for name in self.pools}
            while not self.copying_pools.empty():
                self.copying_pools.get()
            pool_name = self.pool_name
            with suppress(Empty):
                pool_name = self.copying_pools.get(timeout=5)
            self.sleep_up_to(0.3)
            self._kill_or_pause(managers.get(pool_name, managers[self.pool_name]))

    def fail_manager_during_rollback(self) -> None:
        """A manager starts no rollback in its first 30 s, so the other faults rarely meet one."""
        start_counts = count_rollback_starts(self.fleet).items()
        (name, _), *_ = wait_until(
            lambda: count_rollback_starts(self.fleet).items() - start_counts, "the start of a rollback", interval_s=0.02
        )
        self.sleep_up_to(0.1)
        self._kill_or_pause(name)

    def _kill_or_pause(self, name: str) -> None:
        if self.random.random() < 0.5:
            self.fleet.restart_processes(name)
        else:
            self.fleet.pause_processes(name)
            self.sleep_up_to(8)
            self.fleet.resume_processes(name)

    def isolate_manager_with_gateway(self) -> None:
        for _ in range(3):
            name = wait_for_manager(self.fleet.cli, self.random.choice(list(self.pools)))
            with self.fleet.isolate_hosts(name, self.random.choice(GATEWAYS)):
                self.sleep_up_to(8)
            self.sleep_up_to(3)


@requires_root
@pytest.mark.slow
@pytest.mark.parametrize("topology_name", TOPOLOGIES)
def test_volume_history(binary: Path, tmp_path: Path, topology_name: str) -> None:
    with run_fleet(binary, has_simulated_hosts=True, log_directory=tmp_path) as fleet:
        schedule = VolumeSchedule(fleet, TOPOLOGIES[topology_name], FIRST_SEED, binary)
        schedule.start_cluster()
        schedule.run_faults()
