"""`cluster up` and `cluster down`."""

import os
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cli import Cli, CommandError
from harness.local_cluster import LocalCluster, run_local_cluster


def test_env_file_addresses_the_cluster_from_any_directory_name(
    binary: Path, tmp_path_factory: pytest.TempPathFactory
) -> None:
    directory = tmp_path_factory.mktemp("env") / "it's $HOME"
    with run_local_cluster(binary, 10, 2, directory=directory) as cluster:
        output = subprocess.check_output(
            ["sh", "-c", '. "$1/env" && "$0" cluster status', binary, directory], text=True
        )
        assert "10 up in 2 racks" in output
        assert (
            len({server["latency_ms"] for server in cluster.cli.list_servers().values() if server["rack"] == "rack-0"})
            == 5
        )


def test_restart_keeps_identities_and_can_add_servers(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    identities = {server["id"] for server in cluster.cli.list_servers().values()}
    cluster.stop_processes()
    with pytest.raises(CommandError, match=r"exited 2.*--racks 2 contradicts"):
        cluster.start_processes("--racks=2")
    cluster.start_processes("--servers=3", "--racks=3")
    assert {server["id"] for server in cluster.cli.list_servers().values()} == identities
    assert list(cluster.cli.list_pools()) == ["db"]

    cluster.kill_processes("gateway")
    cluster.start_processes("--servers=5", f"--http-listen=127.0.0.1:{cluster.base_port + 5}")
    assert len(cluster.cli.list_servers()) == 5


def test_join_adds_servers_to_an_existing_cluster(binary: Path, start_cluster: Callable[..., LocalCluster]) -> None:
    first = start_cluster(3, 3)
    with run_local_cluster(
        binary, 4, 4, f"--join=127.0.0.1:{first.base_port}", "--secret-file", first.directory / "secret"
    ):
        assert len(first.cli.list_servers()) == 7


def test_occupied_port_is_refused_before_anything_is_written(cli: Cli, tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(CommandError, match="already in use"):
        cli.run("cluster", "up", "--dir", tmp_path, "--servers=1", "--base-port", listener.getsockname()[1])
    assert list(tmp_path.iterdir()) == []


def test_down_ignores_a_reused_process_id(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "run").mkdir()
    (tmp_path / "run/server-0.pid").write_text(f"{os.getpid()}\n")
    assert "Stopped 0 processes" in cli.run("cluster", "down", "--dir", tmp_path)
