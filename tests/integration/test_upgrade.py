"""Rolling restarts and upgrades, and clusters that earlier versions have stored."""

import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import nbd
import pytest

from background_load import run_background_load
from harness import stored_cluster
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster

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
