"""Starts the systems under test on loopback. Each function registers their shutdown with `stack`."""

import os
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from comparison.fio import COPY_COUNT, DEVICE_GIB, SERVER_COUNT, VOLUME_COUNT, VOLUME_MIB, System
from harness.cli import Cli
from harness.load import make_nbd_uri
from harness.ports import reserve_ports
from harness.waiting import wait_until


def _adopt_process(stack: ExitStack, process: subprocess.Popen[bytes]) -> int:
    stack.enter_context(process)
    stack.callback(process.kill)
    return process.pid


def start_fedpool(stack: ExitStack, directory: Path, binary: Path, flags: Sequence[str]) -> System:
    """Advertise more than the devices deliver, so that the shaper sets no limit. Every process gets `flags`."""
    base_port = stack.enter_context(reserve_ports(SERVER_COUNT))
    addresses = [f"127.0.0.1:{base_port + index}" for index in range(SERVER_COUNT)]
    cli = Cli(binary, ",".join(addresses), directory / "secret")
    cli.run("secret", "create", directory / "secret")
    socket_path = directory / "nbd.sock"
    commands = {"gateway": ["gateway", "run", f"--nbd-socket={socket_path}"]}
    for index, address in enumerate(addresses):
        name = f"server-{index}"
        commands[name] = [
            *("server", "run", f"--name={name}", f"--rack=rack-{index}", f"--listen={address}"),
            *(f"--data-dir={directory / name}", f"--capacity={DEVICE_GIB}GiB"),
            *("--iops=2000000", "--bandwidth=32GiB/s", "--latency=1ms", "--allocation=zeroed"),
        ]
    process_ids = [
        _adopt_process(stack, cli.start_process(directory / f"{name}.log", *command, *flags))
        for name, command in commands.items()
    ]
    wait_until(lambda: len(cli.list_servers()) == SERVER_COUNT, "the servers to start")
    cli.run("cluster", "init")
    capacity = f"--capacity={VOLUME_COUNT * VOLUME_MIB}MiB"
    cli.run("pool", "create", "bench", capacity, "--iops=4000000", "--p99=1s", f"--copies={COPY_COUNT}")
    export_names = [f"bench/volume-{index}" for index in range(VOLUME_COUNT)]
    for name in export_names:
        cli.run("volume", "create", name, f"--size={VOLUME_MIB}MiB")
    return System([f"ioengine=nbd uri={make_nbd_uri(socket_path, name)}" for name in export_names], process_ids)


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
