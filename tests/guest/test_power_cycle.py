"""Servers in a guest lose its page cache, its shared memory and its boot ID in real power losses."""

import shlex
import subprocess
from pathlib import Path

import pytest

from guest.machine import build_initramfs, find_kernel
from harness.nbd_clients import run_client
from harness.waiting import wait_until

pytestmark = pytest.mark.guest

BOOT_TIMEOUT_S = 400


def run_boot(boot: str, initramfs: Path, disks: list[Path]) -> None:
    """Cut the power once power_cycle_init.sh has run the steps of `boot`."""
    console_log = initramfs.with_name(f"{boot}.log")
    command = [
        *shlex.split("qemu-system-x86_64 -accel tcg -cpu max -m 1024 -nodefaults -no-reboot -display none"),
        *("-serial", f"file:{console_log}", "-kernel", str(find_kernel()), "-initrd", str(initramfs)),
        *("-append", f"console=ttyS0 panic=-1 no_timer_check boot={boot}"),
        *(word for disk in disks for word in ("-drive", f"file={disk},format=raw,if=virtio,cache=unsafe")),
    ]
    console_log.touch()

    def has_passed() -> bool:
        return f"the {boot} boot has passed" in console_log.read_text(errors="replace")

    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: has_passed() or process.poll() is not None, f"the {boot} boot", BOOT_TIMEOUT_S)
        finally:
            process.kill()
    assert has_passed(), console_log.read_text(errors="replace")[-6000:]


def test_host_records_end_a_power_cycle_and_detect_a_restored_disk(binary: Path, tmp_path: Path) -> None:
    run_client("strip", "-o", tmp_path / "fedpool", binary)
    initramfs = build_initramfs(tmp_path, "power_cycle_init.sh", [tmp_path / "fedpool", Path("/usr/bin/qemu-io")])
    disks = {tmp_path / "data.img": "512M", tmp_path / "system.img": "16M"}
    for disk, size in disks.items():
        run_client("/sbin/mkfs.ext4", "-q", "-b", "4096", disk, size)
    for boot in ("first", "second", "third"):
        run_boot(boot, initramfs, list(disks))
