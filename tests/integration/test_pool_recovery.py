"""Pools lose their quorum, are interrupted while they are created or deleted, or fill the fleet."""

import mmap
import os
import re
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from background_load import run_background_load
from harness.blocks import find_stored_block
from harness.local_cluster import LocalCluster
from harness.logs import wait_for_log_text
from harness.pools import recover_cluster
from harness.waiting import wait_until

MIB = 1 << 20


def connect_volume(uri: str) -> nbd.NBD:
    connection = nbd.NBD()
    connection.connect_uri(uri)
    return connection


def sum_granted_bytes(cluster: LocalCluster) -> int:
    return sum(server["granted"]["capacity_bytes"] for server in cluster.cli.list_servers().values())


def corrupt_blocks(cluster: LocalCluster, data: bytes, block_indices: set[int], name: str = "server-0") -> None:
    """Change one byte in each of these blocks of `data`, on the disk of the server `name`."""
    with cluster.get_device_path(name).open("r+b") as file, mmap.mmap(file.fileno(), 0) as device:
        contents = bytes(device)
        for block_index in block_indices:
            offset = find_stored_block(contents, data[4096 * block_index :][:4096])
            assert offset is not None, f"block_index={block_index} is not on {name}"
            device[offset] ^= 0xFF
        device.flush()


def test_new_gateway_reads_without_manager_pool_quorum_or_directory(start_cluster: Callable[..., LocalCluster]) -> None:
    # Every server votes in the pool and in the directory. Only two replicas of the single shard survive.
    cluster = start_cluster(5, 5)
    uri, data = cluster.create_volume("db", "1MiB"), os.urandom(MIB)
    connect_volume(uri).pwrite(data, 0)
    survivors = cluster.wait_for_healthy_pool("db")["members"][:2]
    cluster.kill_processes("gateway", *set(cluster.server_names) - set(survivors))
    cluster.nbd_socket.unlink()
    log_path = cluster.directory / "logs" / "new-gateway.log"
    with cluster.cli.start_process(log_path, "gateway", "run", "--nbd-socket", cluster.nbd_socket) as gateway:
        try:
            wait_for_log_text(log_path, "serving NBD")
            assert connect_volume(uri).pread(MIB, 0) == data
        finally:
            gateway.kill()
    wait_until(lambda: re.search(r"Copies +3 +\?", cluster.cli.run("pool", "show", "db")), "an unknown copy count")
    assert wait_until(lambda: cluster.cli.get_pool("db"), "the status of the pool")["used_bytes"] is None


@pytest.mark.parametrize("is_standby_lost", [False, True])
def test_cluster_recover_rebuilds_shards_and_groups_without_a_majority(
    start_cluster: Callable[..., LocalCluster], is_standby_lost: bool
) -> None:
    cluster = start_cluster(8, 8)
    uri, data = cluster.create_volume("db", "1MiB"), os.urandom(MIB)
    connect_volume(uri).pwrite(data, 0)
    pool = cluster.wait_for_healthy_pool("db")
    lost_servers = [*pool["members"][:2], *set(pool["voters"]) - {*pool["members"], *pool["standbys"]}]
    lost_servers += pool["standbys"] if is_standby_lost else []
    assert 2 * len(set(lost_servers) & set(pool["voters"])) >= len(pool["voters"])
    if set(lost_servers) >= {f"server-{index}" for index in range(5)}:
        # All five default join addresses are lost, and a command needs one that answers.
        addresses = [f"127.0.0.1:{cluster.base_port + index}" for index in range(6)]
        cluster.cli.environment["FEDPOOL_JOIN"] = ",".join(addresses)
    cluster.kill_processes(*lost_servers)
    cluster.cli.run("server", "remove", *lost_servers)
    [planned_pool] = recover_cluster(cluster.cli)["pools"]
    assert planned_pool["shards"][0]["may_lack_known_writes"] == is_standby_lost
    cluster.wait_for_healthy_pool("db", *lost_servers)
    connection = connect_volume(uri)
    assert connection.pread(MIB, 0) == data
    connection.pwrite(data[::-1], 0)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
