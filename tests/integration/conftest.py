"""Fixtures that run real clusters."""

import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cli import Cli
from harness.fleet import Fleet, run_fleet
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.logs import print_log_tails

DEFAULT_FLAGS = ("--uncapped", "--capacity=512MiB")


@pytest.fixture
def cli(binary: Path) -> Cli:
    """Runs commands that have no cluster."""
    return Cli(binary)


@pytest.fixture(scope="module")
def cluster(binary: Path) -> Iterator[LocalCluster]:
    """Eight servers in four racks, shared by the tests of a module. Use start_cluster to inject faults."""
    with run_local_cluster(binary, 8, 4, *DEFAULT_FLAGS) as local_cluster:
        yield local_cluster


@pytest.fixture(autouse=True)
def print_shared_cluster_logs(request: pytest.FixtureRequest) -> Iterator[None]:
    """pytest shows this output only for a failed test."""
    cluster = request.getfixturevalue("cluster") if "cluster" in request.fixturenames else None
    yield
    if cluster:
        print_log_tails(cluster.directory / "logs")


@pytest.fixture
def start_cluster(binary: Path) -> Iterator[Callable[..., LocalCluster]]:
    """start_cluster(server_count, rack_count, *cluster_up_flags) returns a cluster that is private to the test."""
    with ExitStack() as cleanup:

        def start_private_cluster(server_count: int, rack_count: int, *flags: object) -> LocalCluster:
            cluster = cleanup.enter_context(
                run_local_cluster(binary, server_count, rack_count, *(flags or DEFAULT_FLAGS))
            )
            cleanup.callback(print_log_tails, cluster.directory / "logs")
            return cluster

        yield start_private_cluster


def _provide_fleet(binary: Path, log_directory: Path, has_simulated_hosts: bool) -> Iterator[Fleet]:
    with run_fleet(binary, has_simulated_hosts, log_directory) as fleet:
        yield fleet
        print_log_tails(log_directory)
        assert not fleet.find_crashed_processes()


@pytest.fixture
def loopback_fleet(binary: Path, tmp_path: Path) -> Iterator[Fleet]:
    """An empty fleet on this machine. The logs stay in tmp_path."""
    yield from _provide_fleet(binary, tmp_path, has_simulated_hosts=False)


@pytest.fixture
def fleet(binary: Path, tmp_path: Path) -> Iterator[Fleet]:
    """An empty fleet in which each node has a simulated host. The logs stay in tmp_path."""
    if os.geteuid() != 0:
        pytest.skip("simulated hosts require root")
    yield from _provide_fleet(binary, tmp_path, has_simulated_hosts=True)
