"""A guest's ext4 and SQLite recover from snapshots that were taken while they wrote and servers were killed."""

import subprocess
from pathlib import Path

import pytest

from guest.machine import build_initramfs, run_guest
from guest.test_guest import POOL_NAME, VOLUME_MIB, import_file_system, make_blockdev_options
from harness.load import make_nbd_uri
from harness.local_cluster import run_local_cluster
from harness.nbd_clients import run_client


def count_recovered_transactions(directory: Path, uri: str) -> int:
    """Boot a guest from a copy, so that its own kernel replays the journal, and check the file system afterwards."""
    image = directory / "snapshot.raw"
    run_client("nbdcopy", uri, image)
    options = ("-blockdev", f"driver=file,node-name=disk0,filename={image}")
    with run_guest(directory / "initramfs.cpio", directory / "recovery.log", *options) as guest:
        guest.shut_down()
    subprocess.run(["e2fsck", "-f", "-n", image], check=True)
    return guest.list_counts("verified")[0]


@pytest.mark.guest
def test_file_system_and_database_recover_from_every_snapshot(binary: Path, tmp_path: Path) -> None:
    initramfs = build_initramfs(tmp_path)
    with run_local_cluster(binary, 8, 4, "--uncapped", "--capacity=512MiB") as cluster:
        import_file_system(tmp_path, cluster.create_volume(POOL_NAME, f"{VOLUME_MIB}MiB", iops=2000))
        bounds: dict[str, tuple[int, int]] = {}
        options = make_blockdev_options(f"server.type=unix,server.path={cluster.nbd_socket}")
        with run_guest(initramfs, tmp_path / "boot.log", *options) as guest:

            def wait_for_commit() -> int:
                guest.wait_for_output("committed", len(guest.list_counts("committed")) + 1)
                return guest.list_counts("committed")[-1]

            for name in ("healthy", "member-killed", "manager-killed", "rack-killed", "restarted"):
                pool = cluster.wait_for_healthy_pool(POOL_NAME)
                servers = cluster.cli.list_servers()
                member = min(set(pool["members"]) - {pool["manager"]})
                failed_servers = {
                    "member-killed": [member],
                    "manager-killed": [pool["manager"]],
                    "rack-killed": [other for other in servers if servers[other]["rack"] == servers[member]["rack"]],
                }.get(name, [])
                min_count = wait_for_commit()
                cluster.kill_processes(*failed_servers)
                cluster.cli.run("snapshot", "create", f"{POOL_NAME}/disk@{name}")
                bounds[name] = (min_count, wait_for_commit())
                cluster.start_processes()
            wait_for_commit()

        for name, (min_count, max_count) in bounds.items():
            uri = make_nbd_uri(cluster.nbd_socket, f"{POOL_NAME}/disk@{name}")
            assert min_count <= count_recovered_transactions(tmp_path, uri) <= max_count, name
