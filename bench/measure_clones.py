"""Measures clones on real processes of this machine, with sparse disks. Prints one line per figure."""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.waiting import wait_until
from measure_snapshots import format_range, get_cpu_seconds, measure_duration_s, run_fio

CLONE_COUNT = 500
DATA_MIB = 256
REPEAT_COUNT = 5
READ_OPTIONS = {
    "4 KiB at depth 32": ("--rw=randread", "--io_size=128m"),
    "4 KiB at depth 1": ("--rw=randread", "--io_size=16m", "--iodepth=1"),
    "1 MiB at depth 4": ("--rw=read", "--bs=1m", "--iodepth=4", "--loops=2"),
}


def create_image(cluster: LocalCluster) -> None:
    """db/image@base has 10 GiB, of which DATA_MIB are written. db/plain has as much data, and no snapshot."""
    cluster.cli.run("pool", "create", "db", "--capacity=5200GiB", "--iops=50000", "--p99=5s")
    for name in ("image", "plain"):
        cluster.cli.run("volume", "create", f"db/{name}", "--size=10GiB")
        uri = make_nbd_uri(cluster.nbd_socket, f"db/{name}")
        run_fio(uri, "--rw=write", "--bs=1m", f"--size={DATA_MIB}m", "--iodepth=4", "--refill_buffers")
    cluster.cli.run("snapshot", "create", "db/image@base")


def measure_creation(cluster: LocalCluster) -> None:
    def create_clones(indices: range, concurrency: int) -> None:
        with ThreadPoolExecutor(concurrency) as executor:
            list(
                executor.map(lambda index: cluster.cli.run("volume", "clone", "db/image@base", f"db/{index}"), indices)
            )

    for concurrency in (1, 8):
        duration_s = measure_duration_s(create_clones, range(CLONE_COUNT), concurrency)
        usages = cluster.cli.run_json("volume", "usage", "db")
        used_bytes = sum(usage["used_bytes"] for usage in usages if "source" in usage)
        print(f"{CLONE_COUNT} clones of 10 GiB, {concurrency} commands at a time: {duration_s:.1f} s, {used_bytes=}")
        for index in range(CLONE_COUNT):
            cluster.cli.run("volume", "delete", f"db/{index}", "--force")


def run_readers(uris: list[str], options: tuple[str, ...]) -> int:
    """Return the number of requests."""
    with ThreadPoolExecutor(len(uris)) as executor:
        return sum(executor.map(lambda uri: run_fio(uri, f"--size={DATA_MIB}m", *options), uris))


def compare_readers(cluster: LocalCluster, uris_by_case: dict[str, list[str]], options: tuple[str, ...]) -> None:
    """Alternates between the cases. The CPU time is that of the servers and the cluster's own gateway."""
    rates: dict[str, list[float]] = {name: [] for name in uris_by_case}
    cpu_times: dict[str, list[float]] = {name: [] for name in uris_by_case}
    for _ in range(REPEAT_COUNT):
        for name, uris in uris_by_case.items():
            start_time, start_cpu_s = time.monotonic(), get_cpu_seconds(cluster)
            request_count = run_readers(uris, options)
            rates[name].append(request_count / (time.monotonic() - start_time))
            cpu_times[name].append(1e6 * (get_cpu_seconds(cluster) - start_cpu_s) / request_count)
    for name in uris_by_case:
        print(f"  {name}: {format_range(rates[name], 'IOPS')}; {format_range(cpu_times[name], 'us of CPU')}")


def measure_reads(cluster: LocalCluster) -> None:
    cluster.cli.run("volume", "clone", "db/image@base", "db/clone")
    for title, options in READ_OPTIONS.items():
        print(f"reads of {title}")
        uris = {name: [make_nbd_uri(cluster.nbd_socket, f"db/{name}")] for name in ("plain", "clone")}
        compare_readers(cluster, uris, options)
    duration_s = measure_duration_s(cluster.cli.run, "volume", "flatten", "db/clone", "--wait")
    print(f"flattening of 10 GiB with {DATA_MIB} MiB of data: {duration_s:.1f} s")


def measure_gateways(cluster: LocalCluster) -> None:
    for name in ("a", "b"):
        cluster.cli.run("volume", "clone", "db/image@base", f"db/{name}")
    with tempfile.TemporaryDirectory() as directory:
        first, second = cluster.nbd_socket, Path(directory) / "nbd.sock"
        with cluster.cli.start_process(Path(directory) / "log", "gateway", "run", f"--nbd-socket={second}") as gateway:
            wait_until(second.exists, "the second gateway")
            print("two readers of 4 KiB at depth 32")
            uris = {
                f"{title} on {count}": [make_nbd_uri(first, f"db/{names[0]}"), make_nbd_uri(socket, f"db/{names[1]}")]
                for title, names in (("one volume", ("plain", "plain")), ("two clones", ("a", "b")))
                for count, socket in (("one gateway", first), ("two gateways", second))
            }
            try:
                compare_readers(cluster, uris, READ_OPTIONS["4 KiB at depth 32"])
            finally:
                gateway.kill()


CASES = {"create": measure_creation, "read": measure_reads, "gateways": measure_gateways}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--servers", type=int, default=8)
    arguments = parser.parse_args()
    with run_local_cluster(arguments.binary, arguments.servers, 4, "--uncapped", "--capacity=15TB") as cluster:
        create_image(cluster)
        for name in arguments.cases:
            CASES[name](cluster)


if __name__ == "__main__":
    main()
