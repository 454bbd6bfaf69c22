"""The servers and gateways of a run. Every host tracks all servers, and runs the processes of its share."""

import itertools
import signal
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from harness.cli import Cli
from harness.stop_points import DIRECTORY_VARIABLE, StopPoints
from harness.waiting import wait_for_listener
from scenario.hosts import HostGroup
from scenario.spec import Generation, Scenario

JOIN_ADDRESS_COUNT = 4


@dataclass
class Server:
    name: str
    generation: Generation
    rack_index: int
    host: str
    port: int
    is_local: bool
    process: subprocess.Popen[bytes] | None = None
    is_running: bool = True
    is_draining: bool = False
    # Partitioned, or on a slow disk.
    is_impaired: bool = False

    @property
    def is_active(self) -> bool:
        """Whether a healthy pool may keep a replica on this server."""
        return self.is_running and not self.is_draining and not self.is_impaired


class Fleet:
    def __init__(
        self, scenario: Scenario, hosts: HostGroup, binary: Path, secret_file: Path, directory: Path, base_port: int
    ) -> None:
        self.directory = directory
        self.servers: dict[str, Server] = {}
        self.has_slowdown_files = scenario.has_action("slow_disk")
        self._scenario = scenario
        self._hosts = hosts
        self._ports = {host: itertools.count(base_port) for host in hosts.addresses}
        self._rack_sizes: Counter[int] = Counter()
        self._process_names: dict[subprocess.Popen[bytes], str] = {}
        for generation in scenario.generations.values():
            for _ in range(generation.count):
                self.define_server(generation, len(self.servers) % scenario.rack_count)
        join_servers = list(self.servers.values())[:JOIN_ADDRESS_COUNT]
        self.cli = Cli(binary, ",".join(f"{server.host}:{server.port}" for server in join_servers), secret_file)
        self.stop_points = StopPoints(directory / "stop_points")
        if scenario.has_action("arm_stop_point"):
            self.cli.environment[DIRECTORY_VARIABLE] = str(self.stop_points.directory)

    def list_rack_hosts(self, rack_index: int) -> range:
        """Return host indices. A host serves a single rack if there are at least as many hosts as racks."""
        host_count = len(self._hosts.addresses)
        return range(rack_index % host_count, host_count, self._scenario.rack_count)

    def list_load_hosts(self) -> list[int]:
        """Return the indices of the hosts that run gateways and loads: those that no external partition cuts off."""
        indices = set(range(len(self._hosts.addresses)))
        for event in self._scenario.events:
            if event.action == "record_partition" and event.select:
                indices -= set(self.list_rack_hosts(event.select["rack_index"]))
        return sorted(indices | {0})

    def define_server(self, generation: Generation, rack_index: int) -> Server:
        """Assign a host and a port."""
        rack_hosts = self.list_rack_hosts(rack_index)
        host_index = rack_hosts[self._rack_sizes[rack_index] % len(rack_hosts)]
        self._rack_sizes[rack_index] += 1
        name, host = f"server-{len(self.servers)}", self._hosts.addresses[host_index]
        self.servers[name] = Server(
            name, generation, rack_index, host, self.allocate_port(host), host_index == self._hosts.index
        )
        return self.servers[name]

    def allocate_port(self, host: str) -> int:
        return next(self._ports[host])

    def get_data_directory(self, server: Server) -> Path:
        return self.directory / "data" / server.name

    def get_slowdown_file(self, server: Server) -> Path:
        return self.directory / f"{server.name}.slowdown"

    def start_server(self, server: Server, data_directory: Path | None = None) -> None:
        server.is_running = True
        if not server.is_local:
            return
        generation = server.generation
        flags = [
            f"--name={server.name}",
            f"--rack=rack-{server.rack_index}",
            f"--listen={server.host}:{server.port}",
            f"--data-dir={data_directory or self.get_data_directory(server)}",
            f"--capacity={generation.capacity_mib}MiB",
            f"--iops={generation.iops}",
            f"--bandwidth={generation.bandwidth_mib_s}MiB/s",
            f"--latency={generation.latency_us}us",
            "--emulate-device",
        ]
        if self.has_slowdown_files:
            flags.append(f"--slowdown-file={self.get_slowdown_file(server)}")
        # The partition rules identify the sockets of a server by its group ID.
        group_id = server.port if self._scenario.has_action("partition") else None
        server.process = self._start_process(server.name, "server", "run", *flags, group_id=group_id)

    def start_gateways(self, socket_paths: list[Path]) -> None:
        for path in socket_paths:
            path.unlink(missing_ok=True)
            self._start_process(path.stem, "gateway", "run", "--nbd-socket", path)
        for path in socket_paths:
            wait_for_listener(path)

    def find_crashed_processes(self) -> list[str]:
        """Describe the processes that a signal other than the runner's SIGKILL has ended."""
        return [
            f"{name} (signal {-process.returncode})"
            for process, name in self._process_names.items()
            if (process.poll() or 0) < 0 and process.returncode != -signal.SIGKILL
        ]

    def kill_processes(self) -> None:
        """Kill every local process at once, leaving Server.is_running unchanged."""
        for process in self._process_names:
            process.kill()
        for process in self._process_names:
            process.wait()

    def _start_process(self, name: str, *arguments: object, group_id: int | None = None) -> subprocess.Popen[bytes]:
        process = self.cli.start_process(self.directory / f"{name}.log", *arguments, group_id=group_id)
        self._process_names[process] = name
        return process
