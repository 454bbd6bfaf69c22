"""Starts the systems under test on loopback. Each function registers their shutdown with `stack`."""

import os
import subprocess
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path

from comparison.fio import COPY_COUNT, DEVICE_GIB, SERVER_COUNT, VOLUME_COUNT, VOLUME_MIB, System
from harness.cli import Cli
from harness.load import make_nbd_uri
from harness.ports import reserve_ports
from harness.waiting import wait_until

MEDIUM_DIRECTORIES = {"disk": "/var/tmp", "tmpfs": "/dev/shm"}


def _adopt_process(stack: ExitStack, process: subprocess.Popen[bytes]) -> int:
    stack.enter_context(process)
    stack.callback(process.kill)
    return process.pid


class FedpoolCluster:
    """Servers that advertise more than their devices deliver, so that the shaper sets no limit.

    Every process gets `flags`.
    """

    def __init__(
        self, stack: ExitStack, directory: Path, binary: Path, server_count: int, flags: Sequence[str] = ()
    ) -> None:
        self._stack, self._directory, self._flags = stack, directory, flags
        base_port = stack.enter_context(reserve_ports(server_count))
        self._addresses = [f"127.0.0.1:{base_port + index}" for index in range(server_count)]
        self.process_ids: dict[str, int] = {}
        self.cli = Cli(binary, ",".join(self._addresses), directory / "secret")
        self.cli.run("secret", "create", directory / "secret")

    def start_gateway(self, name: str) -> Path:
        """Return the path of its NBD socket."""
        socket_path = self._directory / f"{name}.sock"
        self._start_process(name, "gateway", "run", f"--nbd-socket={socket_path}")
        wait_until(socket_path.exists, "the gateway to start")
        return socket_path

    def start_servers(self, *device_flags: str) -> None:
        for index, address in enumerate(self._addresses):
            name = f"server-{index}"
            self._start_process(
                name,
                *("server", "run", f"--name={name}", f"--rack=rack-{index}", f"--listen={address}", *device_flags),
                *(f"--data-dir={self._directory / name}", "--iops=2000000", "--bandwidth=32GiB/s", "--latency=1ms"),
            )
        wait_until(lambda: len(self.cli.list_servers()) == len(self._addresses), "the servers to start")
        self.cli.run("cluster", "init")

    def create_volumes(self, pool_name: str, volume_count: int, volume_mib: int) -> list[str]:
        """Create a pool that the volumes fill, and return their export names."""
        capacity = f"--capacity={volume_count * volume_mib}MiB"
        self.cli.run("pool", "create", pool_name, capacity, "--iops=4000000", "--p99=1s", f"--copies={COPY_COUNT}")
        export_names = [f"{pool_name}/volume-{index}" for index in range(volume_count)]
        for name in export_names:
            self.cli.run("volume", "create", name, f"--size={volume_mib}MiB")
        return export_names

    def describe_volumes(self, uris: Iterable[str], fio_options: str = "") -> System:
        return System([f"ioengine=nbd uri={uri} {fio_options}" for uri in uris], list(self.process_ids.values()))

    def _start_process(self, name: str, *command: str) -> None:
        process = self.cli.start_process(self._directory / f"{name}.log", *command, *self._flags)
        self.process_ids[name] = _adopt_process(self._stack, process)


def start_fedpool(stack: ExitStack, directory: Path, binary: Path, flags: Sequence[str]) -> System:
    cluster = FedpoolCluster(stack, directory, binary, SERVER_COUNT, flags)
    socket_path = cluster.start_gateway("gateway")
    cluster.start_servers(f"--capacity={DEVICE_GIB}GiB", "--allocation=zeroed")
    export_names = cluster.create_volumes("bench", VOLUME_COUNT, VOLUME_MIB)
    return cluster.describe_volumes(make_nbd_uri(socket_path, name) for name in export_names)


def start_peer(stack: ExitStack, directory: Path, script: Path) -> System:
    """Run `script start DIRECTORY`, which writes the files volumes, environment and run/*.pid there."""
    sizes = {"DEVICE_GIB": str(DEVICE_GIB), "VOLUME_COUNT": str(VOLUME_COUNT), "VOLUME_MIB": str(VOLUME_MIB)}
    stack.callback(subprocess.call, [script, "stop", directory])
    subprocess.check_call([script, "start", directory], env=os.environ | sizes)
    return System(
        (directory / "volumes").read_text().splitlines(),
        [int(path.read_text()) for path in directory.glob("run/*.pid")],
        dict(line.split("=", 1) for line in (directory / "environment").read_text().splitlines()),
    )


def start_null_server(stack: ExitStack, directory: Path, *, uses_tcp: bool) -> System:
    """Start an NBD server that stores nothing, to measure the cost of one network hop."""
    if uses_tcp:
        port = stack.enter_context(reserve_ports(1))
        uri, flags = f"nbd://127.0.0.1:{port}", ["--ipaddr=127.0.0.1", f"--port={port}"]
    else:
        uri, flags = make_nbd_uri(directory / "nbd.sock", ""), [f"--unix={directory / 'nbd.sock'}"]
    pid_path = directory / "pid"
    command = ["nbdkit", "--foreground", "--threads=1", f"--pidfile={pid_path}", *flags, "null", f"{VOLUME_MIB}M"]
    process_id = _adopt_process(stack, subprocess.Popen(command, stderr=subprocess.DEVNULL))
    wait_until(pid_path.exists, "nbdkit to start")
    return System([f"ioengine=nbd uri={uri}"] * (SERVER_COUNT if uses_tcp else VOLUME_COUNT), [process_id])


def describe_devices(directory: Path, *, is_tmpfs: bool) -> System:
    """Return one file per server, accessed durably in the fastest way."""
    engine = "ioengine=psync" if is_tmpfs else "ioengine=io_uring direct=1"
    volumes = [f"{engine} sync=dsync filename={directory / str(index)}" for index in range(SERVER_COUNT)]
    return System(volumes, queue_depth_factor=COPY_COUNT * VOLUME_COUNT // SERVER_COUNT)
