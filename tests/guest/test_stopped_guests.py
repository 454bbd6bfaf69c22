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
from harness.waiting import wait_until
from integration.vhost_front_end import wait_for_kept_socket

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
                wait_for_kept_socket(cluster.get_process_id("gateway"))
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


def test_saved_guest_sees_a_resize(cluster: LocalCluster, tmp_path: Path) -> None:
    initramfs, options = build_initramfs(tmp_path), make_qemu_options(cluster.directory / "disk.sock")
    state_path, console_log = tmp_path / "guest.state", tmp_path / "restored.log"
    with start_guest(initramfs, tmp_path / "saved.log", *options) as guest:
        wait_for_progress(guest)
        guest.run_monitor_command("stop")
        guest.run_monitor_command(f'migrate "exec:cat >{state_path}"')
        wait_until(lambda: "completed" in guest.run_monitor_command("info migrate"), "the saved state")
    cluster.cli.run("pool", "set", "db", f"--capacity={2 * VOLUME_MIB}MiB")
    cluster.cli.run("volume", "resize", "db/disk", f"--size={2 * VOLUME_MIB}MiB")
    with start_guest(initramfs, console_log, *options, "-incoming", f"exec:cat {state_path}") as guest:
        wait_until(lambda: "inmigrate" not in guest.run_monitor_command("info status"), "the restoration")
        guest.run_monitor_command("cont")
        wait_for_progress(guest)
        size_message = f"new size: {2 * VOLUME_MIB * 2048} 512-byte"
        wait_until(lambda: size_message in console_log.read_text(), "the guest's message with the new size")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="QEMU drops the dirty log when its socket closes")
def test_migration_survives_the_loss_of_its_gateway(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.cli.run("volume", "set", "db/disk", "--exclusive=false")
    initramfs, options = build_initramfs(tmp_path), make_qemu_options(cluster.directory / "disk.sock")
    state_path = tmp_path / "guest.state"
    with start_guest(initramfs, tmp_path / "source.log", *options) as guest:
        wait_for_progress(guest)
        guest.run_monitor_command("migrate_set_parameter max-bandwidth 1")
        guest.run_monitor_command(f'migrate -d "exec:cat >{state_path}"')
        wait_for_progress(guest)
        cluster.kill_processes("gateway")
        guest.run_monitor_command("migrate_set_parameter max-bandwidth 1000")
        wait_until(lambda: "completed" in guest.run_monitor_command("info migrate"), "the migration")
    cluster.start_processes()
    with start_guest(initramfs, tmp_path / "destination.log", *options, "-incoming", f"exec:cat {state_path}") as guest:
        guest.wait_for_output("verified", 2)
