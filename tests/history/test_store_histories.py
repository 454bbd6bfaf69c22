"""Histories on full, overwritten and upgraded disks, with torn writes, TLS, vhost-user and changing volumes.

A pool with one copy shows each error of a store, which replication would hide.
"""

import itertools
import random
import re
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.blocks import MIB
from harness.cli import CommandError
from harness.endpoints import issue_tls_credential
from harness.fleet import Fleet, copy_directory, run_fleet
from harness.waiting import wait_until
from history.checks import read_records
from history.host_schedule import GATEWAYS, NBD_PORT, PAUSED_GATEWAY, Schedule, Topology, run_recorder, run_thread
from history.recorder import ALIGNED_LAYOUT, UNALIGNED_LAYOUT, VHOST_SCHEME, RecordingClient
from history.schedule import FIRST_SEED, log_progress, requires_root
from history.workload import DENSE_MIB, SECTORS_PER_BLOCK, SECTORS_PER_MIB, Request, UniformWorkload
from integration.faulty_file import tear_writes

PREVIOUS_RELEASE = "0.4.1"
# By the name of a volume: its workload.
WORKLOAD_NAMES = {
    "aged": "uniform",
    "sectors": "sectors",
    "unaligned": "sectors",
    "guest": "sectors",
    "sole_guest": "sectors",
    "growing": "uniform",
}
# By gateway: the volumes that it serves over vhost-user. Several guests and NBD clients write the blocks of "guest".
GUEST_VOLUME_NAMES = {GATEWAYS[0]: ["guest", "sole_guest"], PAUSED_GATEWAY: ["closing"]}
DEFRAGMENTATION_DELAY_S = 30
MAX_CHANGING_VOLUME_COUNT = 12
CRASH_FAULTS = ["kill_servers_repeatedly", "tear_writes_in_power_loss", "power_cycle_site"]
DEFRAGMENTATION_FAULTS = ["tear_writes_during_defragmentation"]
CLIENT_FAULTS = ["end_gateways_repeatedly", "kill_gateways_behind_partition", "isolate_rack", "kill_servers_repeatedly"]
HOST_FAULTS = ["drain_host", "restore_host", "erase_disk", "tear_writes_in_power_loss", "isolate_rack"]


@dataclass(frozen=True)
class StoreTopology(Topology):
    volume_names: tuple[str, ...] = ("aged",)
    disk_mib: int = 512
    # The pools take all of the capacity, and the volumes are filled before the first fault.
    is_sold_out: bool = False
    is_upgraded: bool = False
    has_changing_volumes: bool = False
    disk_iops: int | None = None
    has_log_devices: bool = False


TOPOLOGIES = {
    "one_copy": StoreTopology(3, 1, [1], CRASH_FAULTS, disk_mib=96, is_sold_out=True),
    "one_copy_busy": StoreTopology(1, 1, [1], CRASH_FAULTS, disk_mib=160, is_sold_out=True, disk_iops=1500),
    "one_copy_upgraded": StoreTopology(
        1, 1, [1], CRASH_FAULTS, disk_mib=160, is_sold_out=True, is_upgraded=True, disk_iops=3000
    ),
    "fragmented": StoreTopology(2, 1, [1], DEFRAGMENTATION_FAULTS, disk_mib=64, is_sold_out=True),
    "fragmented_upgraded": StoreTopology(
        1, 1, [1], DEFRAGMENTATION_FAULTS, disk_mib=128, is_sold_out=True, is_upgraded=True
    ),
    "sold_out": StoreTopology(3, 1, [3], [*CRASH_FAULTS, "erase_disk"], disk_mib=160, is_sold_out=True),
    "sold_out_small": StoreTopology(3, 1, [3], [*CRASH_FAULTS, "erase_disk"], disk_mib=48, is_sold_out=True),
    "sold_out_clients": StoreTopology(3, 1, [3], CLIENT_FAULTS, disk_mib=96, is_sold_out=True, disk_iops=4000),
    "upgraded": StoreTopology(
        4, 1, [3], [*CRASH_FAULTS, "isolate_rack"], disk_mib=128, is_sold_out=True, is_upgraded=True
    ),
    "one_copy_log": StoreTopology(2, 1, [1], CRASH_FAULTS, disk_mib=96, is_sold_out=True, has_log_devices=True),
    "sold_out_log": StoreTopology(
        3, 1, [3], [*CRASH_FAULTS, "erase_disk"], disk_mib=48, is_sold_out=True, has_log_devices=True
    ),
    "sectors": StoreTopology(4, 1, [3], CLIENT_FAULTS, volume_names=("sectors", "unaligned")),
    "guest": StoreTopology(4, 1, [3], CLIENT_FAULTS, volume_names=("guest", "sole_guest")),
    "hosts": StoreTopology(5, 2, [3], HOST_FAULTS, volume_names=("sectors",), has_changing_volumes=True),
}


