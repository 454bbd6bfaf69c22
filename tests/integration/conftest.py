"""Fixtures that run real clusters."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cli import Cli
from harness.local_cluster import LocalCluster, run_local_cluster

DEFAULT_FLAGS = ("--uncapped", "--capacity=512MiB")
LOG_TAIL_LINE_COUNT = 25


@pytest.fixture
def cli(binary: Path) -> Cli:
    """Runs commands that have no cluster."""
    return Cli(binary)


@pytest.fixture(scope="module")
def cluster(binary: Path) -> Iterator[LocalCluster]:
    """Eight servers in four racks, shared by the tests of a module. Use start_cluster to inject faults."""
    with run_local_cluster(binary, 8, 4, *DEFAULT_FLAGS) as local_cluster:
        yield local_cluster


def print_logs(cluster: LocalCluster) -> None:
    for path in sorted((cluster.directory / "logs").iterdir()):
        print(f"--- {path.name}", *path.read_text().splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")


@pytest.fixture
def start_cluster(binary: Path) -> Iterator[Callable[..., LocalCluster]]:
    """start_cluster(server_count, rack_count, *cluster_up_flags) returns a cluster that is private to the test."""
    with ExitStack() as cleanup:

        def start_private_cluster(server_count: int, rack_count: int, *flags: object) -> LocalCluster:
            cluster = cleanup.enter_context(
                run_local_cluster(binary, server_count, rack_count, *(flags or DEFAULT_FLAGS))
            )
            cleanup.callback(print_logs, cluster)
            return cluster

        yield start_private_cluster
