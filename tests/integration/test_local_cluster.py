"""`cluster up` and `cluster down`."""

import os
import shutil
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cli import Cli, CommandError
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.ports import reserve_ports
from harness.waiting import wait_until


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


def test_restart_skips_removed_servers_until_they_are_erased(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(7, 7)
    cluster.create_volume("db")
    # server-0 records its removal before the restart, and server-1 learns of it afterwards.
    cluster.cli.run("server", "drain", "server-0", "--wait")
    cluster.kill_processes("server-1")
    cluster.cli.run("server", "remove", "server-0", "server-1")
    wait_until(lambda: "erase its" in (cluster.directory / "logs/server-0.log").read_text(), "server-0 to exit")
    cluster.wait_for_healthy_pool("db", "server-0", "server-1")
    cluster.stop_processes()
    cluster.start_processes()
    cluster.wait_for_healthy_pool("db", "server-0", "server-1")

    shutil.rmtree(cluster.directory / "data/server-0")
    cluster.start_processes()
    expected_names = set(cluster.server_names) - {"server-1"}
    wait_until(lambda: cluster.cli.list_servers().keys() == expected_names, "server-0 to be listed again")


def test_join_adds_servers_to_an_existing_cluster(binary: Path, start_cluster: Callable[..., LocalCluster]) -> None:
    first = start_cluster(3, 3)
    with run_local_cluster(
        binary, 4, 4, f"--join=127.0.0.1:{first.base_port}", "--secret-file", first.directory / "secret"
    ):
        wait_until(lambda: len(first.cli.list_servers()) == 7, "gossip to reach the first servers")


def test_occupied_port_is_refused_before_anything_is_written(cli: Cli, tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(CommandError, match="already in use"):
        cli.run("cluster", "up", "--dir", tmp_path, "--servers=1", "--base-port", listener.getsockname()[1])
    assert list(tmp_path.iterdir()) == []


def test_down_ignores_a_reused_process_id(cli: Cli, tmp_path: Path) -> None:
    (tmp_path / "run").mkdir()
    (tmp_path / "run/server-0.pid").write_text(f"{os.getpid()}\n")
    assert "Stopped 0 processes" in cli.run("cluster", "down", "--dir", tmp_path)


@pytest.mark.parametrize("server_index", range(1, 6))
def test_down_stops_every_process_of_a_killed_up(cli: Cli, tmp_path: Path, server_index: int) -> None:
    directory = tmp_path / "f"
    with reserve_ports(8) as base_port:
        flags = ("--dir", directory, "--servers=8", "--racks=4", "--capacity=32MiB", f"--base-port={base_port}")
        with cli.start_process(tmp_path / "up.log", "cluster", "up", *flags) as process:
            # Without a delay, so that the signal arrives while this server is being started.
            while process.poll() is None and not (directory / f"logs/server-{server_index}.log").exists():
                pass
            process.kill()
        assert "Stopped 0 " not in cli.run("cluster", "down", "--dir", directory)
        assert "Stopped 0 " in cli.run("cluster", "down", "--dir", directory)


def test_failed_growth_is_not_saved(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, 3)
    # The port of the fourth server is that of the gateway's HTTP listener.
    with pytest.raises(CommandError, match="cannot listen"):
        cluster.start_processes("--servers=4")
    cluster.start_processes("--servers=3")
