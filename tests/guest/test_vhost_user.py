"""A guest with the manual's vhost-user setups keeps a file system and a database consistent."""

import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from guest.machine import Guest, build_initramfs, find_documented_option, start_guest
from guest.test_gateway_restart import MANUAL, run_domain, wait_for_commits
from guest.test_guest import VOLUME_MIB, check_final_image, import_file_system
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.logs import wait_for_log_text
from harness.nbd_clients import run_client
from harness.waiting import wait_until

pytestmark = pytest.mark.guest

DOCUMENTED_PATH = "/run/fedpool/db-disk.sock"
# Above the timeout of a request to the cluster.
OUTAGE_S = 35
REPLAY_S = 3


@pytest.fixture
def cluster(binary: Path, tmp_path: Path) -> Iterator[LocalCluster]:
    with run_local_cluster(binary, 4, 4, "--uncapped", "--capacity=512MiB") as cluster:
        import_file_system(tmp_path, cluster.create_volume("db", f"{VOLUME_MIB}MiB"))
        cluster.cli.run("volume", "attach", "db/disk", "--vhost-user", cluster.directory / "disk.sock")
        yield cluster


def make_qemu_options(socket_path: Path) -> list[str]:
    return [
        *("-smp", "2", "-machine", find_documented_option("memory-backend=")),
        *("-object", find_documented_option("memory-backend-memfd,").replace("4G", "256M")),
        *("-chardev", find_documented_option("socket,id=disk0,").replace(DOCUMENTED_PATH, str(socket_path))),
        *("-device", find_documented_option("vhost-user-blk-pci,")),
    ]


def wait_for_progress(guest: Guest) -> None:
    guest.wait_for_output("committed", len(guest.list_counts("committed")) + 3)


def check_history(cluster: LocalCluster, directory: Path, *guests: Guest) -> None:
    guests[-1].shut_down()
    counts = [count for guest in guests for count in guest.list_counts("committed")]
    assert counts == sorted(set(counts)), "a committed transaction was rolled back"
    check_final_image(directory, make_nbd_uri(cluster.nbd_socket, "db/disk"), counts[-1])


def test_libvirt_guest_survives_gateway_restarts_and_sees_a_grown_volume(cluster: LocalCluster, tmp_path: Path) -> None:
    console_log = tmp_path / "console.log"
    ((memory_xml, disk_xml),) = re.findall(
        r"(<memoryBacking>.*</memoryBacking>)\n(<disk .*?</disk>)", MANUAL, re.DOTALL
    )
    with run_domain(tmp_path, memory_xml, disk_xml.replace(DOCUMENTED_PATH, str(cluster.directory / "disk.sock"))):
        cluster.cli.run("pool", "set", "db", f"--capacity={3 * VOLUME_MIB}MiB")
        for factor, signal_number in ((2, signal.SIGKILL), (3, signal.SIGTERM)):
            wait_for_commits(console_log)
            cluster.kill_processes("gateway", signal_number=signal_number)
            # The first change happens while the gateway is down.
            for is_gateway_step in (factor == 3, factor == 2):
                if is_gateway_step:
                    cluster.start_processes()
                    wait_for_commits(console_log)
                else:
                    cluster.cli.run("volume", "resize", "db/disk", f"--size={factor * VOLUME_MIB}MiB")
            wait_for_log_text(console_log, f"new size: {factor * VOLUME_MIB * 2048} 512-byte")
        wait_for_commits(console_log)
    assert not re.findall(r".*(?:I/O error|EXT4-fs error).*", console_log.read_text())


@pytest.mark.parametrize("is_exclusive", [False, True])
def test_guest_survives_crashes_and_an_outage(cluster: LocalCluster, tmp_path: Path, is_exclusive: bool) -> None:
    cluster.cli.run("volume", "set", "db/disk", f"--exclusive={is_exclusive}")
    options = make_qemu_options(cluster.directory / "disk.sock")
    with start_guest(build_initramfs(tmp_path), tmp_path / "console.log", *options) as guest:
        for _ in range(6):
            wait_for_progress(guest)
            cluster.kill_processes("gateway")
            cluster.start_processes()
        wait_for_progress(guest)
        cluster.kill_processes(*cluster.server_names)
        time.sleep(OUTAGE_S)
        cluster.start_processes()
        wait_for_progress(guest)
        check_history(cluster, tmp_path, guest)


@pytest.mark.parametrize("is_exclusive", [False, True])
@pytest.mark.parametrize("is_source_gateway_dead", [False, True])
def test_live_migration(
    cluster: LocalCluster, tmp_path: Path, is_source_gateway_dead: bool, is_exclusive: bool
) -> None:
    cluster.cli.run("volume", "set", "db/disk", f"--exclusive={is_exclusive}")
    initramfs, second_socket = build_initramfs(tmp_path), cluster.directory / "second.sock"
    uri = f"unix:{cluster.directory}/migration.sock"
    with ExitStack() as stack:
        gateway: subprocess.Popen[bytes] = cluster.cli.start_process(
            tmp_path / "second.log",
            "gateway",
            "run",
            "--name=second",
            f"--vhost-user=db/disk={second_socket}",
            f"--state-dir={tmp_path}",
        )
        stack.callback(stack.enter_context(gateway).kill)
        wait_until(second_socket.exists, "the second gateway")
        source_options = make_qemu_options(cluster.directory / "disk.sock")
        source = stack.enter_context(start_guest(initramfs, tmp_path / "source.log", *source_options))
        destination = stack.enter_context(
            start_guest(initramfs, tmp_path / "destination.log", *make_qemu_options(second_socket), "-incoming", uri)
        )
        wait_for_progress(source)
        if is_source_gateway_dead:
            cluster.kill_processes("gateway")
        if is_source_gateway_dead and is_exclusive:
            holder = cluster.cli.run_json("volume", "show", "db/disk")["holder"]
            cluster.cli.run("volume", "release", "db/disk", "--gateway", holder)
        source.run_monitor_command(f"migrate -d {uri}")
        wait_until(lambda: "status: completed" in source.run_monitor_command("info migrate"), "the migration")
        destination.wait_for_output("verified", 2)
        assert cluster.cli.run_json("volume", "show", "db/disk").get("holder") == ("second" if is_exclusive else None)
        # A source that has lost its gateway starts its device again, with the requests that were waiting.
        source.send_signal(signal.SIGSTOP)
        cluster.start_processes()
        check_history(cluster, tmp_path, source, destination)
        source.send_signal(signal.SIGCONT)
        wait_until(lambda: "disconnected" not in source.run_monitor_command("info chardev"), "the reconnection")
        time.sleep(REPLAY_S)
        uri = make_nbd_uri(cluster.nbd_socket, "db/disk")
        run_client("qemu-img", "compare", "-f", "raw", "-F", "raw", tmp_path / "final.raw", uri)
