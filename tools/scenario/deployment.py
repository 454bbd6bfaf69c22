"""The servers and gateways of a run. Every host tracks all servers, and runs the processes of its share."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from harness.fleet import Fleet, Node
from harness.stop_points import DIRECTORY_VARIABLE, StopPoints
from scenario.hosts import HostGroup
from scenario.spec import Generation, Scenario

JOIN_ADDRESS_COUNT = 4


@dataclass
class IopsReduction:
    """A restart with fewer IOPS. Listings have the record of the former process until gossip has replaced it."""

    former_iops: int
    iops: int
    # The value of time.monotonic() after the first listing with at most `iops`.
    listing_time: float = math.inf


@dataclass
class Server:
    name: str
    generation: Generation
    rack_index: int
    host: str
    port: int
    # None if another runner has the server.
    node: Node | None
    is_running: bool = True
    is_draining: bool = False
    # Partitioned, or on a slow disk.
    is_impaired: bool = False
    iops_reduction: IopsReduction | None = None

    @property
    def is_active(self) -> bool:
        """Whether a healthy pool may keep a replica on this server."""
        return self.is_running and not self.is_draining and not self.is_impaired


class Deployment:
    """Assigns the servers of a scenario to hosts and ports. `fleet` runs those of this runner."""

    def __init__(self, scenario: Scenario, hosts: HostGroup, fleet: Fleet, base_port: int) -> None:
        self.scenario = scenario
        self.fleet = fleet
        self.cli = fleet.cli
        self.directory = fleet.log_directory
        self.servers: dict[str, Server] = {}
        self._hosts = hosts
        self._ports = {host: itertools.count(base_port) for host in hosts.addresses}
        self._rack_sizes: Counter[int] = Counter()
        # Scenarios measure the product's defaults.
        fleet.server_flags = {"emulate_device": True}
        fleet.gateway_flags = {}
        self.cli.set_write_cost(scenario.write_cost)
        if not scenario.has_action("slow_disk") and not fleet.has_simulated_hosts:
            fleet.server_flags["slowdown_file"] = None
        for generation in scenario.generations.values():
            for _ in range(generation.count):
                self.define_server(generation, len(self.servers) % scenario.rack_count)
        join_servers = list(self.servers.values())[:JOIN_ADDRESS_COUNT]
        self.cli.environment["FEDPOOL_JOIN"] = ",".join(f"{server.host}:{server.port}" for server in join_servers)
        self.stop_points = StopPoints(self.directory / "stop_points")
        if scenario.has_action("arm_stop_point"):
            self.cli.environment[DIRECTORY_VARIABLE] = str(self.stop_points.directory)

    def list_rack_hosts(self, rack_index: int) -> range:
        """Return host indices. A host serves a single rack if there are at least as many hosts as racks."""
        host_count = len(self._hosts.addresses)
        return range(rack_index % host_count, host_count, self.scenario.rack_count)

    def list_load_hosts(self) -> list[int]:
        """Return the indices of the hosts that run gateways and loads: those that no external partition cuts off."""
        indices = set(range(len(self._hosts.addresses)))
        for event in self.scenario.events:
            if event.action == "record_partition" and event.select:
                indices -= set(self.list_rack_hosts(event.select["rack_index"]))
        return sorted(indices | {0})

    def define_server(self, generation: Generation, rack_index: int) -> Server:
        """Assign a host and a port."""
        rack_hosts = self.list_rack_hosts(rack_index)
        host_index = rack_hosts[self._rack_sizes[rack_index] % len(rack_hosts)]
        self._rack_sizes[rack_index] += 1
        name, host = f"server-{len(self.servers)}", self._hosts.addresses[host_index]
        node = self.fleet.define_server(name, f"rack-{rack_index}") if host_index == self._hosts.index else None
        if node and self.fleet.has_simulated_hosts:
            host = node.host.address
        self.servers[name] = Server(name, generation, rack_index, host, self.allocate_port(host), node)
        return self.servers[name]

    def allocate_port(self, host: str) -> int:
        return self.fleet.allocate_port() if self.fleet.has_simulated_hosts else next(self._ports[host])

    def start_server(self, server: Server) -> None:
        server.is_running = True
        if not (node := server.node):
            return
        generation = server.generation
        node.flags |= {
            "name": server.name,
            "rack": f"rack-{server.rack_index}",
            "listen": f"{server.host}:{server.port}",
            "capacity": f"{generation.capacity_mib}MiB",
            "iops": generation.iops,
            "bandwidth": f"{generation.bandwidth_mib_s}MiB/s",
            "latency": f"{generation.latency_us}us",
        }
        if self.scenario.log_devices:
            self.fleet.add_log_device(node.name, generation.capacity_mib * 2**20 // 100)
        # The partition rules identify the sockets of a server by its group ID.
        node.group_id = server.port if self.scenario.has_action("partition") else None
        self.fleet.spawn_processes(node.name)

    def start_gateways(self, socket_paths: list[Path]) -> None:
        """Each path must be fleet.get_socket_path of its stem."""
        names = [path.stem for path in socket_paths]
        for name in set(names) - self.fleet.nodes.keys():
            self.fleet.define_gateway(name)
        self.fleet.start_processes(*names)

    def kill_processes(self) -> None:
        """Kill every local process at once, leaving Server.is_running unchanged."""
        self.fleet.kill_processes(*self.fleet.nodes)
