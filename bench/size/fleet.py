"""Servers with sparse disks, and gateways, on this host."""

import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path

from harness.cli import Cli
from harness.directories import choose_emulation_directory
from harness.load import make_nbd_uri
from harness.ports import reserve_ports
from harness.waiting import wait_for_listener, wait_until
from size.suite import GB, KIB, Options

NVME_FLAGS = ("--iops=100000", "--bandwidth=2GB/s", "--latency=100us", "--emulate-device")
SSD_FLAGS = ("--iops=30000", "--bandwidth=500MB/s", "--latency=300us", "--emulate-device")
JOIN_ADDRESS_COUNT = 4
START_TIMEOUT_S = 600


class Fleet:
    """Each process logs to directory/NAME.log. No process polls, so its CPU time measures its work."""

    def __init__(
        self, binary: Path, directory: Path, ports: range, rack_count: int, server_flags: tuple[str, ...]
    ) -> None:
        self.directory = directory
        self.server_names = [f"server-{index}" for index in range(len(ports))]
        join = ",".join(f"127.0.0.1:{port}" for port in ports[:JOIN_ADDRESS_COUNT])
        self.cli = Cli(binary, join, directory / "secret")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._ports = ports
        self._rack_count = rack_count
        self._server_flags = server_flags
        self._log_offsets: dict[str, int] = {}

    def start_server(self, name: str, *flags: str) -> None:
        index = self.server_names.index(name)
        self._start_process(
            name,
            "server",
            "run",
            f"--name={name}",
            f"--rack=rack-{index % self._rack_count}",
            f"--listen=127.0.0.1:{self._ports[index]}",
            f"--data-dir={self.directory / name}",
            "--allocation=sparse",
            "--busy-poll=0",
            *self._server_flags,
            *flags,
        )

    def wait_for_server(self, name: str) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while " serves " not in (log := self.read_log(name)):
            if self.processes[name].poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"{name} did not start: {log[-600:]}")
            time.sleep(0.01)

    def start_servers(self) -> None:
        for name in self.server_names:
            self.start_server(name)
        for name in self.server_names:
            self.wait_for_server(name)

    def start_gateway(self, name: str = "gateway", *flags: str) -> None:
        socket_path = self.get_socket_path(name)
        self._start_process(name, "gateway", "run", f"--nbd-socket={socket_path}", "--serial-poll=0", *flags)
        wait_for_listener(socket_path)

    def stop_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()

    def get_socket_path(self, gateway_name: str = "gateway") -> Path:
        return self.directory / f"{gateway_name}.sock"

    def get_uri(self, export_name: str, gateway_name: str = "gateway") -> str:
        return make_nbd_uri(self.get_socket_path(gateway_name), export_name)

    def get_device_path(self, name: str) -> Path:
        return self.directory / name / "device"

    def read_log(self, name: str) -> str:
        """Return the log since the latest start of the process."""
        return (self.directory / f"{name}.log").read_bytes()[self._log_offsets[name] :].decode()

    def read_cpu_seconds(self, *names: str) -> float:
        paths = [path for name in names for path in Path(f"/proc/{self.processes[name].pid}").glob("task/*/schedstat")]
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def read_peak_memory_bytes(self, name: str) -> int:
        return int(Path(f"/proc/{self.processes[name].pid}/status").read_text().split("VmHWM:")[1].split()[0]) * KIB

    def read_longest_step_cpu_ms(self) -> float:
        """Return the most CPU time of an event loop step of any server, in the last one to two minutes."""
        token = self.cli.run("secret", "token", "--read-only").strip()
        with closing(HTTPConnection("127.0.0.1", self._ports.stop)) as connection:
            connection.request("GET", "/metrics/servers", headers={"Authorization": f"Bearer {token}"})
            metrics = connection.getresponse().read().decode()
        return 1e3 * max(
            map(float, re.findall(r"^fedpool_server_longest_step_cpu_seconds\S* (\S+)", metrics, re.MULTILINE))
        )

    def _start_process(self, name: str, *arguments: str) -> None:
        log_path = self.directory / f"{name}.log"
        log_path.touch()
        self._log_offsets[name] = log_path.stat().st_size
        self.processes[name] = self.cli.start_process(log_path, *arguments)


@contextmanager
def run_fleet(options: Options, server_count: int, rack_count: int, *server_flags: str) -> Iterator[Fleet]:
    """Run an initialized cluster with the gateway "gateway". `server_flags` must give the capacity and the profile."""
    with (
        tempfile.TemporaryDirectory(prefix="fedpool-size-", dir=choose_emulation_directory()) as directory,
        reserve_ports(server_count + 1) as base_port,
    ):
        ports = range(base_port, base_port + server_count)
        fleet = Fleet(options.binary, Path(directory), ports, rack_count, server_flags)
        try:
            fleet.cli.run("secret", "create", fleet.directory / "secret")
            fleet.start_servers()
            fleet.cli.run("cluster", "init")
            wait_until(lambda: len(fleet.cli.list_servers()) == server_count, f"server_count={server_count}")
            fleet.start_gateway()
            fleet.start_gateway("metrics-gateway", f"--http-listen=127.0.0.1:{ports.stop}")
            yield fleet
        finally:
            fleet.stop_processes(*fleet.processes)
            if options.log_directory:
                output_directory = options.log_directory / f"{options.stored_bytes / GB:g}GB-{fleet.directory.name}"
                output_directory.mkdir(parents=True)
                for log_path in fleet.directory.glob("*.log"):
                    shutil.copy(log_path, output_directory)
