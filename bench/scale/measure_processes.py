"""Measure thousands of real server processes on this machine. Exit with 1 if a target is missed.

It counts all loopback traffic, so the machine must be otherwise idle. tools/ must be on PYTHONPATH.
"""

import argparse
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean

from harness.local_cluster import LocalCluster

BASE_PORT = 7100
RACK_SIZE = 400
SETTLE_DURATION_S = 40
IDLE_DURATION_S = 20
CREATION_CONCURRENCY = 32
UPPER_BOUNDS = {
    "up_1000_servers_s": 30,
    "empty_pss_mib": 5,
    "empty_core_percent": 0.2,
    "empty_sent_bytes_per_s": 5000,
    "create_pools_s": 60,
    "cluster_status_s": 1,
    "server_list_s": 3,
    "pool_list_s": 3,
    "with_pools_pss_mib": 5,
    "with_pools_core_percent": 0.2,
    "with_pools_sent_bytes_per_s": 5000,
}


def measure_duration(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def read_number_after(path: Path, label: str) -> int:
    return int(path.read_text().split(label)[1].split()[0])


def measure_idle_server(cluster: LocalCluster, prefix: str) -> dict[str, float]:
    """Return the means over all servers."""
    directories = [Path(f"/proc/{cluster.get_process_id(name)}") for name in cluster.server_names]

    def read_counters() -> tuple[float, float, float]:
        cpu_ns = mean(int((directory / "schedstat").read_text().split()[0]) for directory in directories)
        return time.monotonic(), cpu_ns, read_number_after(Path("/proc/self/net/dev"), "lo:") / len(directories)

    time.sleep(SETTLE_DURATION_S)
    before = read_counters()
    time.sleep(IDLE_DURATION_S)
    duration_s, cpu_ns, byte_count = (end - start for start, end in zip(before, read_counters(), strict=True))
    return {
        f"{prefix}_pss_mib": mean(read_number_after(path / "smaps_rollup", "Pss:") for path in directories) / 1024,
        f"{prefix}_core_percent": cpu_ns / 1e7 / duration_s,
        f"{prefix}_sent_bytes_per_s": byte_count / duration_s,
    }


def create_pools(cluster: LocalCluster, pool_count: int) -> None:
    def create_pool(index: int) -> None:
        cluster.cli.run("pool", "create", f"pool-{index}", "--capacity=64MiB", "--iops=100", "--p99=50ms")

    with ThreadPoolExecutor(CREATION_CONCURRENCY) as executor:
        list(executor.map(create_pool, range(pool_count)))


def measure_cluster(cluster: LocalCluster, pool_count: int) -> dict[str, float]:
    server_count = len(cluster.server_names)
    start = partial(cluster.start_processes, f"--base-port={BASE_PORT}", f"--racks={max(6, server_count // RACK_SIZE)}")
    figures = {"up_1000_servers_s": measure_duration(partial(start, "--servers=1000"))}
    for count in range(1000, server_count, 500):
        start(f"--servers={min(server_count, count + 500)}")
    figures |= measure_idle_server(cluster, "empty")
    figures["create_pools_s"] = measure_duration(partial(create_pools, cluster, pool_count))
    figures |= measure_idle_server(cluster, "with_pools")
    for command in (("cluster", "status"), ("server", "list"), ("pool", "list")):
        figures["_".join(command) + "_s"] = max(measure_duration(partial(cluster.cli.run, *command)) for _ in range(3))
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the fedpool binary")
    parser.add_argument("--servers", type=int, default=4000, help="at least 1000")
    parser.add_argument("--pools", type=int, default=4000)
    arguments = parser.parse_args()
    if arguments.servers < 1000:
        parser.error(f"--servers {arguments.servers} is below 1000")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="scale-") as directory:
        cluster = LocalCluster(arguments.binary, Path(directory), BASE_PORT, arguments.servers)
        try:
            figures = measure_cluster(cluster, arguments.pools)
        finally:
            cluster.stop_processes()
    missed_names = [name for name, bound in UPPER_BOUNDS.items() if figures[name] > bound]
    print(*(f"{name}={value:.4g}" for name, value in figures.items()), f"missed={missed_names}", sep="\n")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
