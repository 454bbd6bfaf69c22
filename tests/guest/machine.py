"""Builds and boots the guest. Its programs are the host's, so the host must be x86-64."""

import re
import shlex
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness.nbd_clients import run_client
from harness.waiting import wait_until

SOURCE_DIRECTORY = Path(__file__).parent
REPOSITORY = SOURCE_DIRECTORY.parents[1]
KERNEL_DIRECTORY = REPOSITORY / "build/guest-kernel"
MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci", "virtio_blk"]


def build_initramfs(
    directory: Path,
    init_name: str = "init.sh",
    programs: Sequence[Path] = (Path("/usr/bin/sqlite3"),),
    modules: Sequence[str] = MODULES,
) -> Path:
    root = directory / "initramfs"
    sources = {"init": SOURCE_DIRECTORY / init_name, "bin/busybox": Path("/bin/busybox")}
    for program in programs:
        sources[f"usr/bin/{program.name}"] = program
        sources |= {path[1:]: Path(path) for path in re.findall(r"/\S+", run_client("ldd", program))}
    for index, name in enumerate(modules):
        sources[f"modules/{index}.ko"] = next(KERNEL_DIRECTORY.rglob(f"{name}.ko"))
    for name, source in sources.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, root / name)
    subprocess.run("find . | cpio --create --quiet --format=newc >../initramfs.cpio", shell=True, cwd=root, check=True)
    return directory / "initramfs.cpio"


def find_kernel() -> Path:
    return next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*"))


def find_documented_option(prefix: str) -> str:
    """Return the QEMU option value in docs/clients.md that starts with `prefix`."""
    text = (REPOSITORY / "docs/clients.md").read_text()
    return next(word for word in re.split(r"[\s`]", text) if word.startswith(prefix))


class Guest:
    def __init__(self, process: subprocess.Popen[bytes], monitor: socket.socket, console_log: Path) -> None:
        self._process = process
        self._monitor = monitor
        self._console_log = console_log

    def list_counts(self, name: str) -> list[int]:
        """Return the values that init.sh has printed for NAME_count."""
        return [int(value) for value in re.findall(rf"{name}_count=(\d+)\s", self._read_console())]

    def wait_for_output(self, name: str, line_count: int) -> None:
        def has_output() -> bool:
            has_exited = self._process.poll() is not None
            if len(self.list_counts(name)) >= line_count:
                return True
            assert not has_exited, self._read_console()[-3000:]
            return False

        wait_until(has_output, f"line {line_count} with {name}_count in {self._console_log}")

    def resume_after_io_error(self) -> None:
        self._monitor.sendall(b"cont\n")

    def run_monitor_command(self, command: str) -> str:
        """Return the output, which ends with the error for a second, unknown command."""
        marker = f"end-{time.monotonic_ns()}".encode()
        self._monitor.sendall(command.encode() + b"\n" + marker + b"\n")
        output = b""
        while b"unknown command: '" + marker not in output:
            data = self._monitor.recv(65536)
            assert data, self._read_console()[-3000:]
            output += data
        return output.decode(errors="replace")

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def shut_down(self) -> None:
        assert self._process.stdin
        self._process.stdin.write(b"stop\n")
        self.wait_for_output("unmounted", 1)

    def check_kernel_messages(self) -> None:
        assert not re.findall(r".*(?:I/O error|EXT4-fs error).*", self._read_console()), self._console_log

    def _read_console(self) -> str:
        return self._console_log.read_text(errors="replace")


@contextmanager
def run_guest(initramfs: Path, console_log: Path, *disk_options: str) -> Iterator[Guest]:
    """Yield a guest that has verified its NBD disk."""
    with start_guest(
        initramfs, console_log, *disk_options, "-device", find_documented_option("virtio-blk-pci,")
    ) as guest:
        guest.wait_for_output("verified", 1)
        yield guest


@contextmanager
def start_guest(initramfs: Path, console_log: Path, *options: str) -> Iterator[Guest]:
    """At the end, the guest loses power."""
    monitor, qemu_monitor = socket.socketpair()
    monitor.settimeout(120)
    descriptor = qemu_monitor.fileno()
    command = [
        *shlex.split("qemu-system-x86_64 -accel tcg -m 256 -nodefaults -no-reboot -display none -serial stdio"),
        *("-kernel", str(find_kernel()), "-initrd", str(initramfs)),
        *("-chardev", f"socket,id=monitor,fd={descriptor}", "-mon", "monitor"),
        *("-append", "console=ttyS0 panic=-1 no_timer_check"),
        *options,
    ]
    with (
        monitor,
        qemu_monitor,
        console_log.open("wb") as log,
        subprocess.Popen(
            command, bufsize=0, stdin=subprocess.PIPE, stdout=log, stderr=log, pass_fds=[descriptor]
        ) as process,
    ):
        try:
            guest = Guest(process, monitor, console_log)
            yield guest
            guest.check_kernel_messages()
        finally:
            process.kill()
