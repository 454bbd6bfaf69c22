"""Records and checks histories under reboots, old disks, removals, recoveries, full disks and closed connections.

Each node runs on a simulated host. FEDPOOL_FIRST_SEED selects the seed, and FEDPOOL_DURATION_S the time after which
no further fault starts.
"""

import errno
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import nbd

from harness.cli import CommandError
from harness.fleet import Fleet
from harness.waiting import wait_until
from history import recorder
from history.checks import apply_recovery_assumption, count_outcomes, read_records, run_checker, write_records
from history.recorder import RecordingClient
from history.schedule import log_progress
from history.workload import DENSE_SECTORS, SECTORS_PER_BLOCK, Request

DURATION_S = int(os.environ.get("FEDPOOL_DURATION_S", "180"))
GATEWAYS = ["gateway", "gateway-1"]
# Only the closing client uses and pauses this gateway.
PAUSED_GATEWAY = "gateway-2"
NBD_PORT = 11809
CLOSING_CLIENT_SECTORS = range(64 * SECTORS_PER_BLOCK)
# Exceeds the 10 s after which --trust-host-record applies.
TRUST_DELAY_S = 13


@dataclass(frozen=True)
class Topology:
    rack_count: int
    servers_per_rack: int
    copy_counts: list[int]
    fault_names: list[str]
    trusts_host_record: bool = False
    has_full_disks: bool = False


class ClosingClient(RecordingClient):
    def close_during_writes(self, requests: list[Request], before_writes: Callable[[], None]) -> None:
        """Send `requests`, and close the socket without NBD_CMD_DISC, as the kernel does for a killed client."""
        records: list[dict[str, Any]] = []
        with suppress(nbd.Error, OSError):
            handle = self._connect()
            before_writes()
            for request in requests:
                records.append({"client": self._name, "command": request.command, "start_time": time.monotonic_ns()})
                self._submit_request(handle, request, records[-1])
            for _ in range(random.randrange(4)):
                if handle.aio_in_flight():
                    handle.poll(1)
        handle = self._handle = None
        for record in records:
            if "end_time" not in record:
                self._finish_record(record, errno.ENOTCONN)


