"""Servers and gateways that start, fail and restart one by one.

with run_fleet(binary, has_simulated_hosts=True) as fleet:
    fleet.start_cluster(rack_count=3)                    # r0s0, r1s0, r2s0 and "gateway"
    handle = fleet.connect_volume(fleet.create_volume("db"))
    with fleet.isolate_hosts("r0s0"):
        fleet.reboot_hosts("r1s0")
"""

import itertools
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import nbd

from harness import pools
from harness.cli import Cli, JsonObject
from harness.directories import MEMORY_DIRECTORY, choose_emulation_directory
from harness.hosts import Host, SimulatedHost
from harness.load import make_nbd_uri
from harness.network import ROUTER_ADDRESS, Network, PacketFilter, format_address_set
from harness.ports import reserve_ports
from harness.waiting import DEFAULT_TIMEOUT_S, is_listening, wait_until

JOIN_ADDRESS_COUNT = 5
FIRST_SIMULATED_PORT = 7100
RESERVED_PORT_COUNT = 20
# By name, with underscores: the value of a flag. True is a switch, and None omits the flag.
Flags = dict[str, Any]
# No process polls, so that many fleets can share the cores.
DEFAULT_SERVER_FLAGS: Flags = {
    "capacity": "512MiB",
    "iops": 20000,
    "bandwidth": "400MiB/s",
    "latency": "200us",
    "allocation": "sparse",
    "busy_poll": 0,
}
DEFAULT_GATEWAY_FLAGS: Flags = {"serial_poll": 0}