class StoreSchedule(Schedule):
    """Each rack is one host. The second gateway is used over TLS."""

    topology: StoreTopology

    def __init__(self, fleet: Fleet, topology: StoreTopology, seed: int, binary: Path) -> None:
        super().__init__(fleet, topology, seed)
        self.binary = binary
        (self.pool_name,) = self.pools

    # Set-up and load.

    def start_cluster(self) -> None:
        fleet, topology = self.fleet, self.topology
        fleet.cli.set_write_cost(None)
        fleet.server_flags["capacity"] = f"{topology.disk_mib}MiB"
        if topology.disk_iops:
            fleet.server_flags |= {"emulate_device": True, "iops": topology.disk_iops}
        for rack in self.racks:
            host = fleet.add_host()
            for index in range(topology.servers_per_rack):
                node = fleet.define_server(f"{rack}s{index}", rack, host)
                node.flags["host"] = f"host-{rack}" if topology.servers_per_rack > 1 else None
                self.add_log_device(node.name)
        fleet.start_cluster()
        fleet.set_join_addresses(*fleet.list_server_names())
        for name in (GATEWAYS[1], PAUSED_GATEWAY):
            gateway = fleet.define_gateway(name)
            gateway.flags["nbd_listen"] = f"{gateway.host.address}:{NBD_PORT}"
            fleet.start_processes(name)
        self.create_volumes(self.create_largest_pool())
        issue_tls_credential(fleet, self.pool_name)
        fleet.wait_for_healthy_pool(self.pool_name)

    def add_log_device(self, name: str) -> None:
        """The smallest log device overflows, so that commits use both devices."""
        if self.topology.has_log_devices:
            self.fleet.add_log_device(name, self.random.choice([1, 4]) * MIB)

    def create_largest_pool(self) -> int:
        """Return its capacity in MiB."""
        copy_count = self.pools[self.pool_name]
        max_mib = self.topology.disk_mib * len(self.racks) // copy_count if self.topology.is_sold_out else 96
        flags = ["--iops=200", "--p99=60s", f"--copies={copy_count}"]
        for size_mib in range(max_mib, 0, -4):
            with suppress(CommandError):
                self.fleet.cli.run("pool", "create", self.pool_name, f"--capacity={size_mib}MiB", *flags)
                log_progress(f"the pool has {size_mib} MiB")
                return size_mib
        raise AssertionError("no pool fits")

    def create_volumes(self, pool_mib: int) -> None:
        sizes_mib = {name: pool_mib - 1 if name == "aged" else 2 * DENSE_MIB for name in self.topology.volume_names}
        for name, size_mib in (sizes_mib | {"closing": 1}).items():
            self.fleet.cli.run("volume", "create", f"{self.pool_name}/{name}", f"--size={size_mib}MiB")
        if "guest" in sizes_mib:
            exports = {row["name"]: row["export"] for row in self.fleet.cli.run_json("volume", "list")}
            for gateway_name, volume_names in GUEST_VOLUME_NAMES.items():
                self.fleet.nodes[gateway_name].flags["vhost_user"] = [
                    f"{export}={self.get_vhost_path(name)}"
                    for name in volume_names
                    for export in exports.values()
                    if f"/{name}/" in export
                ]
                self.fleet.restart_processes(gateway_name)
        if self.topology.is_sold_out:
            with self.open_client("aged") as client:
                for first in range(0, client.get_sector_count(), SECTORS_PER_MIB):
                    assert not client.run_requests([Request("write", range(first, first + SECTORS_PER_MIB))])

    def get_vhost_path(self, volume_name: str) -> Path:
        return self.fleet.directory / f"vhost-{volume_name}.sock"

    def make_tls_uri(self, export_name: str, gateway_name: str) -> str:
        address = f"{self.pool_name}+host@{self.fleet.nodes[gateway_name].host.address}:{NBD_PORT}"
        return f"nbds://{address}/{export_name}?tls-psk-file={self.fleet.directory / 'keys.psk'}"

    def list_uris(self, export_name: str) -> list[str]:
        return [self.fleet.get_uri(export_name), self.make_tls_uri(export_name, GATEWAYS[1])]

    def list_paused_uris(self, export_name: str) -> list[str]:
        uris = [self.fleet.get_uri(export_name, PAUSED_GATEWAY), self.make_tls_uri(export_name, PAUSED_GATEWAY)]
        has_guest = "guest" in self.topology.volume_names
        return [*uris, *[f"{VHOST_SCHEME}{self.get_vhost_path('closing')}"] * 3 * has_guest]

    @contextmanager
    def open_client(self, volume_name: str, gateway_name: str = GATEWAYS[0]) -> Iterator[RecordingClient]:
        make_uri = self.make_tls_uri if gateway_name == GATEWAYS[1] else self.fleet.get_uri
        uri = make_uri(f"{self.pool_name}/{volume_name}", gateway_name)
        with self.get_history_path(self.pool_name, volume_name).open("ab", buffering=0) as output:
            layout = UNALIGNED_LAYOUT if volume_name == "unaligned" else ALIGNED_LAYOUT
            yield RecordingClient(uri, f"{gateway_name}/probe", output, layout)

    def start_loads(self, loads: ExitStack) -> None:
        for name in self.topology.volume_names:
            uris = self.list_uris(f"{self.pool_name}/{name}")
            if name in GUEST_VOLUME_NAMES[GATEWAYS[0]]:
                uris[0] = f"{VHOST_SCHEME}{self.get_vhost_path(name)}"
            flags = [f"--workload={WORKLOAD_NAMES[name]}", *["--unaligned"] * (name == "unaligned")]
            flags += ["--sole-writer"] * (name == "sole_guest")
            loads.enter_context(run_recorder(self.get_history_path(self.pool_name, name), *uris, *flags))
        loads.enter_context(run_thread(self.poll_grants))
        if not self.topology.is_upgraded:
            loads.enter_context(run_thread(self.run_closing_client))
        if self.topology.has_changing_volumes:
            loads.enter_context(run_thread(self.change_volumes))

    def change_volumes(self, stop_requested: threading.Event) -> None:
        """Create, grow and delete volumes. A new range must read as zeros, although a deleted volume has used it."""
        sizes_mib: dict[str, int] = {}
        new_names = (f"volume{index}" for index in itertools.count())
        while not stop_requested.wait(0.2):
            name = random.choice([*sizes_mib, *[""] * 4]) or next(new_names)
            size_mib = sizes_mib.get(name, 0) + 1
            if size_mib > 4 or len(sizes_mib) > MAX_CHANGING_VOLUME_COUNT:
                name = random.choice(list(sizes_mib))
                del sizes_mib[name]
                self.delete_attached_volume(name)
                continue
            with suppress(CommandError):
                command = "resize" if name in sizes_mib else "create"
                self.fleet.cli.run("volume", command, f"{self.pool_name}/{name}", f"--size={size_mib}MiB")
                sizes_mib[name] = size_mib
            for gateway_name in GATEWAYS if name in sizes_mib else []:
                with self.open_client(name, gateway_name) as client:
                    sector_count = sizes_mib[name] * SECTORS_PER_MIB
                    errors = client.read_volume(sector_count)
                    if errors - {"EIO", "ENOTCONN"} or re.search("no export named|EINVAL", client.last_error):
                        self.report_failure(f"{name} with {sizes_mib[name]} MiB: {errors} {client.last_error}")
                    workload = UniformWorkload(sector_count, is_read_only=False, start_time_s=0)
                    for _ in range(0 if errors else 4):
                        client.run_requests(workload.draw_batch())

    def delete_attached_volume(self, name: str) -> None:
        with self.open_client(name, random.choice(GATEWAYS)) as client, suppress(CommandError):
            client.run_requests([Request("write", range(1))])
            result = self.fleet.cli.run_unchecked("volume", "delete", f"{self.pool_name}/{name}", "--force")
            request = Request(random.choice(["read", "write"]), range(1))
            # A deletion that is not confirmed has a warning.
            if result.returncode == 0 and not result.stderr and not client.run_requests([request]):
                self.report_failure(f"{request} succeeded after the deletion of {name}")

    # Checks.

    def probe_pools(self, pool_names: list[str], expects_writes: bool = False) -> None:
        def probe_volume(name: str) -> None:
            with self.open_client(name) as client, self.open_client(name, GATEWAYS[1]) as tls_client:
                errors = tls_client.read_volume(SECTORS_PER_MIB) | client.read_volume()
                if expects_writes and name != "sole_guest":
                    sectors = range(client.get_sector_count())[::1000][:200]
                    errors |= client.complete_requests([Request("write", range(first, first + 1)) for first in sectors])
                if errors:
                    self.report_failure(f"{name} is unavailable: {errors} {client.last_error} {tls_client.last_error}")

        with ThreadPoolExecutor() as executor:
            list(executor.map(probe_volume, self.topology.volume_names))

    def check_histories(self) -> None:
        """No fault damages a completed write, so no server may find corruption, even if it repairs it."""
        super().check_histories()
        if "sole_guest" in self.topology.volume_names:
            records = read_records(self.get_history_path(self.pool_name, "sole_guest"))
            failed_writes = [record for record in records if record["kind"] == "indeterminate_write"]
            self.failures += [f"a write of the only writer has failed: {record}" for record in failed_writes[:3]]
        for name in self.fleet.nodes:
            lines = re.findall(
                ".*(?:corrupt|restored block|restored the index).*", self.fleet.get_log_path(name).read_text()
            )
            self.failures += [f"{name}: {line}" for line in lines[:3]]

    # Faults.

    def draw_fault_names(self) -> list[str]:
        return [*super().draw_fault_names(), *["upgrade_after_crash"] * (self.fleet.cli.binary != self.binary)]

    def upgrade_after_crash(self) -> None:
        time.sleep(15)
        names = list(self.fleet.nodes)
        self.fleet.kill_processes(*names)
        self.fleet.cli.binary = self.binary
        for node in self.fleet.nodes.values():
            node.binary = self.binary
        # Also interrupt the first start of the new release.
        self.fleet.spawn_processes(*names)
        self.sleep_up_to(0.3)
        self.fleet.restart_processes(*names)

    def kill_servers_repeatedly(self) -> None:
        servers = self.fleet.list_server_names()
        for _ in range(6):
            self.fleet.restart_processes(*self.random.sample(servers, self.random.randint(1, len(servers))))
            self.sleep_up_to(4)

    def tear_writes_in_power_loss(self) -> None:
        for _ in range(3):
            racks = self.draw_racks(self.random.choice([1, len(self.racks)]))
            self._tear_writes_after([name for rack in racks for name in rack], self.random.uniform(3, 7))
            self.sleep_up_to(3)

    def tear_writes_during_defragmentation(self) -> None:
        """Overwrites fragment a half-empty disk. A store that is full again defragments itself."""
        with self.open_client("aged") as client:
            sectors = range(client.get_sector_count())
            trimmed_sectors = sectors[: len(sectors) // 2]
            requests = [Request("trim", trimmed_sectors)]
            for first in self.random.sample(sectors[len(trimmed_sectors) :: SECTORS_PER_BLOCK], 3000):
                requests.append(Request("write", sectors[first : first + SECTORS_PER_BLOCK]))
            firsts = trimmed_sectors[:: 10 * SECTORS_PER_BLOCK]
            for first in self.random.sample(firsts, len(firsts)):
                requests.append(Request("write", sectors[first : first + 10 * SECTORS_PER_BLOCK]))
            for index in range(0, len(requests), 32):
                assert not client.complete_requests(requests[index : index + 32])
        self._tear_writes_after(self.fleet.list_server_names(), DEFRAGMENTATION_DELAY_S + self.random.uniform(1, 20))

    def _tear_writes_after(self, names: list[str], uptime_s: float) -> None:
        marker_path = self.fleet.directory / "power-loss"
        self.fleet.kill_processes(*names)
        with ExitStack() as mounts:
            for name in names:
                for path in filter(
                    None, [self.fleet.get_device_path(name), self.fleet.nodes[name].flags.get("log_device")]
                ):
                    mounts.enter_context(tear_writes(path, marker_path.exists))
            self.fleet.start_processes(*names)
            time.sleep(uptime_s)
            marker_path.touch()
            time.sleep(0.1)
            self.fleet.send_signal(signal.SIGSTOP, *names)
        self.fleet.reboot_hosts(*names)
        marker_path.unlink()

    def isolate_rack(self) -> None:
        (names,) = self.draw_racks(1)
        with self.fleet.isolate_hosts(*names):
            self.sleep_up_to(8)
            self.probe_pools(list(self.pools))

    def erase_disk(self) -> None:
        ((name, *_),) = self.draw_racks(1)
        self.fleet.destroy_disks(name)
        self.add_log_device(name)
        self.fleet.start_processes(name)

    def end_gateways_repeatedly(self) -> None:
        for _ in range(8):
            name = self.random.choice([GATEWAYS[0], *GATEWAYS])
            signal_number = self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
            if signal_number == signal.SIGSTOP:
                self.fleet.pause_processes(name)
                self.sleep_up_to(3)
                self.fleet.resume_processes(name)
            else:
                self.fleet.kill_processes(name, signal_number=signal_number)
                self.sleep_up_to(self.random.choice([0, 3]))
                self.fleet.start_processes(name)
            self.sleep_up_to(2)

    def drain_host(self) -> None:
        (drained_name, *_), rebooted_names = self.draw_racks(2)
        command = ["server", "drain", f"--host={self.fleet.nodes[drained_name].flags['host']}"]
        wait_until(lambda: self.fleet.cli.run(*command), "the start of the drain")
        self.sleep_up_to(1)
        self.fleet.reboot_hosts(*rebooted_names)
        self.fleet.cli.run(*command, "--wait", timeout_s=180)
        self.fleet.cli.run(*command, "--cancel")

    def restore_host(self) -> None:
        """Restore the disks together with the host records, while another rack has missed the latest writes."""
        names, outdated_names = self.draw_racks(2)
        record_directory = self.fleet.nodes[names[0]].host.host_record_directory
        record_copy = self.fleet.directory / "host-record-copy"
        self.fleet.pause_processes(*names)
        disk_copies = {name: self.fleet.copy_disk(name) for name in names}
        copy_directory(record_directory, record_copy)
        self.fleet.resume_processes(*names)
        with self.fleet.isolate_hosts(*outdated_names):
            time.sleep(self.random.uniform(2, 6))
            self.fleet.cut_power(*names)
            for name, copy in disk_copies.items():
                self.fleet.restore_disk(name, copy)
                shutil.rmtree(copy)
            copy_directory(record_copy, record_directory)
        self.fleet.start_processes(*names)


@requires_root
@pytest.mark.slow
@pytest.mark.parametrize("topology_name", TOPOLOGIES)
def test_store_history(
    binary: Path, get_release_binary: Callable[[str], Path], tmp_path: Path, topology_name: str
) -> None:
    topology = TOPOLOGIES[topology_name]
    first_binary = get_release_binary(PREVIOUS_RELEASE) if topology.is_upgraded else binary
    with run_fleet(first_binary, has_simulated_hosts=True, log_directory=tmp_path) as fleet:
        schedule = StoreSchedule(fleet, topology, FIRST_SEED, binary)
        schedule.start_cluster()
        schedule.run_faults()
