"""A cluster on this host, started with `fedpool cluster up`."""

import os
import select
import signal
import tempfile
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness import pools
from harness.cli import Cli, JsonObject
from harness.load import make_nbd_uri
from harness.ports import reserve_ports


class LocalCluster:
    """Its processes are named "gateway" and "server-INDEX". Each logs to directory/logs/NAME.log."""

    def __init__(self, binary: Path, directory: Path, base_port: int, server_count: int) -> None:
        self.directory = directory
        self.base_port = base_port
        self.server_names = [f"server-{index}" for index in range(server_count)]
        self.http_address = f"127.0.0.1:{base_port + server_count}"
        self.nbd_socket = directory / "nbd.sock"
        join = ",".join(f"127.0.0.1:{base_port + index}" for index in range(min(server_count, 5)))
        self.cli = Cli(binary, join, directory / "secret")

    def start_processes(self, *flags: object) -> None:
        """Start every process that is not running."""
        cli = Cli(self.cli.binary)
        cli.set_write_cost(self.cli.environment.get("FEDPOOL_WRITE_COST"))
        cli.run("cluster", "up", "--dir", self.directory, *flags, timeout_s=180)

    def stop_processes(self) -> None:
        self.cli.run("cluster", "down", "--dir", self.directory)

    def get_process_id(self, name: str) -> int:
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def get_device_path(self, name: str) -> Path:
        return max(self.directory.glob(f"**/{name}/*"), key=lambda path: path.stat().st_size)

    def get_evidence_paths(self, name: str) -> set[Path]:
        """Return the shared memory by which a running server recognizes its disk. A reboot deletes it."""
        words = Path(f"/proc/{self.get_process_id(name)}/maps").read_text().split()
        paths = {path for path in map(Path, words) if path.parent == Path("/dev/shm")}
        # The servers of a host share this one, to sync their host records together.
        return {path for path in paths if not path.name.startswith("fedpool-file-")}

    def send_signal(self, name: str, signal_number: int) -> None:
        os.kill(self.get_process_id(name), signal_number)

    def kill_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Signal all of the processes, then wait until they have exited."""
        descriptors = [os.pidfd_open(self.get_process_id(name)) for name in names]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal_number)
        for name, descriptor in zip(names, descriptors, strict=True):
            has_exited = select.select([descriptor], [], [], 60)[0]
            os.close(descriptor)
            if not has_exited:
                raise TimeoutError(f"{name} did not exit within 60 s of signal {signal_number}")

    def create_volume(self, pool_name: str, size: str = "64MiB", **target: Any) -> str:
        """Call pools.create_volume, and return the NBD URI."""
        return make_nbd_uri(self.nbd_socket, pools.create_volume(self.cli, pool_name, size, **target))

    def get_read_only_token(self) -> str:
        return self.cli.run("secret", "token", "--read-only").strip()

    def fetch_text(self, path: str) -> str:
        """Return the body of a GET request to the gateway."""
        headers = {"Authorization": f"Bearer {self.get_read_only_token()}"}
        request = urllib.request.Request(f"http://{self.http_address}{path}", headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            return str(response.read().decode())

    def get_dashboard_url(self) -> str:
        return f"http://{self.http_address}/#token={self.get_read_only_token()}"

    def wait_for_healthy_pool(self, pool_name: str, *excluded_servers: str) -> JsonObject:
        return pools.wait_for_healthy_pool(self.cli, pool_name, *excluded_servers)


@contextmanager
def run_local_cluster(
    binary: Path,
    server_count: int,
    rack_count: int,
    *flags: object,
    directory: Path | None = None,
    has_default_write_cost: bool = False,
) -> Iterator[LocalCluster]:
    """Run a cluster on free ports, by default in a temporary directory. `flags` are passed to `cluster up`."""
    with (
        tempfile.TemporaryDirectory(prefix="fedpool-") as temporary_directory,
        reserve_ports(server_count + 1) as base_port,
    ):
        cluster = LocalCluster(binary, directory or Path(temporary_directory), base_port, server_count)
        if has_default_write_cost:
            cluster.cli.set_write_cost(None)
        try:
            cluster.start_processes(
                f"--servers={server_count}",
                f"--racks={rack_count}",
                f"--base-port={base_port}",
                f"--http-listen={cluster.http_address}",
                *flags,
            )
            yield cluster
        finally:
            if (cluster.directory / "run").exists():
                cluster.stop_processes()
