"""The manual's procedures for the backup and the live migration of a QEMU guest."""

import json
import re
import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from guest.machine import REPOSITORY
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.nbd_clients import run_client
from harness.waiting import wait_until

pytestmark = pytest.mark.guest


class IdleGuest:
    """A QEMU without an operating system, whose monitor accesses the volume db/disk."""

    def __init__(self, stack: ExitStack, nbd_socket: Path, *flags: str) -> None:
        monitor, peer = map(stack.enter_context, socket.socketpair())
        command = (
            f"qemu-system-x86_64 -nodefaults -display none -m 32 -chardev socket,id=qmp,fd={peer.fileno()} "
            f"-mon qmp,mode=control -device virtio-blk-pci,drive=disk0,id=disk -blockdev "
            f"driver=nbd,node-name=disk0,server.type=unix,server.path={nbd_socket},export=db/disk"
        )
        process = stack.enter_context(subprocess.Popen([*command.split(), *flags], pass_fds=[peer.fileno()]))
        stack.callback(process.kill)
        self.kill_process = process.kill
        monitor.settimeout(60)
        self._monitor = stack.enter_context(monitor.makefile("rw"))
        self.run_command({"execute": "qmp_capabilities"})

    def run_command(self, command: dict) -> Any:
        print(json.dumps(command), file=self._monitor, flush=True)
        reply = next(reply for reply in map(json.loads, self._monitor) if reply.keys() & {"return", "error"})
        assert "error" not in reply, reply
        return reply["return"]

    def write_pattern(self, value: int, offset_mib: int) -> None:
        line = f'qemu-io -d disk/virtio-backend "write -P {value} {offset_mib}M 1M"'
        assert self.run_command({"execute": "human-monitor-command", "arguments": {"command-line": line}}) == ""


@pytest.fixture
def cluster(binary: Path) -> Iterator[LocalCluster]:
    with run_local_cluster(binary, 4, 4, "--uncapped", "--capacity=512MiB") as cluster:
        yield cluster


def test_backup_has_the_contents_at_its_start(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.create_volume("db", "64MiB")
    backup_path = tmp_path / "disk.qcow2"
    (text,) = re.findall(r'\{"execute":"drive-backup".*\}', (REPOSITORY / "docs/operations.md").read_text())
    command = json.loads(text)
    command["arguments"] |= {"target": str(backup_path), "speed": 1}
    with ExitStack() as stack:
        guest = IdleGuest(stack, cluster.nbd_socket)
        guest.write_pattern(1, 60)
        guest.run_command(command)
        guest.write_pattern(2, 60)
        guest.run_command({"execute": "block-job-set-speed", "arguments": {"device": "backup", "speed": 0}})
        wait_until(lambda: guest.run_command({"execute": "query-jobs"}) == [], "the end of the backup")
    run_client("qemu-io", "-c", "read -P 1 60M 1M", backup_path)


@pytest.mark.parametrize("is_exclusive", [False, True])
def test_live_migration_between_gateways(cluster: LocalCluster, tmp_path: Path, is_exclusive: bool) -> None:
    uri = cluster.create_volume("db", "64MiB")
    cluster.cli.run("volume", "set", "db/disk", f"--exclusive={is_exclusive}")
    second_socket, migration_uri = cluster.directory / "second.sock", f"unix:{cluster.directory}/migration.sock"
    with ExitStack() as stack:
        gateway = cluster.cli.start_process(
            tmp_path / "second.log", "gateway", "run", "--name=second", "--nbd-socket", second_socket
        )
        stack.callback(stack.enter_context(gateway).kill)
        wait_until(second_socket.exists, "the second gateway")
        source = IdleGuest(stack, cluster.nbd_socket)
        destination = IdleGuest(stack, second_socket, "-incoming", migration_uri)
        source.write_pattern(1, 0)
        source.run_command({"execute": "migrate", "arguments": {"uri": migration_uri}})
        wait_until(lambda: destination.run_command({"execute": "query-status"})["running"], "the end of the migration")
        if is_exclusive:
            # As libvirt does, while the destination's first write waits.
            threading.Timer(1, source.kill_process).start()
        destination.write_pattern(2, 1)
    run_client("qemu-io", "-f", "raw", "-c", "read -P 1 0 1M", "-c", "read -P 2 1M 1M", uri)
