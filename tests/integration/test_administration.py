"""The commands that inspect and change a running cluster."""

import json
import socket
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cli import Cli, CommandError
from harness.local_cluster import LocalCluster
from harness.logs import wait_for_log_text
from harness.waiting import wait_until

MIB = 1 << 20


def get_granted_bytes(cli: Cli) -> int:
    return sum(server["granted"]["capacity_bytes"] for server in cli.list_servers().values())


def test_lists_servers_and_summarizes_the_fleet(cluster: LocalCluster) -> None:
    servers = cluster.cli.list_servers()
    assert sorted(servers) == cluster.server_names
    assert (servers["server-5"]["rack"], servers["server-5"]["state"]) == ("rack-1", "up")
    assert 0 < servers["server-5"]["advertised"]["capacity_bytes"] <= 512 * MIB
    assert len(cluster.cli.run("server", "list").splitlines()) == 1 + len(servers)
    assert "8 up in 4 racks" in cluster.cli.run("cluster", "status")
    assert "already initialized" in cluster.cli.run("cluster", "init")


def test_watch_prints_one_json_line_per_refresh(cluster: LocalCluster, tmp_path: Path) -> None:
    output_path = tmp_path / "output"
    with cluster.cli.start_process(output_path, "cluster", "status", "--watch", "--json") as process:
        try:
            wait_until(lambda: output_path.read_text().count("\n") >= 2, "two refreshes")
        finally:
            process.kill()
    assert len(json.loads(output_path.read_text().splitlines()[1])["racks"]) == 4


@pytest.mark.parametrize("flag", ["--http-listen", "--nbd-listen"])
def test_gateway_exits_if_its_address_is_in_use(cluster: LocalCluster, flag: str) -> None:
    with pytest.raises(CommandError, match=r"(?s)exited 1.*already in use"):
        cluster.cli.run("gateway", "run", flag, cluster.http_address)