class Schedule:
    def __init__(self, fleet: Fleet, topology: Topology, seed: int) -> None:
        self.fleet = fleet
        self.topology = topology
        self.random = random.Random(seed)
        self.pools = {f"pool{index}-copies{count}": count for index, count in enumerate(topology.copy_counts)}
        self.racks = [f"r{index}" for index in range(topology.rack_count)]
        self.lost_rack_count = min(topology.copy_counts) - 1
        self.failures: list[str] = []
        self.fault_name = ""
        # From the start of a fault that needs `cluster recover` until its confirmation.
        self.recovery_periods: list[range] = []
        self.fault_start_time = 0
        # The periods with fewer racks than copies, by pool name.
        self.rack_shortages: dict[str, list[range]] = {name: [] for name in self.pools}

    def run_faults(self) -> None:
        """Apply the faults of the topology under load, and check the histories."""
        with ExitStack() as loads:
            self.start_loads(loads)
            time.sleep(5)
            end_time_s = time.monotonic() + DURATION_S
            names: list[str] = []
            try:
                while time.monotonic() < end_time_s:
                    names = names or self.draw_fault_names()
                    self.fault_name = names.pop()
                    self.fault_start_time = time.monotonic_ns()
                    log_progress(f"FAULT {self.fault_name} monotonic_ns={self.fault_start_time}")
                    getattr(self, self.fault_name)()
                    log_progress("  fault ended")
                    self.wait_for_recovery()
            except (TimeoutError, RuntimeError, AssertionError) as error:
                self.report_failure(f"{error!r} {error.__cause__!r}")
        self.check_histories()
        assert not self.failures, "\n".join(self.failures[:20])

    def draw_fault_names(self) -> list[str]:
        """The last one runs first."""
        return self.random.sample(self.topology.fault_names, len(self.topology.fault_names))

    # Set-up and load.

    def start_loads(self, loads: ExitStack) -> None:
        for pool_name in self.pools:
            uris = [self.fleet.get_uri(f"{pool_name}/disk", name) for name in GATEWAYS]
            loads.enter_context(run_recorder(self.get_history_path(pool_name), *uris))
        loads.enter_context(run_thread(self.run_closing_client))
        loads.enter_context(run_thread(self.poll_grants))

    def start_cluster(self) -> None:
        fleet, topology = self.fleet, self.topology
        flags = {"trust_host_record": topology.trusts_host_record or None}
        capacity = "340MiB" if topology.has_full_disks else "512MiB"
        fleet.start_cluster(topology.rack_count, topology.servers_per_rack, capacity=capacity, **flags)
        fleet.set_join_addresses(*fleet.list_server_names())
        fleet.add_gateway(GATEWAYS[1])
        gateway = fleet.define_gateway(PAUSED_GATEWAY)
        gateway.flags["nbd_listen"] = f"{gateway.host.address}:{NBD_PORT}"
        fleet.start_processes(PAUSED_GATEWAY)
        for name, copy_count in self.pools.items():
            self.create_pool(name, copy_count, 160 if topology.has_full_disks else 32)
        if topology.has_full_disks:
            self.sell_remaining_capacity()

    def create_pool(self, name: str, copy_count: int, size_mib: int) -> None:
        cli = self.fleet.cli
        cli.run(
            "pool", "create", name, f"--capacity={size_mib}MiB", "--iops=2000", "--p99=60s", f"--copies={copy_count}"
        )
        for volume_name, volume_mib in {"disk": 16, "closing": 1, "filler": size_mib - 17}.items():
            wait_until(lambda: cli.run("volume", "create", f"{name}/{volume_name}", f"--size={volume_mib}MiB"), name)  # noqa: B023
        self.fleet.wait_for_healthy_pool(name)
        if self.topology.has_full_disks:
            for volume_name in ("filler", "disk", "closing") if name not in self.pools else ("filler",):
                subprocess.run(self.make_fio_command(f"{name}/{volume_name}", "--rw=write"), check=True)

    def make_fio_command(self, export_name: str, *flags: str) -> list[str]:
        engine = ["--ioengine=nbd", f"--uri={self.fleet.get_uri(export_name)}", f"--output={os.devnull}"]
        return ["fio", "--name=fill", *engine, "--bs=256k", "--iodepth=16", "--refill_buffers", *flags]

    def sell_remaining_capacity(self) -> None:
        for index, size_mib in enumerate([96, 64, 48, 32, 24, 20]):
            with suppress(CommandError):
                self.create_pool(f"extra{index}", 3, size_mib)
        for name, server in self.fleet.cli.list_servers().items():
            log_progress(f"{name}: granted={server['granted']} advertised={server['advertised']}")

    def get_history_path(self, pool_name: str, volume_name: str = "disk") -> Path:
        return self.fleet.log_directory / f"{pool_name}-{volume_name}.jsonl"

    def list_paused_uris(self, export_name: str) -> list[str]:
        return [
            self.fleet.get_uri(export_name, PAUSED_GATEWAY),
            f"nbd://{self.fleet.nodes[PAUSED_GATEWAY].host.address}:{NBD_PORT}/{export_name}",
        ]

    def run_closing_client(self, stop_requested: threading.Event) -> None:
        pool_name = list(self.pools)[-1]
        export_name = f"{pool_name}/closing"
        paused_uris = self.list_paused_uris(export_name)
        uris = [*paused_uris, *(self.fleet.get_uri(export_name, name) for name in GATEWAYS)]
        with self.get_history_path(pool_name, "closing").open("ab", buffering=0) as output:
            while not stop_requested.wait(0.1):
                uri = random.choice(uris)
                is_paused = uri in paused_uris and random.random() < 0.2
                signal_number = signal.SIGSTOP if is_paused else signal.SIGCONT
                ClosingClient(uri, f"closing {uri} paused={is_paused}", output).close_during_writes(
                    draw_block_writes(16),
                    lambda: self.fleet.send_signal(signal_number, PAUSED_GATEWAY),  # noqa: B023
                )
                reattach_client(random.choice(uris[len(paused_uris) :] if is_paused else uris), output)
                self.fleet.send_signal(signal.SIGCONT, PAUSED_GATEWAY)
                reattach_client(random.choice(uris), output)

    def poll_grants(self, stop_requested: threading.Event) -> None:
        while not stop_requested.wait(2):
            with suppress(CommandError):
                for name, server in self.fleet.cli.list_servers().items():
                    granted, advertised = server["granted"], server["advertised"]
                    if (
                        granted
                        and advertised
                        and any(granted[key] > advertised[key] for key in ("capacity_bytes", "iops"))
                    ):
                        self.report_failure(f"overcommit on {name}: {granted} > {advertised}")

    # Checks.

    def report_failure(self, message: str) -> None:
        log_progress(f"  FAILURE {self.fault_name}: {message}")
        self.failures.append(f"{self.fault_name}: {message}")
        self.log_status()

    def log_status(self) -> None:
        with suppress(CommandError):
            print(self.fleet.cli.run_unchecked("cluster", "status").stdout, flush=True)

    def probe_pools(self, pool_names: list[str], expects_writes: bool = False) -> None:
        def probe_pool(pool_name: str) -> None:
            start_time_s = time.monotonic()
            with self.get_history_path(pool_name).open("ab", buffering=0) as output:
                client = RecordingClient(self.fleet.get_uri(f"{pool_name}/disk"), "probe", output)
                sectors = DENSE_SECTORS[::1000] if expects_writes else []
                writes = [Request("write", range(sector, sector + 1)) for sector in sectors]
                errors = {
                    "read": client.read_volume(16 * 2048),
                    "write": client.complete_requests(writes) if writes else None,
                }
            if any(errors.values()):
                self.report_failure(
                    f"{pool_name} is unavailable after {time.monotonic() - start_time_s:.0f} s: {errors}"
                )

        with ThreadPoolExecutor() as executor:
            list(executor.map(probe_pool, pool_names))

    @contextmanager
    def check_rack_shortage(self, usable_rack_count: int) -> Iterator[None]:
        start_time = time.monotonic_ns()
        yield
        for name in (name for name, copy_count in self.pools.items() if copy_count > usable_rack_count):
            try:
                wait_until(lambda: self.fleet.cli.get_pool(name)["state"] != "healthy", f"{name} to be degraded", 40)  # noqa: B023
            except TimeoutError as error:
                self.report_failure(f"{error}: {error.__cause__}")
            self.rack_shortages[name].append(range(start_time, time.monotonic_ns()))

    def wait_for_voting_standbys(self, pool_name: str) -> None:
        wait_until(lambda: "block their reads" not in str(self.fleet.cli.get_pool(pool_name)["warnings"]), "standbys")

    def wait_for_recovery(self) -> None:
        time.sleep(2)
        self.fleet.wait_for_servers(*self.fleet.list_server_names())
        for name in self.pools:
            self.fleet.wait_for_healthy_pool(name)
            if len(self.racks) > self.pools[name]:
                self.wait_for_voting_standbys(name)
        assert not self.fleet.find_crashed_processes()
        self.probe_pools(list(self.pools), expects_writes=True)

    def check_histories(self) -> None:
        for path in sorted(self.fleet.log_directory.glob("*.jsonl")):
            records = read_records(path)
            checked_path = path.with_suffix(".checked")
            write_records(checked_path, apply_recovery_assumption(records, self.recovery_periods))
            result = run_checker(self.fleet.cli.binary, checked_path)
            print("HISTORY", path, len(records), f"exit={result.returncode}", json.dumps(count_outcomes(records)))
            if result.returncode != 0:
                self.failures.append(f"{path}: {result.stdout[:3000]}")
            for period in self.rack_shortages[path.stem.rpartition("-")[0]]:
                for write in (record for record in records if record["kind"] == "write"):
                    if write["start_time"] in period and write["end_time"] in period:
                        self.failures.append(f"{path}: acknowledged with fewer racks than copies: {write}")

    # Building blocks of faults.

    def sleep_up_to(self, duration_s: float) -> None:
        time.sleep(self.random.uniform(0, duration_s))

    def draw_racks(self, rack_count: int) -> list[list[str]]:
        racks = self.random.sample(self.racks, rack_count)
        log_progress(f"  racks {racks}")
        return [self.fleet.list_server_names(rack) for rack in racks]

    def start_in_random_order(self, names: list[str]) -> None:
        for name in self.random.sample(names, len(names)):
            self.fleet.start_processes(name)
            self.sleep_up_to(self.random.choice([0, 1]))

    def cut_site_power(self) -> list[str]:
        return self.fleet.cut_power(*self.fleet.list_server_names(), *GATEWAYS)

    def copy_running_disk(self, name: str) -> Path:
        """Return a copy that is older than the last second, which assumption A2 excludes."""
        self.fleet.pause_processes(name)
        copy = self.fleet.copy_disk(name)
        self.fleet.resume_processes(name)
        time.sleep(4)
        return copy

    def probe_after_reboot(self) -> None:
        """One rack is absent. Known limits permit a wait for `server confirm` with two copies or three voters."""
        time.sleep(TRUST_DELAY_S)
        if not self.topology.trusts_host_record:
            if len(self.racks) > 3:
                self.probe_pools([name for name, copy_count in self.pools.items() if copy_count > 2])
            wait_until(self.confirm_servers, "server confirm")
        self.probe_pools(list(self.pools))

    def confirm_servers(self) -> bool:
        """A process that started with an old disk refuses, also after it has caught up."""
        result = self.fleet.cli.run_unchecked("server", "confirm", "--all")
        return result.returncode == 0 or "not as the server last left it" in result.stderr

    def remove_servers(self, names: list[str]) -> None:
        wait_until(lambda: self.fleet.cli.run("server", "remove", *names), f"the removal of {names}")
        log_progress(f"  removed {names}")

    # Reboots.

    def power_cycle_site(self) -> None:
        for _ in range(self.random.randint(1, 3)):
            self.start_in_random_order(self.cut_site_power())
            self.sleep_up_to(4)

    def power_cycle_site_without_rack(self) -> None:
        (absent_servers,) = self.draw_racks(1)
        names = self.cut_site_power()
        with self.check_rack_shortage(len(self.racks) - 1):
            self.start_in_random_order([name for name in names if name not in absent_servers])
            self.probe_after_reboot()
        self.fleet.start_processes(*absent_servers)

    def power_cycle_site_with_old_disk(self) -> None:
        (name, *_), absent_servers = self.draw_racks(2)
        copy = self.copy_running_disk(name)
        names = self.cut_site_power()
        self.fleet.restore_disk(name, copy)
        self.start_in_random_order([name for name in names if name not in absent_servers])
        self.sleep_up_to(3)
        # The verdict of the host record must survive a second reboot.
        if self.random.random() < 0.5:
            self.fleet.reboot_hosts(name)
        time.sleep(TRUST_DELAY_S)
        self.fleet.start_processes(*absent_servers)

    def reboot_with_old_disk_beside_outdated_rack(self) -> None:
        """Only the old disk and a rack that has missed the latest writes stay reachable."""
        (name, *_), outdated_servers, *other_racks = self.draw_racks(len(self.racks))
        hidden_racks = other_racks[: self.random.randint(1, len(other_racks))]
        copy = self.copy_running_disk(name)
        with self.fleet.isolate_hosts(*outdated_servers):
            self.sleep_up_to(5)
            self.fleet.cut_power(name)
            isolation = self.fleet.isolate_hosts(*(server for rack in hidden_racks for server in rack))
        with isolation:
            self.fleet.restore_disk(name, copy)
            self.fleet.start_processes(name)
            self.fleet.restart_processes(GATEWAYS[1])
            time.sleep(TRUST_DELAY_S)

    def reboot_rack_while_rack_is_absent(self) -> None:
        absent_servers, rebooted_servers = self.draw_racks(2)
        with self.fleet.isolate_hosts(*absent_servers), self.check_rack_shortage(len(self.racks) - 1):
            self.sleep_up_to(4)
            self.fleet.reboot_hosts(*rebooted_servers)
            self.probe_after_reboot()

    def overlap_reboots(self) -> None:
        """Reboot servers and gateways behind changing partitions. One of the reboots restores an old disk."""
        servers = self.fleet.list_server_names()
        restored_name = self.random.choice(servers)
        copy = self.copy_running_disk(restored_name)
        restore_index = self.random.randrange(12)
        for index in range(12):
            left = self.random.sample([*servers, *GATEWAYS], self.random.randint(1, 2))
            right = self.random.sample([name for name in servers if name not in left], self.random.randint(1, 2))
            names = [restored_name] if index == restore_index else self.random.sample([*servers, *GATEWAYS], 2)
            with self.fleet.partition_hosts(left, right, is_one_way=self.random.random() < 0.3):
                self.sleep_up_to(2)
                self.fleet.cut_power(*names)
            if index == restore_index:
                self.fleet.restore_disk(restored_name, copy)
            with self.fleet.isolate_hosts(self.random.choice(servers)):
                self.fleet.start_processes(*names)
                self.sleep_up_to(2)
            self.sleep_up_to(2)

    # Removals.

    def remove_partitioned_racks(self) -> None:
        self._remove_partitioned_servers([name for rack in self.draw_racks(2) for name in rack])

    def remove_partitioned_members(self) -> None:
        members = self.fleet.cli.get_pool(self.random.choice(list(self.pools)))["members"]
        self._remove_partitioned_servers(
            list({self.fleet.nodes[name].flags["rack"]: name for name in members}.values())
        )

    def remove_partitioned_majority(self) -> None:
        racks = self.draw_racks(len(self.racks))
        self._remove_partitioned_servers([name for rack in racks for name in self.random.sample(rack, len(rack) - 1)])

    def _remove_partitioned_servers(self, names: list[str]) -> None:
        with self.fleet.isolate_hosts(*names, GATEWAYS[1]):
            self.remove_servers(names)
            time.sleep(10)
            if self.random.random() < 0.5:
                self.fleet.restart_processes(self.random.choice(names), GATEWAYS[1])
            self.sleep_up_to(4)
        self.probe_pools(list(self.pools))
        wait_until(lambda: not any(self.fleet.nodes[name].is_running for name in names), f"the exit of {names}")
        assert not self.fleet.find_crashed_processes()
        self.fleet.destroy_disks(*names)
        self.probe_pools(list(self.pools), expects_writes=True)
        self.fleet.start_processes(*names)

    # Recoveries.

    def destroy_racks(self) -> None:
        self._recover_without([name for rack in self.draw_racks(self.lost_rack_count) for name in rack])

    def destroy_racks_beside_outdated_rack(self) -> None:
        outdated_servers, *racks = self.draw_racks(self.lost_rack_count + 1)
        names = [name for rack in racks for name in rack]
        with self.fleet.isolate_hosts(*outdated_servers):
            self.sleep_up_to(12)
            self.fleet.cut_power(*names)
        self._recover_without(names)

    def destroy_racks_during_power_cycle(self) -> None:
        names = [name for rack in self.draw_racks(self.lost_rack_count) for name in rack]
        self.start_in_random_order([name for name in self.cut_site_power() if name not in names])
        log_progress(f"  {wait_until(lambda: self.fleet.cli.run('server', 'confirm', '--all'), 'server confirm')}")
        self._recover_without(names)

    def _recover_without(self, names: list[str]) -> None:
        cli = self.fleet.cli
        self.fleet.cut_power(*names)
        self.fleet.destroy_disks(*names)

        def execute_plan() -> bool:
            plan = cli.run_json("cluster", "recover")
            log_progress(cli.run("cluster", "recover"))
            # The survivors of a majority cannot know that the shard has not moved, so may_lack_writes may be set.
            if any(shard["may_lack_known_writes"] for pool in plan["pools"] for shard in pool["shards"]):
                self.report_failure("the plan gives up acknowledged writes")
            if plan["plan_id"]:
                cli.run("cluster", "recover", "--confirm", plan["plan_id"])
            return True

        with self.check_rack_shortage(len(self.racks) - self.lost_rack_count):
            self.remove_servers(names)
            self.sleep_up_to(5)
            wait_until(execute_plan, "cluster recover")
            self.recovery_periods.append(range(self.fault_start_time, time.monotonic_ns()))
            self.probe_pools(list(self.pools))
        self.fleet.start_processes(*names)

    # Gateways.

    def kill_gateways(self) -> None:
        for _ in range(4):
            flags = ["--rw=randwrite", "--time_based", "--runtime=30"]
            command = self.make_fio_command(f"{self.random.choice(list(self.pools))}/filler", *flags, "--thread")
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
                time.sleep(self.random.uniform(1, 2))
                self.fleet.restart_processes(*GATEWAYS)
                process.kill()

    def kill_gateways_while_rack_is_absent(self) -> None:
        (names,) = self.draw_racks(1)
        self.fleet.cut_power(*names)
        self.kill_gateways()
        self.probe_pools(list(self.pools))
        self.fleet.start_processes(*names)

    def kill_gateways_behind_partition(self) -> None:
        for _ in range(3):
            names = [name for rack in self.draw_racks(self.random.randint(1, 3)) for name in rack]
            with self.fleet.partition_hosts(GATEWAYS, names):
                self.sleep_up_to(1)
                self.fleet.kill_processes(*GATEWAYS)
            self.fleet.start_processes(*GATEWAYS)
            self.sleep_up_to(2)


def draw_block_writes(count: int) -> list[Request]:
    first_sectors = random.sample(CLOSING_CLIENT_SECTORS[::SECTORS_PER_BLOCK], count)
    return [Request("write", range(first, first + SECTORS_PER_BLOCK)) for first in first_sectors]


def reattach_client(uri: str, output: BinaryIO) -> None:
    client = RecordingClient(uri, f"reattached {uri}", output)
    if random.random() < 0.5:
        client.run_requests(draw_block_writes(16))
    client.run_requests([Request("read", CLOSING_CLIENT_SECTORS)])


@contextmanager
def run_recorder(*arguments: object) -> Iterator[None]:
    command = [sys.executable, "-m", recorder.__name__, *map(str, arguments)]
    with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}) as process:
        try:
            yield
        finally:
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(60)
            process.kill()
    assert process.returncode == 0, "the recorder has failed, so its history is incomplete"


@contextmanager
def run_thread(function: Callable[[threading.Event], None]) -> Iterator[None]:
    stop_requested = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(function, stop_requested)
        try:
            yield
        finally:
            stop_requested.set()
    future.result()