def test_interrupted_creations_and_deletions_leak_no_grant(
    start_cluster: Callable[..., LocalCluster], signal_number: int
) -> None:
    cluster = start_cluster(6, 6)
    uri = cluster.create_volume("db", "16MiB", iops=2000)

    def create_and_delete_pool(index: int) -> None:
        # With this many concurrent commands, the server is the manager of some pools in each phase.
        if index == 40:
            cluster.send_signal("server-5", signal_number)
        wait_until(lambda: cluster.create_volume(f"pool-{index}", "16MiB"), "a creation")
        wait_until(lambda: is_deleted_after_attempt(f"pool-{index}"), "a deletion")

    def is_deleted_after_attempt(pool_name: str) -> bool:
        cluster.cli.run_unchecked("pool", "delete", pool_name)
        return pool_name not in cluster.cli.list_pools()

    with run_background_load(uri):
        with ThreadPoolExecutor(20) as executor:
            list(executor.map(create_and_delete_pool, range(60)))
        if signal_number == signal.SIGSTOP:
            cluster.send_signal("server-5", signal.SIGCONT)
        cluster.start_processes()
    wait_until(lambda: sum_granted_bytes(cluster) == 3 * 16 * MIB, "the grants of the deleted pools to be released")
    assert list(cluster.cli.list_pools()) == ["db"]


def test_trim_and_delete_work_on_a_full_fleet(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, 3, "--uncapped", "--capacity=32MiB")
    uris = []
    for size_kib in (1 << exponent for exponent in range(15, 1, -1)):
        try:
            uris.append(cluster.create_volume(f"pool-{size_kib}", f"{size_kib}KiB"))
        except RuntimeError as error:
            if "does not fit" not in str(error):
                raise
    connections = [connect_volume(uri) for uri in uris]
    for connection in connections:
        connection.pwrite(os.urandom(connection.get_size()), 0)
    for connection in connections:
        connection.trim(4096, 0)
        assert connection.pread(4096, 0) == bytes(4096)
    assert connections
    for pool_name in cluster.cli.list_pools():
        cluster.cli.run("pool", "delete", pool_name, "--force")
    wait_until(lambda: sum_granted_bytes(cluster) == 0, "every grant to be released")


def test_scrub_repairs_blocks_that_no_tenant_reads(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, 3, "--uncapped", "--capacity=32MiB")
    uri, data = cluster.create_volume("db", "1MiB"), os.urandom(MIB)
    connect_volume(uri).pwrite(data, 0)
    block_indices = {0, 101, 255}
    corrupt_blocks(cluster, data, block_indices)

    def list_repaired_blocks() -> set[int]:
        log = (cluster.directory / "logs" / "server-0.log").read_text()
        return set(map(int, re.findall(r"repaired corrupt block (\d+)", log)))

    wait_until(lambda: list_repaired_blocks() == block_indices, f"the repair of block_indices={block_indices}")
    cluster.kill_processes("server-1", "server-2")
    cluster.cli.run("server", "remove", "server-1", "server-2")
    recover_cluster(cluster.cli)
    wait_until(lambda: cluster.cli.get_pool("db")["members"] == ["server-0"], "server-0 to hold the only copy")
    assert connect_volume(uri).pread(MIB, 0) == data


def test_repair_ends_although_the_last_write_has_no_intact_copy(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(6, 6)
    uri, data = cluster.create_volume("db", "1MiB", copies=2), os.urandom(8192)
    lost_name, corrupt_name = cluster.wait_for_healthy_pool("db")["members"]
    connection = connect_volume(uri)
    connection.pwrite(data[:4096], 0)
    connection.pwrite(data[4096:], 4096)
    cluster.kill_processes("gateway", lost_name)
    corrupt_blocks(cluster, data, {1}, corrupt_name)
    wait_until(lambda: cluster.cli.run("server", "remove", lost_name), f"the removal of {lost_name}")

    def is_repaired() -> bool:
        recover_cluster(cluster.cli, is_required=False)
        return lost_name not in cluster.cli.get_pool("db")["members"]

    wait_until(is_repaired, "the repair")


def test_corrupt_only_copy_is_an_error_until_it_is_overwritten(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(1, 1, "--uncapped", "--capacity=32MiB")
    connection, data = connect_volume(cluster.create_volume("db", "1MiB", copies=1, p99="60s")), os.urandom(MIB)
    connection.pwrite(data, 0)
    corrupt_blocks(cluster, data, {0})
    with pytest.raises(nbd.Error, match="EIO"):
        connection.pread(4096, 0)
    wait_until(lambda: "1 corrupt blocks on server-0" in cluster.cli.run("pool", "show", "db"), "the reason")
    connection.pwrite(data[:4096], 0)
    assert connection.pread(MIB, 0) == data
    cluster.wait_for_healthy_pool("db")
