"""Servers with sparse disks, and gateways, on this host."""

import re
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path

from harness.endpoints import add_http_gateway
from harness.fleet import Flags, Fleet
from size.suite import GB, KIB, Options

NVME_FLAGS: Flags = {"iops": 100000, "bandwidth": "2GB/s", "latency": "100us", "emulate_device": True}
SSD_FLAGS: Flags = {"iops": 30000, "bandwidth": "500MB/s", "latency": "300us", "emulate_device": True}
START_TIMEOUT_S = 600


class MeasuredFleet(Fleet):
    """No process polls, so its CPU time measures its work."""

    def read_cpu_seconds(self, *names: str) -> float:
        paths = [
            path for name in names for path in Path(f"/proc/{self.nodes[name].process_id}").glob("task/*/schedstat")
        ]
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def read_peak_memory_bytes(self, name: str) -> int:
        return int(Path(f"/proc/{self.nodes[name].process_id}/status").read_text().split("VmHWM:")[1].split()[0]) * KIB

    def read_longest_step_cpu_ms(self) -> float:
        """Return the most CPU time of an event loop step of any server, in the last one to two minutes."""
        token = self.cli.run("secret", "token", "--read-only").strip()
        with closing(HTTPConnection(self.nodes["metrics-gateway"].address)) as connection:
            connection.request("GET", "/metrics/servers", headers={"Authorization": f"Bearer {token}"})
            metrics = connection.getresponse().read().decode()
        return 1e3 * max(
            map(float, re.findall(r"^fedpool_server_longest_step_cpu_seconds\S* (\S+)", metrics, re.MULTILINE))
        )


@contextmanager
def run_fleet(options: Options, server_count: int, rack_count: int, server_flags: Flags) -> Iterator[MeasuredFleet]:
    """Run an initialized cluster with the gateway "gateway". `server_flags` must give the capacity and the profile."""
    with ExitStack() as cleanup:
        fleet = MeasuredFleet(options.binary, cleanup)
        try:
            for index in range(server_count):
                fleet.define_server(f"server-{index}", f"rack-{index % rack_count}", slowdown_file=None, **server_flags)
            fleet.start_cluster()
            add_http_gateway(fleet, "metrics-gateway")
            yield fleet
        finally:
            if options.log_directory:
                output_directory = options.log_directory / f"{options.stored_bytes / GB:g}GB-{fleet.directory.name}"
                output_directory.mkdir(parents=True)
                for log_path in fleet.directory.glob("*.log"):
                    shutil.copy(log_path, output_directory)