def test_join_accepts_host_names_and_silent_addresses(cluster: LocalCluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        join = f"127.0.0.1:{silent_listener.getsockname()[1]}, localhost:{cluster.base_port + 7}"
        assert cluster.cli.run_json("cluster", "status", "--join", join)["server_counts"]["up"] == 8


def test_wrong_secret_is_named(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.cli.run("secret", "create", tmp_path / "secret")
    with pytest.raises(CommandError, match=r"exited 1.*secret"):
        cluster.cli.run("pool", "list", "--secret-file", tmp_path / "secret")


def test_pool_life_cycle(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(4, 4)
    cli = cluster.cli
    create = ("pool", "create", "db", "--capacity", "0.125 gib", "--iops=1,500", "--p99", "0.5s")
    assert "would fit" in cli.run(*create, "--dry-run")
    assert cli.list_pools() == {}

    assert "created" in cli.run(*create)
    pool = cluster.wait_for_healthy_pool("db")
    assert pool["target"] == {
        "capacity_bytes": 128 * MIB,
        "iops": 1500,
        "p99_ms": 500,
        "copies": 3,
        "write_percent": 50,
        "request_bytes": 16384,
    }
    assert pool["manager"] in pool["voters"]
    assert pool["members"][0] in cli.run("pool", "show", "db")
    wait_until(lambda: get_granted_bytes(cli) >= 3 * 128 * MIB, "the grants to be listed")
    assert "already exists" in cli.run(*create)
    with pytest.raises(CommandError, match=r"exited 1.*another target"):
        cli.run(*create, "--copies=2")

    cli.run("pool", "set", "db", "--iops=2k", "--write-percent=0")
    assert cli.list_pools()["db"]["target"] == pool["target"] | {"iops": 2000, "write_percent": 0}
    assert [event["kind"] for event in cli.run_json("pool", "events", "db")].count("target_changed") == 1

    cli.run("pool", "delete", "db")
    assert cli.list_pools() == {}
    wait_until(lambda: get_granted_bytes(cli) == 0, "the grants to be released")


@pytest.mark.parametrize(
    ("flags", "shortfall"),
    [
        ("--capacity=40TB --iops=100 --p99=1s", "capacity"),
        ("--capacity=8MiB --iops=9M --p99=1s", "IOPS"),
        ("--capacity=8MiB --iops=100 --p99=50us", "p99"),
        ("--capacity=8MiB --iops=100 --p99=1s --copies=5", "racks"),
    ],
)
@pytest.mark.parametrize("dry_run", ["--dry-run", "--dry-run=false"])
def test_target_that_does_not_fit_names_the_shortfall(
    cluster: LocalCluster, flags: str, shortfall: str, dry_run: str
) -> None:
    with pytest.raises(CommandError, match=f"exited 1.*{shortfall}"):
        cluster.cli.run("pool", "create", "large", *flags.split(), dry_run)
    assert "large" not in cluster.cli.list_pools()


def test_volume_life_cycle(cluster: LocalCluster) -> None:
    cli = cluster.cli
    cli.run("pool", "create", "volumes", "--capacity=64MiB", "--iops=100", "--p99=1s")
    cli.run("volume", "create", "volumes/a", "--size=1MB")
    assert "already exists" in cli.run("volume", "create", "volumes/a", "--size=1MB")
    cli.run("volume", "create", "volumes/b", "--size=16MiB")
    cli.run("volume", "resize", "volumes/a", "--size=48MiB")
    for command, cause in [
        ("create volumes/b --size=8MiB", "another size"),
        ("create volumes/c --size=1MiB", "capacity"),
        ("resize volumes/a --size=1MiB", "grow|shrink"),
        ("delete volumes/missing", "missing"),
        ("list missing", "missing"),
    ]:
        with pytest.raises(CommandError, match=f"exited .*({cause})"):
            cli.run("volume", *command.split())
    cli.run("volume", "delete", "volumes/b")
    assert [(volume["name"], volume["size_bytes"]) for volume in cli.run_json("volume", "list", "volumes")] == [
        ("volumes/a", 48 * MIB)
    ]
    assert "volumes/a" in cli.run("volume", "list")


def test_credential_life_cycle(cluster: LocalCluster) -> None:
    cluster.create_volume("tenant")
    key_line = cluster.cli.run("credential", "issue", "tenant/host")
    assert key_line.startswith("tenant+host:")
    assert cluster.cli.run("credential", "issue", "tenant/host") == key_line
    assert cluster.cli.run_json("credential", "list", "tenant") == ["host"]
    with pytest.raises(CommandError, match=r"exited 1.*hots"):
        cluster.cli.run("credential", "revoke", "tenant/hots")
    cluster.cli.run("credential", "revoke", "tenant/host")
    assert cluster.cli.run_json("credential", "list", "tenant") == []
    assert cluster.cli.run("credential", "issue", "tenant/host") != key_line


def test_server_is_removed_only_if_drained_or_stopped(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(8, 4)
    cluster.create_volume("db")
    drained, stopped, *_ = cluster.wait_for_healthy_pool("db")["members"]
    with pytest.raises(CommandError, match="running and not drained"):
        cluster.cli.run("server", "remove", drained)
    with pytest.raises(CommandError, match="'server-99' does not exist"):
        cluster.cli.run("server", "drain", drained, "server-99")
    assert cluster.cli.list_servers()[drained]["state"] not in ("draining", "drained")

    assert "drained; it can be stopped" in cluster.cli.run("server", "drain", drained, "--wait")
    assert drained not in cluster.cli.get_pool("db")["members"]
    cluster.kill_processes(stopped)
    with pytest.raises(CommandError, match="'server-99' does not exist"):
        cluster.cli.run("server", "remove", stopped, "server-99")
    assert stopped in cluster.cli.list_servers()
    cluster.cli.run("server", "remove", drained, stopped)
    wait_until(lambda: not {drained, stopped} & cluster.cli.list_servers().keys(), "the servers to leave the list")
    cluster.wait_for_healthy_pool("db", drained, stopped)
    wait_for_log_text(cluster.directory / f"logs/{drained}.log", "was removed from the cluster")
