"""QEMU's device survives the gateway restarts that overlap its start."""

import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from guest.machine import build_initramfs, start_guest
from guest.test_guest import VOLUME_MIB, import_file_system
from guest.test_vhost_user import check_history, make_qemu_options, wait_for_progress
from harness.local_cluster import LocalCluster, run_local_cluster

pytestmark = pytest.mark.guest

RECONNECTION_S = 3


@pytest.fixture
def cluster(binary: Path, tmp_path: Path) -> Iterator[LocalCluster]:
    with run_local_cluster(binary, 3, 3, "--uncapped", "--capacity=512MiB") as cluster:
        import_file_system(tmp_path, cluster.create_volume("db", f"{VOLUME_MIB}MiB"))
        cluster.cli.run("volume", "set", "db/disk", "--exclusive")
        cluster.cli.run("volume", "attach", "db/disk", "--vhost-user", cluster.directory / "disk.sock")
        yield cluster


def test_paused_guest_survives_gateway_restarts(cluster: LocalCluster, tmp_path: Path) -> None:
    options = make_qemu_options(cluster.directory / "disk.sock")
    with start_guest(build_initramfs(tmp_path), tmp_path / "console.log", *options) as guest:
        wait_for_progress(guest)
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            for restart_count in (0, 2):
                guest.run_monitor_command("stop")
                for _ in range(restart_count):
                    cluster.kill_processes("gateway", signal_number=signal_number)
                    cluster.start_processes()
                    time.sleep(RECONNECTION_S)
                if restart_count > 0:
                    guest.run_monitor_command("cont")
                    wait_for_progress(guest)
                cluster.kill_processes("gateway", signal_number=signal_number)
                guest.run_monitor_command("cont")
                cluster.start_processes()
                wait_for_progress(guest)
        check_history(cluster, tmp_path, guest)
