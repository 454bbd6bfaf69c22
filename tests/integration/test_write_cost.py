"""Admission at the true write cost, and at a cost of 1."""

import re
from collections.abc import Iterator
from pathlib import Path

import nbd
import pytest

from harness.cli import Cli, CommandError
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.waiting import wait_until

FLEET_IOPS = 5000
FLAGS = ("--uncapped", "--capacity=512MiB", "--iops=1000", "--latency=1ms")
TARGET = ("--capacity=512MiB", "--p99=5s", "--write-percent=100")
LARGE_REQUEST_TARGET = ("--capacity=64MiB", "--iops=40", "--request-size=64KiB")


@pytest.fixture
def default_cluster(binary: Path) -> Iterator[LocalCluster]:
    with run_local_cluster(binary, 5, 5, *FLAGS, has_default_write_cost=True) as cluster:
        yield cluster


def wait_for_granted_iops(cli: Cli, expected_iops: float) -> None:
    wait_until(
        lambda: cli.run_json("cluster", "status")["granted"]["iops"] == pytest.approx(expected_iops, rel=0.01),
        f"granted IOPS of {expected_iops}",
    )


def test_grants_follow_the_request_size(default_cluster: LocalCluster) -> None:
    cli = default_cluster.cli
    handle = nbd.NBD()
    handle.connect_uri(default_cluster.create_volume("db", iops=300))
    handle.pwrite(b"x" * 4096, 0)
    write_cost = cli.list_servers()["server-0"]["write_cost"]
    assert write_cost > 2
    wait_for_granted_iops(cli, 150 + 450 * write_cost)
    assert cli.run_json("cluster", "status")["sold_iops"] == {
        "nominal": 600,
        "true": pytest.approx(150 + 450 * write_cost, rel=0.01),
    }
    cli.run("pool", "set", "db", "--request-size", "4 KiB")
    wait_for_granted_iops(cli, 150 + 450 * 1.5)
    assert default_cluster.wait_for_healthy_pool("db")["target"]["request_bytes"] == 4096
    assert handle.pread(4096, 0) == b"x" * 4096
    with pytest.raises(CommandError, match="--request-size must be from 4 KiB to 1 MiB"):
        cli.run("pool", "set", "db", "--request-size=2MiB")


def test_refusals_name_a_target_that_fits(default_cluster: LocalCluster) -> None:
    cli = default_cluster.cli
    with pytest.raises(CommandError, match="raise --p99 to at least") as refusal:
        cli.run("pool", "create", "large", *LARGE_REQUEST_TARGET, "--p99=10ms")
    p99_ms = re.findall(r"at least (\d+) ?ms", str(refusal.value))[0]
    cli.run("pool", "create", "large", *LARGE_REQUEST_TARGET, f"--p99={p99_ms}ms", "--dry-run")

    with pytest.raises(CommandError, match="loss of its largest rack") as refusal:
        cli.run("pool", "create", "db", *TARGET, "--iops=600")
    iops = re.findall(r"lower --iops to (\d+)", str(refusal.value))[0]
    cli.run("pool", "create", "db", *TARGET, f"--iops={iops}")
    wait_for_granted_iops(cli, 0.95 * FLEET_IOPS * 4 / 5)
    with pytest.raises(CommandError, match="loss of its largest rack"):
        cli.run("pool", "set", "db", "--iops=600")


def test_cost_of_1_only_warns_and_lasts_until_it_is_raised(default_cluster: LocalCluster) -> None:
    cli = default_cluster.cli
    default_cluster.stop_processes()
    default_cluster.start_processes("--write-cost=1")
    assert "may miss its p99" in cli.run("pool", "create", "large", *LARGE_REQUEST_TARGET, "--p99=10ms", "--dry-run")
    assert "no headroom" in cli.run("pool", "create", "db", *TARGET, "--iops=1400")
    assert re.search(
        r"Sold +20\d% of the IOPS at the true write cost, 84% at a cost of 1", cli.run("cluster", "status")
    )

    default_cluster.stop_processes()
    default_cluster.start_processes("--write-cost=auto")
    wait_until(lambda: "below the target" in str(cli.list_pools()["db"]["reasons"]), "a degraded pool")
    assert all(server["granted"]["iops"] <= server["advertised"]["iops"] for server in cli.list_servers().values())


@pytest.mark.parametrize("value", ["0.5", "many"])
def test_invalid_write_cost_is_a_usage_error(cli: Cli, tmp_path: Path, value: str) -> None:
    with pytest.raises(CommandError, match=r"--write-cost.* is not auto or a factor from 1 to 16"):
        cli.run("cluster", "up", "--dir", tmp_path / "fleet", "--write-cost", value)
