"""Usage per volume, labels, the list of gateways, dry runs and the exit code of `cluster status`."""

import json
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cli import CommandError
from harness.fleet import Fleet
from harness.local_cluster import LocalCluster
from harness.nbd_clients import run_client
from harness.waiting import wait_until

MIB = 1 << 20


def run_fio(uri: str, *options: str) -> tuple[Counter[str], float]:
    """Return its counts under the names of `volume show`, and its highest latency in milliseconds."""
    common = "--name=load --ioengine=nbd --rw=randrw --bsrange=512-256k --size=16M --iodepth=8 --output-format=json"
    output = run_client("fio", *common.split(), f"--uri={uri}", *options)
    job = json.loads(output[output.index("{") :])["jobs"][0]
    counts = Counter(
        read_count=job["read"]["total_ios"],
        write_count=job["write"]["total_ios"],
        read_bytes=job["read"]["io_bytes"],
        written_bytes=job["write"]["io_bytes"],
    )
    return counts, max(job[kind]["clat_ns"]["max"] for kind in ("read", "write")) / 1e6


def test_usage_equals_the_counts_of_fio_across_managers_and_gateways(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=5)
    fleet.add_gateway("second", name="second")
    export = fleet.create_volume("db", "16MiB")
    expected: Counter[str] = Counter()

    def wait_for_counts() -> None:
        def get_counts() -> dict[str, int]:
            volume = fleet.cli.run_json("volume", "show", export)
            return {key: volume[key] for key in expected}

        wait_until(lambda: get_counts() == expected, f"the counts {expected}")

    counts, max_latency_ms = run_fio(fleet.get_uri(export))
    expected += counts
    wait_for_counts()
    assert 0 < fleet.cli.run_json("volume", "show", export)["p99_ms"] <= 1.1 * max_latency_ms

    with ThreadPoolExecutor() as executor:
        load = executor.submit(
            run_fio, fleet.get_uri(export, "second"), "--time_based", "--runtime=20", "--thinktime=5ms"
        )
        wait_until(
            lambda: fleet.cli.run_json("volume", "show", export)["read_count"] > expected["read_count"], "a batch"
        )
        fleet.kill_processes(fleet.cli.get_pool("db")["manager"])
        expected += load.result()[0]
    assert expected["write_count"] > 1000
    wait_for_counts()

    # A gateway that stops records the requests of the clients that are still connected.
    handle = fleet.connect_volume(export)
    handle.pwrite(b"x" * 16 * MIB, 0)
    handle.pread(16 * MIB, 0)
    handle.trim(4 * MIB, 0)
    fleet.stop_processes("gateway")
    expected += Counter(write_count=1, written_bytes=16 * MIB, read_count=1, read_bytes=16 * MIB)
    wait_for_counts()
    wait_until(lambda: fleet.cli.run_json("volume", "usage", "db")[0]["used_bytes"] == 12 * MIB, "the used bytes")
    assert "12 MiB" in fleet.cli.run("volume", "usage", "db")


def test_gateway_list_has_idle_and_attached_gateways(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.gateway_flags["name"] = "busy"
    fleet.start_cluster(rack_count=3)
    fleet.add_gateway("idle", name="idle")
    handle = fleet.connect_volume(fleet.create_volume("db"))

    def list_gateways() -> list[tuple[object, ...]]:
        return [(row["name"], row["connection_count"], row["pools"]) for row in fleet.cli.run_json("gateway", "list")]

    wait_until(lambda: list_gateways() == [("busy", 1, ["db"]), ("idle", 0, [])], "both gateways")
    assert "busy" in fleet.cli.run("gateway", "list")
    handle.shutdown()
    fleet.stop_processes("idle")
    wait_until(lambda: list_gateways() == [("busy", 0, [])], "the stopped gateway to expire")


def test_labels(cluster: LocalCluster) -> None:
    cli = cluster.cli
    create_pool = ["pool", "create", "labelled", "--capacity=8MiB", "--iops=100", "--p99=5s"]
    create_volume = ["volume", "create", "labelled/disk", "--size=1MiB"]
    for create, name in ((create_pool, "labelled"), (create_volume, "labelled/disk")):
        for _ in range(2):
            cli.run(*create, "--label", "tenant=Müller, Söhne = Co", "--label= tier = gold ")
        with pytest.raises(CommandError, match="tier=gold"):
            cli.run(*create, "--label=tier=silver")
        cli.run(create[0], "set", name, "--label=tier=", "--label=order=7")
        for label in ("tier", "=x", "a b=c", "a=\t1\t2", "a=" + "x" * 256):
            assert cli.run_unchecked(create[0], "set", name, f"--label={label}").returncode == 2
        with pytest.raises(CommandError, match="the limit is 1024"):
            cli.run(create[0], "set", name, *(f"--label=k{index}={'x' * 255}" for index in range(4)))
        assert cli.run_json(create[0], "show", name)["labels"] == {"order": "7", "tenant": "Müller, Söhne = Co"}
        assert "order=7" in cli.run(create[0], "show", name)
    cli.run("pool", "set", "labelled", "--iops=200")
    cli.run("volume", "resize", "labelled/disk", "--size=2MiB")
    assert cli.get_pool("labelled")["labels"]["order"] == "7"
    for pool_argument in ([], ["labelled"]):
        assert cli.run_json("volume", "list", *pool_argument)[0]["labels"]["order"] == "7"


def test_dry_runs_change_nothing_and_predict_the_outcome(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(4, 4)
    cli = cluster.cli
    cluster.create_volume("db", "64MiB")
    pool = cluster.wait_for_healthy_pool("db")
    assert "Warning" not in cli.run("pool", "set", "db", "--capacity=128MiB", "--dry-run")
    assert "headroom" in cli.run("pool", "set", "db", "--capacity=520MiB", "--dry-run")
    assert "would fit" in cli.run("pool", "set", "db", "--iops=1", "--dry-run")
    for flag, message in (("--capacity=40TB", "degraded"), ("--copies=5", "rack"), ("--capacity=1MiB", "is below")):
        with pytest.raises(CommandError, match=message):
            cli.run("pool", "set", "db", flag, "--dry-run")
    assert cli.get_pool("db")["target"] == pool["target"]

    assert "no headroom" in cli.run("server", "drain", pool["members"][0], "--dry-run")
    with pytest.raises(CommandError, match="short of 1 rack"):
        cli.run("server", "drain", *pool["members"][:2], "--dry-run")
    assert {server["state"] for server in cli.list_servers().values()} == {"up"}

    cli.run("pool", "set", "db", "--capacity=128MiB")
    cli.run("server", "drain", pool["members"][0], "--wait")
    cluster.wait_for_healthy_pool("db", pool["members"][0])


def test_exit_code_of_cluster_status(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(7, 7)
    cluster.create_volume("db", "1MiB", copies=1)
    [member] = cluster.wait_for_healthy_pool("db")["members"]

    def wait_for_exit_code(exit_code: int, state: str) -> None:
        def has_state() -> bool:
            result = cluster.cli.run_unchecked("cluster", "status", "--check", "--json")
            return result.returncode == exit_code and json.loads(result.stdout)["state"] == state

        wait_until(has_state, f"exit code {exit_code}")
        cluster.cli.run("cluster", "status")

    wait_for_exit_code(0, "healthy")
    cluster.kill_processes(next(name for name in cluster.cli.list_servers() if name != member))
    wait_for_exit_code(3, "degraded")
    cluster.kill_processes(member)
    wait_for_exit_code(4, "unavailable")
