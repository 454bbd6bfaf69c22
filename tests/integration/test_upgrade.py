"""Rolling restarts and upgrades, and clusters that earlier versions have stored."""

import itertools
import os
import shutil
import signal
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from background_load import run_background_load
from harness import stored_cluster
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.logs import print_log_tails
from harness.nbd_clients import connect_libnbd
from harness.waiting import wait_for_listener

# Created by tools/store_cluster.py.
ARCHIVE_PATHS = sorted(Path(__file__).parents[1].glob("fixtures/cluster-*.tar.xz"))


def test_rolling_restart_causes_no_error_and_no_move(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(8, 4)
    uri = cluster.create_volume("db", "512MiB", iops=2000)
    members = cluster.wait_for_healthy_pool("db")["members"]
    with run_background_load(uri):
        for name in cluster.server_names:
            cluster.kill_processes(name, signal_number=signal.SIGTERM)
            cluster.start_processes()
            pool = cluster.wait_for_healthy_pool("db")
    assert pool["counters"]["started_move_count"] == 0, cluster.cli.run("pool", "events", "db")
    assert pool["members"] == members


def exchange_data(uris: list[str], expected: bytes) -> bytes:
    """Check `expected`, rewrite it through each gateway while the other one reads, and return the new contents."""
    for writer_uri, reader_uri in itertools.permutations(uris):
        with connect_libnbd(writer_uri) as writer, connect_libnbd(reader_uri) as reader:
            assert reader.pread(len(expected), 0) == expected
            data = os.urandom(len(expected))
            writer.zero(len(data), len(data))
            writer.pwrite(data, 0)
            writer.zero(10_000, 0)
            expected = bytes(10_000) + data[10_000:]
            assert reader.pread(len(expected), 0) == expected
    return expected


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_rolling_upgrade_from_the_previous_release(
    binary: Path, get_release_binary: Callable[[str], Path], version: str
) -> None:
    previous_binary = get_release_binary(version)
    with ExitStack() as stack:
        cluster = stack.enter_context(run_local_cluster(previous_binary, 8, 4, "--uncapped", "--capacity=512MiB"))
        stack.callback(print_log_tails, cluster.directory / "logs")
        cli, socket_paths = cluster.cli, [cluster.nbd_socket, cluster.directory / "new.sock"]
        for pool_name, copies in (("old", 3), ("new", 3), ("shared", 2)):
            cluster.create_volume(pool_name, "128MiB", copies=copies, iops=2000)
        cli.binary = binary
        log_path = cluster.directory / "logs/new-gateway.log"
        gateway = stack.enter_context(cli.start_process(log_path, "gateway", "run", "--nbd-socket", socket_paths[1]))
        stack.callback(gateway.kill)
        wait_for_listener(socket_paths[1])
        shared_uris = [make_nbd_uri(path, "shared/disk") for path in socket_paths]
        expected = exchange_data(shared_uris, bytes(8 << 20))

        with (
            run_background_load(make_nbd_uri(socket_paths[0], "old/disk")),
            run_background_load(make_nbd_uri(socket_paths[1], "new/disk")),
        ):
            for index, name in enumerate(cluster.server_names):
                cli.binary = binary
                cluster.kill_processes(name, signal_number=signal.SIGKILL if index % 2 else signal.SIGTERM)
                cluster.start_processes()
                # Each version administers the mixed fleet in turn, and replicas move between the versions.
                cli.binary = binary if index % 2 else previous_binary
                for pool_name in cli.list_pools():
                    cluster.wait_for_healthy_pool(pool_name)
                cluster.create_volume(f"pool-{index}", "8MiB")
                assert len(cli.run_json("volume", "list")) == 4 + index
                cli.run("server", "drain", cluster.server_names[-1 - index], "--wait", timeout_s=180)
                cli.run("server", "drain", cluster.server_names[-1 - index], "--cancel")
                expected = exchange_data(shared_uris, expected)
        cluster.kill_processes("gateway", *cluster.server_names)
        cluster.start_processes()
        exchange_data(shared_uris, expected)


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_opens_a_stored_cluster(binary: Path, tmp_path: Path, archive_path: Path) -> None:
    shutil.unpack_archive(archive_path, tmp_path)
    sector = b"x" * 512
    with stored_cluster.run_stored_cluster(binary, tmp_path) as cluster:
        for pool_name, copies in stored_cluster.COPIES_BY_POOL.items():
            assert cluster.wait_for_healthy_pool(pool_name)["target"]["copies"] == copies
            connection = nbd.NBD()
            connection.connect_uri(make_nbd_uri(cluster.nbd_socket, f"{pool_name}/disk"))
            connection.pwrite(sector, 0)
            assert connection.pread(connection.get_size(), 0) == sector + stored_cluster.make_expected_contents()[512:]
        cluster.cli.run("credential", "revoke", stored_cluster.CREDENTIAL_NAME)
