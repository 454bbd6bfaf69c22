"""Drains, repairs and raised targets in a fleet that is short of racks, capacity or IOPS."""

import os
import re
import signal
from collections.abc import Callable
from pathlib import Path

from background_load import run_background_load
from harness.cli import JsonObject
from harness.local_cluster import LocalCluster
from harness.logs import wait_for_log_text
from harness.waiting import wait_until
from test_pool_recovery import MIB, connect_volume

BLOCK_BYTES = 4096


def make_fleet_flags(capacity: str, iops: int = 5000) -> tuple[str, ...]:
    return f"--capacity={capacity}", f"--iops={iops}", "--bandwidth=200MiB/s", "--latency=100us"


def wait_for_reason(cluster: LocalCluster, pool_name: str, pattern: str) -> JsonObject:
    def get_degraded_pool() -> JsonObject | None:
        pool = cluster.cli.get_pool(pool_name)
        return pool if pool["state"] == "degraded" and re.search(pattern, "\n".join(pool["reasons"])) else None

    return wait_until(get_degraded_pool, f"pool {pool_name} to be degraded with a reason that matches {pattern!r}")


def test_blocked_drain_names_the_cause_keeps_every_copy_and_finishes_when_a_rack_returns(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(4, 4)
    cluster.kill_processes("server-3")
    uri, output_path = cluster.create_volume("db", "16MiB", iops=2000, p99="60s"), tmp_path / "output"
    with (
        run_background_load(uri),
        cluster.cli.start_process(output_path, "server", "drain", "server-0", "--wait") as drain,
    ):
        try:
            wait_for_log_text(output_path, "add servers in another rack")
            assert "server-0" in cluster.wait_for_healthy_pool("db")["members"]
            cluster.start_processes()
            wait_for_log_text(output_path, "drained; it can be stopped")
        finally:
            drain.kill()
    assert re.search(r"[1-9].* MiB left to move", output_path.read_text())
    assert cluster.wait_for_healthy_pool("db")["members"] == ["server-1", "server-2", "server-3"]


def test_repair_restores_copies_before_iops_and_the_iops_when_a_server_returns(
    start_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = start_cluster(5, 5, *make_fleet_flags("256MiB"))
    uri = cluster.create_volume("db", "16MiB", iops=10_500, p99="60s")
    with run_background_load(uri):
        cluster.kill_processes("server-4")
        wait_for_reason(cluster, "db", r"\A\d+ of \d+ shards have grants below the target.*lower --iops")
        cluster.start_processes()
        cluster.wait_for_healthy_pool("db")


def test_repair_takes_the_capacity_that_an_unmet_target_has_acquired(
    start_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = start_cluster(6, 6, *make_fleet_flags("140MiB"))
    uri = cluster.create_volume("db", "90MiB", iops=2000, p99="60s")
    cluster.create_volume("growing", "100MiB")
    cluster.cli.run("pool", "set", "growing", "--capacity=190MiB")
    wait_for_reason(cluster, "growing", "lower --capacity")
    wait_until(
        lambda: (cluster.cli.get_pool("growing")["granted"] or {}).get("capacity_bytes", 0) > 3 * 150 * MIB,
        "the raised target to take the spare capacity",
    )
    with run_background_load(uri):
        cluster.kill_processes("server-5")
        cluster.wait_for_healthy_pool("db", "server-5")
    cluster.cli.run("pool", "set", "growing", "--capacity=100MiB")
    cluster.wait_for_healthy_pool("growing", "server-5")


def test_returning_server_stores_only_the_writes_that_it_missed(start_cluster: Callable[..., LocalCluster]) -> None:
    # The other servers have no room for its replicas, so it keeps them however long the restart takes.
    cluster = start_cluster(4, 4, *make_fleet_flags("64MiB"))
    connection = connect_volume(cluster.create_volume("db", "68MiB", iops=4000, p99="60s"))
    for offset in range(0, 68 * MIB, MIB):
        connection.pwrite(os.urandom(MIB // 2), offset)
    cluster.wait_for_healthy_pool("db")
    cluster.kill_processes("server-3", signal_number=signal.SIGTERM)
    earlier_image = cluster.get_device_path("server-3").read_bytes()
    missed_blocks = {offset: os.urandom(BLOCK_BYTES) for offset in range(0, 68 * MIB, MIB + BLOCK_BYTES)}
    for offset, block in missed_blocks.items():
        connection.pwrite(block, offset)

    def list_changed_blocks() -> list[bytes]:
        image = cluster.get_device_path("server-3").read_bytes()
        ranges = (slice(offset, offset + BLOCK_BYTES) for offset in range(0, len(image), BLOCK_BYTES))
        return [image[block] for block in ranges if image[block] != earlier_image[block]]

    cluster.start_processes()
    wait_until(lambda: set(missed_blocks.values()) & set(list_changed_blocks()), "server-3 to store a missed write")
    cluster.wait_for_healthy_pool("db")
    # It holds about 25 MiB.
    assert len(list_changed_blocks()) * BLOCK_BYTES < 8 * MIB
