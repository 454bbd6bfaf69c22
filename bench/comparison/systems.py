"""Starts the systems under test on loopback. Each function registers their shutdown with `stack`."""

import os
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from comparison.fio import COPY_COUNT, DEVICE_GIB, VOLUME_COUNT, VOLUME_MIB, System
from comparison.jobs import Topology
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

    Every process gets `flags`, and encrypts its links as it would between hosts.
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

    def start_gateway(self, name: str, *flags: str) -> Path:
        """Return the path of its NBD socket."""
        socket_path = self._directory / f"{name}.sock"
        self._start_process(name, "gateway", "run", f"--nbd-socket={socket_path}", *flags)
        wait_until(socket_path.exists, "the gateway to start")
        return socket_path

    def start_servers(self, *device_flags: str) -> None:
        for index, address in enumerate(self._addresses):
            name = f"server-{index}"
            self._start_process(
                name,
                *("server", "run", f"--name={name}", f"--rack=rack-{index}", f"--listen={address}", *device_flags),
                *(f"--data-dir={self._directory / name}", "--iops=20000000", "--bandwidth=320GiB/s", "--latency=1ms"),
            )
        wait_until(lambda: len(self.cli.list_servers()) == len(self._addresses), "the servers to start")
        self.cli.run("cluster", "init")

    def create_volumes(
        self, pool_name: str, volume_count: int, volume_mib: int, copy_count: int = COPY_COUNT
    ) -> list[str]:
        """Create a pool that the volumes fill, and return their export names."""
        capacity = f"--capacity={volume_count * volume_mib}MiB"
        self.cli.run("pool", "create", pool_name, capacity, "--iops=8000000", "--p99=1s", f"--copies={copy_count}")
        export_names = [f"{pool_name}/volume-{index}" for index in range(volume_count)]
        for name in export_names:
            self.cli.run("volume", "create", name, f"--size={volume_mib}MiB")
        return export_names

    def describe_volumes(self, uris: Sequence[str], fio_options: str = "") -> System:
        return System([f"ioengine=nbd uri={uri} {fio_options}" for uri in uris], dict(self.process_ids), uris=uris)

    def _start_process(self, name: str, *command: str) -> None:
        process = self.cli.start_process(
            self._directory / f"{name}.log", *command, "--encrypt-local-links", *self._flags
        )
        self.process_ids[name] = _adopt_process(self._stack, process)


def start_fedpool(
    stack: ExitStack, directory: Path, command: Sequence[str], topology: Topology, fill_percent: int
) -> System:
    """`command` is the binary and the flags of every process."""
    binary, *flags = command
    cluster = FedpoolCluster(stack, directory, Path(binary), topology.server_count, flags)
    socket_path = cluster.start_gateway("gateway", f"--threads={VOLUME_COUNT}")
    data_mib = VOLUME_COUNT * VOLUME_MIB * topology.copy_count // topology.server_count
    cluster.start_servers(f"--capacity={data_mib * 100 // fill_percent}MiB", "--allocation=zeroed")
    export_names = cluster.create_volumes("bench", VOLUME_COUNT, VOLUME_MIB, topology.copy_count)
    system = cluster.describe_volumes([make_nbd_uri(socket_path, name) for name in export_names])
    if "--vhost-user" not in cluster.cli.run("gateway", "run", "--help"):
        return system
    paths = [directory / f"vhost-{index}.sock" for index in range(VOLUME_COUNT)]
    for name, path in zip(export_names, paths, strict=True):
        cluster.cli.run("volume", "attach", name, f"--vhost-user={path}")
    return replace(system, vhost_uris=[f"vhost-user:{path}" for path in paths])


def start_peer(stack: ExitStack, directory: Path, script: Path) -> System:
    """Run `script start DIRECTORY`, which writes the files volumes, environment and run/*.pid there."""
    sizes = {"DEVICE_GIB": str(DEVICE_GIB), "VOLUME_COUNT": str(VOLUME_COUNT), "VOLUME_MIB": str(VOLUME_MIB)}
    stack.callback(subprocess.call, [script, "stop", directory])
    subprocess.check_call([script, "start", directory], env=os.environ | sizes)
    return System(
        (directory / "volumes").read_text().splitlines(),
        {path.stem: int(path.read_text()) for path in directory.glob("run/*.pid")},
        dict(line.split("=", 1) for line in (directory / "environment").read_text().splitlines()),
    )
