"""The manual's setups for libvirt and for the kernel's NBD driver survive restarts of the gateway."""

import re
import shlex
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from guest.machine import REPOSITORY, build_initramfs, find_kernel
from guest.test_guest import VOLUME_MIB, import_file_system
from harness.local_cluster import run_local_cluster
from harness.logs import wait_for_log_text
from harness.nbd_clients import run_client
from harness.waiting import wait_until

pytestmark = pytest.mark.guest

MANUAL = (REPOSITORY / "docs/clients.md").read_text()
DOCUMENTED_EXPORT = "db/disk/5f0c9a7e31d4b286-1"
KERNEL_ARGUMENTS = "console=ttyS0 panic=-1 no_timer_check"


def test_kernel_device_survives_gateway_restarts(binary: Path, tmp_path: Path) -> None:
    (command,) = re.findall(r"qemu-nbd --connect.*\n.*", MANUAL)
    (tmp_path / "initramfs").mkdir()
    (tmp_path / "initramfs/connect.sh").write_text(command.replace(DOCUMENTED_EXPORT, "$EXPORT_NAME"))
    run_client("strip", "-o", tmp_path / "fedpool", binary)
    programs = [tmp_path / "fedpool", Path("/usr/bin/qemu-nbd"), Path("/sbin/mkfs.ext4")]
    console = run_client(
        *shlex.split("qemu-system-x86_64 -accel tcg -cpu max -m 1024 -nodefaults -no-reboot -display none"),
        *("-serial", "stdio", "-kernel", find_kernel(), "-append", KERNEL_ARGUMENTS),
        *("-initrd", build_initramfs(tmp_path, "kernel_device_init.sh", programs, ["nbd"])),
    )
    assert "verified_count=40" in console, console[-3000:]
    assert not re.findall(r".*(?:I/O error|EXT4-fs error).*", console)


@contextmanager
def run_domain(directory: Path, domain_xml: str, device_xml: str = "") -> Iterator[list[str]]:
    """Start the domain "guest" under a private, embedded libvirt driver, and yield the virsh command for it."""
    (directory / "libvirt/etc").mkdir(parents=True)
    (directory / "libvirt/etc/qemu.conf").write_text('security_driver = "none"\nstdio_handler = "file"\n')
    (directory / "domain.xml").write_text(f"""
        <domain type='qemu'>
          <name>guest</name>
          <memory unit='MiB'>256</memory>
          <os>
            <type arch='x86_64'>hvm</type>
            <kernel>{find_kernel()}</kernel>
            <initrd>{build_initramfs(directory)}</initrd>
            <cmdline>{KERNEL_ARGUMENTS}</cmdline>
          </os>
          <features><acpi/></features>
          <on_reboot>destroy</on_reboot>
          <devices><serial type='file'><source path='{directory}/console.log'/></serial>{device_xml}</devices>
          {domain_xml}
        </domain>""")
    # As root, the driver needs the accounts of the system daemon.
    as_nobody = ["env", f"HOME={directory}", "unshare", "--map-user=nobody", "--map-group=nogroup"]
    virsh = [*as_nobody, "virsh", "--connect", f"qemu:///embed?root={directory}/libvirt"]
    run_client(*virsh, "create", "--validate", directory / "domain.xml")
    try:
        yield virsh
    finally:
        subprocess.run([*virsh, "destroy", "guest"], check=False)


def wait_for_commits(console_log: Path) -> None:
    line_count = console_log.read_text().count("committed_count")
    wait_until(lambda: console_log.read_text().count("committed_count") > line_count + 2, "further commits")


@pytest.mark.parametrize("is_exclusive", [False, True])
def test_libvirt_guest_survives_gateway_restarts_and_sees_a_grown_volume(
    binary: Path, tmp_path: Path, is_exclusive: bool
) -> None:
    console_log = tmp_path / "console.log"

    with run_local_cluster(binary, 4, 4, "--uncapped", "--capacity=512MiB") as cluster:
        import_file_system(tmp_path, cluster.create_volume("db", f"{VOLUME_MIB}MiB"))
        cluster.cli.run("volume", "set", "db/disk", f"--exclusive={is_exclusive}")
        (disk_xml,) = re.findall(r"<commandline.*</commandline>", MANUAL, re.DOTALL)
        disk_xml = disk_xml.replace(DOCUMENTED_EXPORT, cluster.cli.run_json("volume", "show", "db/disk")["export"])
        with run_domain(tmp_path, disk_xml.replace("/run/fedpool/nbd.sock", str(cluster.nbd_socket))) as virsh:
            wait_for_commits(console_log)
            size_bytes = 2 * VOLUME_MIB << 20
            cluster.cli.run("pool", "set", "db", f"--capacity={size_bytes}B")
            cluster.cli.run("volume", "resize", "db/disk", f"--size={size_bytes}B")
            for signal_number in (signal.SIGKILL, signal.SIGTERM):
                wait_for_commits(console_log)
                cluster.kill_processes("gateway", signal_number=signal_number)
                cluster.start_processes()
            for command in re.findall(r"^virsh (.*)", MANUAL, re.MULTILINE):
                run_client(*virsh, *shlex.split(command.replace(str(200 << 30), str(size_bytes)), comments=True))
            wait_for_log_text(console_log, f"new size: {size_bytes // 512} 512-byte")
            wait_for_commits(console_log)
    assert not re.findall(r".*(?:I/O error|EXT4-fs error).*", console_log.read_text())
