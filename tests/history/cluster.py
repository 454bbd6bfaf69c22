"""A fleet in which every server and gateway is a host of its own."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.fleet import Fleet, Node, run_fleet
from harness.load import make_nbd_uri
from scenario.deployment import Deployment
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
    node: Node

    def make_uri(self, pool_name: str, volume_name: str = "disk") -> str:
        return make_nbd_uri(self.socket_path, f"{pool_name}/{volume_name}")


class HistoryDeployment(Deployment):
    def __init__(self, scenario: Scenario, fleet: Fleet) -> None:
        super().__init__(scenario, SINGLE_RUNNER, fleet, BASE_PORT)
        self.cli.environment["TEST_SWITCH_NAME"] = "random_offload"
        self.gateways = []
        for index, count in enumerate(IO_THREAD_COUNTS):
            node = fleet.define_gateway(f"gateway-{index}", io_threads=count)
            node.flags["nbd_listen"] = f"{node.host.address}:{NBD_PORT}"
            self.gateways.append(Gateway(node.name, node.host.address, fleet.get_socket_path(node.name), node))


@contextmanager
def run_deployment(scenario: Scenario, binary: Path, log_directory: Path) -> Iterator[HistoryDeployment]:
    """Yield running servers and gateways with healthy pools, each of which has the volume "disk"."""
    with run_fleet(binary, has_simulated_hosts=True, log_directory=log_directory) as fleet:
        deployment = HistoryDeployment(scenario, fleet)
        setup = ScenarioRun(scenario, SINGLE_RUNNER, deployment)
        setup.start_fleet()
        setup.create_pools()
        fleet.start_processes(*(gateway.name for gateway in deployment.gateways))
        yield deployment
