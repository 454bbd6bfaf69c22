"""Fixtures that run real clusters."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cli import Cli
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