def format_flags(flags: Flags) -> list[str]:
    """A list of values repeats its flag."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
        for name, values in flags.items()
        for value in (values if isinstance(values, list) else [values])
        if value is not None
    ]


def copy_directory(source: Path, destination: Path) -> None:
    """Replace the contents of `destination`, but not the directory itself, as a restore from a backup does."""
    destination.mkdir(parents=True, exist_ok=True)
    for path in destination.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    subprocess.run(["cp", "--archive", "--sparse=always", f"{source}/.", destination], check=True)


@dataclass(eq=False)
class Node:
    """A server or a gateway. A change of a field applies from its next start."""

    name: str
    role: str
    host: Host
    port: int
    binary: Path
    # These override the flags that the fleet derives from the other fields.
    flags: Flags
    environment: dict[str, str] = field(default_factory=dict)
    # A command that executes the rest of its arguments, such as prlimit.
    command_prefix: list[str] = field(default_factory=list)
    group_id: int | None = None
    process: subprocess.Popen[bytes] | None = None
    log_offset: int = 0

    @property
    def address(self) -> str:
        return f"{self.host.address}:{self.port}"

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    @property
    def process_id(self) -> int:
        assert self.process, f"{self.name} has not been started"
        return self.process.pid


class Fleet:
    """Methods take the names of nodes. Each process logs to log_directory/NAME.log.

    With has_simulated_hosts, which requires root, each node gets a SimulatedHost unless it is given one, and the
    calling thread moves to their router. Otherwise all nodes run on this machine, at free loopback ports.
    """

    def __init__(
        self,
        binary: Path,
        cleanup: ExitStack,
        has_simulated_hosts: bool = False,
        log_directory: Path | None = None,
        directory: Path | None = None,
    ) -> None:
        """`directory` holds the disks, the sockets and the secret, which is created unless it exists."""
        self.cleanup = cleanup
        self.directory = directory or self._make_temporary_directory(choose_emulation_directory())
        self.log_directory = log_directory or self.directory
        self.secret_file = self.directory / "secret"
        self.cli = Cli(binary, secret_file=self.secret_file)
        self.nodes: dict[str, Node] = {}
        self.server_flags = dict(DEFAULT_SERVER_FLAGS)
        self.gateway_flags = dict(DEFAULT_GATEWAY_FLAGS)
        self.has_simulated_hosts = has_simulated_hosts
        self._system_directory = self._make_temporary_directory("/var/tmp")
        self._network = Network(cleanup) if has_simulated_hosts else None
        self._port_locks = cleanup.enter_context(ExitStack())
        self._ports = itertools.count(FIRST_SIMULATED_PORT) if has_simulated_hosts else self._reserve_ports()
        self._host_indexes = itertools.count()
        self._shared_memory_paths: set[Path] = set()
        self._process_names: dict[subprocess.Popen[bytes], str] = {}
        if not self.secret_file.exists():
            self.cli.run("secret", "create", self.secret_file)
        cleanup.callback(self._end_processes)

    @property
    def network(self) -> Network:
        assert self._network, "network faults require a fleet with has_simulated_hosts=True"
        return self._network

    # Defining nodes.

    def add_host(self) -> Host:
        name = f"host{next(self._host_indexes)}"
        if self._network:
            return SimulatedHost(self._network, name, self._system_directory / name, self.directory)
        return Host("127.0.0.1", self._system_directory / name)

    def allocate_port(self) -> int:
        return next(self._ports)

    def define_server(self, node_name: str, rack: str, host: Host | None = None, **flags: Any) -> Node:
        """Add a stopped server. The first JOIN_ADDRESS_COUNT are the join addresses, unless those have been set."""
        return self._define_node(node_name, "server", host, self.server_flags | {"rack": rack} | flags)

    def define_gateway(self, node_name: str, host: Host | None = None, **flags: Any) -> Node:
        return self._define_node(node_name, "gateway", host, self.gateway_flags | flags)

    def define_racks(self, rack_count: int, servers_per_rack: int = 1, **flags: Any) -> None:
        """Server r2s1 is server 1 of rack r2. `flags` also apply to the servers that are defined later."""
        self.server_flags |= flags
        for index, rack_index in itertools.product(range(servers_per_rack), range(rack_count)):
            self.define_server(f"r{rack_index}s{index}", f"r{rack_index}")

    def set_join_addresses(self, *names: str) -> None:
        """Applies to later commands and starts."""
        self.cli.environment["FEDPOOL_JOIN"] = ",".join(self.nodes[name].address for name in names)

    def list_server_names(self, *racks: str) -> list[str]:
        """Return the servers of `racks`, or all servers."""
        servers = [node for node in self.nodes.values() if node.role == "server"]
        return [node.name for node in servers if not racks or node.flags["rack"] in racks]

    # Starting nodes.

    def start_cluster(self, rack_count: int = 0, servers_per_rack: int = 1, **flags: Any) -> None:
        """Call define_racks, start all servers, initialize the cluster, and start the gateway "gateway"."""
        self.define_racks(rack_count, servers_per_rack, **flags)
        self.start_processes(*self.list_server_names())
        wait_until(lambda: self.cli.run("cluster", "init"), "cluster init")
        self.wait_for_servers(*self.list_server_names())
        self.add_gateway("gateway")

    def add_server(self, node_name: str, rack: str, host: Host | None = None, **flags: Any) -> Node:
        """Define and start a server, and wait until the cluster lists it."""
        node = self.define_server(node_name, rack, host, **flags)
        self.start_processes(node_name)
        self.wait_for_servers(node_name)
        return node

    def add_gateway(self, node_name: str, host: Host | None = None, **flags: Any) -> Node:
        node = self.define_gateway(node_name, host, **flags)
        self.start_processes(node_name)
        return node

    def spawn_processes(self, *names: str) -> None:
        """Start the processes, without waiting until they serve."""
        if "FEDPOOL_JOIN" not in self.cli.environment:
            self.set_join_addresses(*self.list_server_names()[:JOIN_ADDRESS_COUNT])
        for node in self._get_nodes(names):
            assert not node.is_running, f"{node.name} is already running"
            log_path = self.get_log_path(node.name)
            node.log_offset = log_path.stat().st_size if log_path.exists() else 0
            cli = self.get_cli(node.name)
            cli.command_prefix += node.command_prefix
            flags = format_flags(self._derive_flags(node) | node.flags)
            node.process = cli.start_process(log_path, node.role, "run", *flags, group_id=node.group_id)
            self._process_names[node.process] = node.name

    def start_processes(self, *names: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self.spawn_processes(*names)
        self.wait_for_processes(*names, timeout_s=timeout_s)

    def wait_for_processes(self, *names: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        for node in self._get_nodes(names):
            self._wait_for_start(node, timeout_s)

    # Faults of processes and hosts.

    def send_signal(self, signal_number: int, *names: str) -> None:
        for node in self._get_nodes(names):
            if node.process:
                self._record_shared_memory(node)
                node.process.send_signal(signal_number)

    def kill_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Signal all of the processes, then wait until they have exited."""
        self.send_signal(signal_number, *names)
        for node in self._get_nodes(names):
            if node.process:
                node.process.wait(DEFAULT_TIMEOUT_S)

    def stop_processes(self, *names: str) -> None:
        self.kill_processes(*names, signal_number=signal.SIGTERM)

    def restart_processes(self, *names: str) -> None:
        self.kill_processes(*names)
        self.start_processes(*names)

    def pause_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGSTOP, *names)
        for node in self._get_nodes(names):
            path = Path(f"/proc/{node.process_id}/status")
            wait_until(lambda: "T (stopped)" in path.read_text(), f"SIGSTOP of {node.name}", interval_s=0.005)  # noqa: B023

    def resume_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGCONT, *names)

    def cut_power(self, *names: str) -> list[str]:
        """Power off the hosts of the nodes, and return the nodes that ran there. The next start boots the host."""
        hosts = {node.host for node in self._get_nodes(names)}
        running_names = [node.name for node in self.nodes.values() if node.host in hosts and node.is_running]
        self.send_signal(signal.SIGSTOP, *running_names)
        for host in hosts:
            host.cut_power()
        self.kill_processes(*running_names)
        return running_names

    def reboot_hosts(self, *names: str) -> None:
        """Cut the power of the hosts, then start `names` and the other nodes that ran there."""
        self.start_processes(*dict.fromkeys([*names, *self.cut_power(*names)]))

    # Faults of the network. Each lasts until the end of a `with` block on its result, or until remove_rules.

    def isolate_hosts(self, *names: str) -> PacketFilter:
        """The hosts of the nodes reach only each other. fleet.cli does not reach them, but get_cli(NAME) does."""
        side = format_address_set({node.host.address for node in self._get_nodes(names)})
        return self.network.filter_packets(
            f"ip saddr {side} ip daddr != {side} drop", f"ip saddr != {side} ip daddr {side} drop"
        )

    def partition_hosts(self, left: Iterable[str], right: Iterable[str], is_one_way: bool = False) -> PacketFilter:
        """Drop the packets between two sets of nodes, or only those from `left` to `right`. fleet.cli reaches both."""
        pairs = itertools.product(self._get_nodes(left), self._get_nodes(right))
        links = {(source.host.address, destination.host.address) for source, destination in pairs}
        return self.network.drop_packets(links if is_one_way else links | {link[::-1] for link in links})

    def drop_operator_packets(self, name: str) -> PacketFilter:
        """Only fleet.cli and the test's own sockets lose the host of the node."""
        return self.network.drop_packets([(ROUTER_ADDRESS, self.nodes[name].host.address)])

    def drop_datagrams(self, name: str) -> PacketFilter:
        """The host of the node loses gossip, and keeps TCP."""
        address = self.nodes[name].host.address
        return self.network.filter_packets(*(f"ip {end} {address} ip protocol udp drop" for end in ("saddr", "daddr")))

    def limit_link_rate(self, name: str, mbit_s: int | None, is_uplink: bool = False) -> None:
        """Limit what the host of the node receives, or what it sends, until a call with None."""
        host = self.nodes[name].host
        link = "eth0" if is_uplink else self.network.get_link_name(host.address)
        queue = f"tbf rate {mbit_s}mbit burst 128k latency 50ms" if mbit_s else "pfifo"
        prefix = host.get_command_prefix() if is_uplink else []
        subprocess.run([*prefix, "tc", "qdisc", "replace", "dev", link, "root", *queue.split()], check=True)

    # Disks. The server must be stopped, or for copy_disk paused.

    def get_data_directory(self, name: str) -> Path:
        return Path(self.nodes[name].flags.get("data_dir") or self.directory / "data" / name)

    def get_device_path(self, name: str) -> Path:
        return self.get_data_directory(name) / "device"

    def add_log_device(self, name: str, size_bytes: int) -> Path:
        """Create the file unless it exists, with at least 1 MiB. It is copied and destroyed with the disk."""
        path = self.get_data_directory(name) / "log-device"
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("ab") as file:
            file.truncate(max(size_bytes, 2**20))
        self.nodes[name].flags["log_device"] = path
        return path

    def copy_disk(self, name: str) -> Path:
        """Return a new copy of the data directory, for restore_disk or as the flag data_dir of a server."""
        (self.directory / "data").mkdir(exist_ok=True)
        copy = Path(tempfile.mkdtemp(prefix=f"{name}-copy-", dir=self.directory / "data"))
        copy_directory(self.get_data_directory(name), copy)
        return copy

    def restore_disk(self, name: str, copy: Path) -> None:
        copy_directory(copy, self.get_data_directory(name))

    def destroy_disks(self, *names: str) -> None:
        """Kill the servers and delete their data. A later start has an empty disk."""
        self.kill_processes(*names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name))

    def set_disk_slowdown(self, name: str, factor: int) -> None:
        """The server needs the flag emulate_device. It applies the factor within 250 ms."""
        assert self.nodes[name].flags.get("emulate_device"), f"{name} has no emulated device"
        (self.directory / f"{name}.slowdown").write_text(str(factor))

    # Clients.

    def get_cli(self, name: str) -> Cli:
        """Return a Cli that runs on the host of the node, with its binary and environment."""
        node = self.nodes[name]
        cli = Cli(node.binary)
        # Unlike the flag, the variable suits earlier releases too.
        host_environment = {"FEDPOOL_HOST_RECORD_DIR": str(node.host.host_record_directory)}
        cli.environment = self.cli.environment | host_environment | node.environment
        cli.command_prefix = node.host.get_command_prefix()
        return cli

    def create_volume(self, pool_name: str, size: str = "64MiB", iops: int = 4000, **target: Any) -> str:
        """Call pools.create_volume, and wait until the pool is healthy."""
        export_name = pools.create_volume(self.cli, pool_name, size, iops=iops, **target)
        self.wait_for_healthy_pool(pool_name)
        return export_name

    def get_socket_path(self, gateway_name: str = "gateway") -> Path:
        return self.directory / f"{gateway_name}.sock"

    def get_uri(self, export_name: str, gateway_name: str = "gateway") -> str:
        return make_nbd_uri(self.get_socket_path(gateway_name), export_name)

    def connect_volume(self, export_name: str, gateway_name: str = "gateway") -> nbd.NBD:
        handle = nbd.NBD()
        handle.set_strict_mode(handle.get_strict_mode() & ~nbd.STRICT_ALIGN)
        handle.connect_uri(self.get_uri(export_name, gateway_name))
        return handle

    # Observing.

    def wait_for_healthy_pool(
        self, pool_name: str, *excluded_servers: str, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> JsonObject:
        return pools.wait_for_healthy_pool(self.cli, pool_name, *excluded_servers, timeout_s=timeout_s)

    def wait_for_servers(self, *names: str, state: str = "up", timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Wait until `server list` shows a server in `state` at the address of each node."""
        expected = {(node.address, state) for node in self._get_nodes(names)}
        wait_until(
            lambda: expected <= {(row["address"], row["state"]) for row in self.cli.run_json("server", "list")},
            f"{names} to be {state}",
            timeout_s,
        )

    def get_log_path(self, name: str) -> Path:
        return self.log_directory / f"{name}.log"

    def read_log(self, name: str) -> str:
        """Return the log since the latest start of the process."""
        return self.get_log_path(name).read_bytes()[self.nodes[name].log_offset :].decode(errors="replace")

    def find_crashed_processes(self) -> list[str]:
        """Describe the processes that a signal other than SIGKILL has ended."""
        return [
            f"{name} (signal {-process.returncode})"
            for process, name in self._process_names.items()
            if (process.poll() or 0) < 0 and process.returncode != -signal.SIGKILL
        ]

    def _get_nodes(self, names: Iterable[str]) -> list[Node]:
        return [self.nodes[name] for name in names]

    def _define_node(self, name: str, role: str, host: Host | None, flags: Flags) -> Node:
        assert name not in self.nodes, f"{name} is already defined"
        self.nodes[name] = Node(name, role, host or self.add_host(), self.allocate_port(), self.cli.binary, flags)
        return self.nodes[name]

    def _derive_flags(self, node: Node) -> Flags:
        if node.role == "gateway":
            return {"nbd_socket": self.get_socket_path(node.name)}
        return {
            "name": node.name,
            "listen": node.address,
            "data_dir": self.get_data_directory(node.name),
            "slowdown_file": self.directory / f"{node.name}.slowdown" if node.flags.get("emulate_device") else None,
        }

    def _wait_for_start(self, node: Node, timeout_s: float) -> None:
        def has_started() -> bool:
            if not node.is_running:
                raise RuntimeError(f"{node.name} has exited: {self.read_log(node.name)[-600:]}")
            if node.role == "gateway":
                return is_listening(self.get_socket_path(node.name))
            return " serves " in self.read_log(node.name)

        wait_until(has_started, f"the start of {node.name}", timeout_s, interval_s=0.01)

    def _make_temporary_directory(self, parent: str) -> Path:
        return Path(self.cleanup.enter_context(tempfile.TemporaryDirectory(prefix="fedpool-", dir=parent)))

    def _reserve_ports(self) -> Iterator[int]:
        while True:
            first_port = self._port_locks.enter_context(reserve_ports(RESERVED_PORT_COUNT))
            yield from range(first_port, first_port + RESERVED_PORT_COUNT)

    def _record_shared_memory(self, node: Node) -> None:
        """On this machine, the files by which a server recognizes its disk would outlive the fleet."""
        if not self._network and node.is_running:
            with suppress(OSError):
                paths = map(Path, Path(f"/proc/{node.process_id}/maps").read_text().split())
                self._shared_memory_paths |= {path for path in paths if path.parent == Path(MEMORY_DIRECTORY)}

    def _end_processes(self) -> None:
        self.kill_processes(*self.nodes)
        for path in self._shared_memory_paths:
            path.unlink(missing_ok=True)


@contextmanager
def run_fleet(binary: Path, has_simulated_hosts: bool = False, log_directory: Path | None = None) -> Iterator[Fleet]:
    """Yield an empty fleet. Afterwards, kill its processes and delete its disks."""
    with ExitStack() as cleanup:
        yield Fleet(binary, cleanup, has_simulated_hosts, log_directory)
