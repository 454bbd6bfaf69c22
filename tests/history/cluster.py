"""A fleet in which every server and gateway is a host of its own."""

import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.cli import Cli
from harness.directories import choose_emulation_directory
from harness.load import make_nbd_uri
from harness.network import Network
from harness.waiting import wait_for_listener
from scenario.fleet import Fleet, Server
from scenario.hosts import HostGroup
from scenario.runner import ScenarioRun
from scenario.spec import Generation, Load, Pool, Scenario

BASE_PORT = 21000
NBD_PORT = 21999
# Of each gateway. In a test build, connections move to these threads and back many times a second.
IO_THREAD_COUNTS = [2, 1, 0]
SERVERS_PER_RACK = 2
SINGLE_RUNNER = HostGroup(["127.0.0.1"], 0, BASE_PORT)


def make_scenario(seed: int, rack_count: int, copy_counts: Sequence[int], volume_mib: int) -> Scenario:
    """Define one pool per copy count. The p99 target is lax, so that only redundancy decides a pool's state."""
    disk = Generation(
        "disk", rack_count * SERVERS_PER_RACK, 128 + 2 * volume_mib, iops=8000, bandwidth_mib_s=200, latency_us=300
    )
    unused_load = Load(rate_fraction=0, read_percent=0, block_sizes=[], zipf_theta=0, connections=0)
    pools = {
        f"copies-{copies}": Pool(
            volume_mib, iops=3000, p99_ms=60_000, copies=copies, write_percent=50, prefill_mib=0, load=unused_load
        )
        for copies in copy_counts
    }
    return Scenario("history", "", seed, 0, rack_count, {disk.name: disk}, pools, events=[], expect={})


@dataclass
class Gateway:
    name: str
    host: str
    socket_path: Path
    io_thread_count: int
    process: subprocess.Popen[bytes] | None = None

    def make_uri(self, pool_name: str, volume_name: str = "disk") -> str:
        return make_nbd_uri(self.socket_path, f"{pool_name}/{volume_name}")


class NetworkedFleet(Fleet):
    def __init__(self, scenario: Scenario, binary: Path, directory: Path, cleanup: ExitStack) -> None:
        self.scenario = scenario
        self.network = Network(cleanup)
        self._run_directory = Path(cleanup.enter_context(TemporaryDirectory(dir=choose_emulation_directory())))
        Cli(binary).run("secret", "create", directory / "secret")
        super().__init__(scenario, SINGLE_RUNNER, binary, directory / "secret", directory, BASE_PORT)
        cleanup.callback(self.kill_processes)
        self.has_slowdown_files = True
        self.cli.environment["TEST_SWITCH_NAME"] = "random_offload"
        self.gateways = [
            Gateway(f"gateway-{index}", self._add_host(), self._run_directory / f"gateway-{index}.sock", count)
            for index, count in enumerate(IO_THREAD_COUNTS)
        ]

    def _add_host(self) -> str:
        address = self.network.allocate_address()
        self.network.attach_host(address)
        return address

    def define_server(self, generation: Generation, rack_index: int) -> Server:
        server = super().define_server(generation, rack_index)
        server.host = self._add_host()
        return server

    def allocate_port(self, host: str) -> int:
        return super().allocate_port(SINGLE_RUNNER.addresses[0])

    def get_data_directory(self, server: Server) -> Path:
        return self._run_directory / server.name

    def start_server(self, server: Server, data_directory: Path | None = None) -> None:
        with self.network.enter_host(server.host):
            super().start_server(server, data_directory)

    def start_gateway(self, gateway: Gateway) -> None:
        flags = [
            f"--nbd-socket={gateway.socket_path}",
            f"--nbd-listen={gateway.host}:{NBD_PORT}",
            f"--io-threads={gateway.io_thread_count}",
        ]
        gateway.socket_path.unlink(missing_ok=True)
        with self.network.enter_host(gateway.host):
            gateway.process = self._start_process(gateway.name, "gateway", "run", *flags)
        wait_for_listener(gateway.socket_path)


@contextmanager
def run_fleet(scenario: Scenario, binary: Path, log_directory: Path) -> Iterator[NetworkedFleet]:
    """Yield a running fleet with healthy pools, each of which has the volume "disk"."""
    with ExitStack() as cleanup:
        fleet = NetworkedFleet(scenario, binary, log_directory, cleanup)
        setup = ScenarioRun(scenario, SINGLE_RUNNER, fleet)
        setup.start_fleet()
        setup.create_pools()
        for gateway in fleet.gateways:
            fleet.start_gateway(gateway)
        yield fleet
