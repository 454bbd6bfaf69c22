"""Measures snapshots on real processes of this machine, with sparse disks. Prints one line per figure."""

import argparse
import json
import os
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from harness.load import LoadProcess, Workload, make_nbd_uri
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.nbd_clients import run_client

GIB = 1 << 30
P99_MS = 50
REPEAT_COUNT = 5


def measure_duration_s(action: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    action(*arguments)
    return time.monotonic() - start_time


def format_range(values: list[float], unit: str) -> str:
    return f"median {statistics.median(values):,.0f} {unit}, from {min(values):,.0f} to {max(values):,.0f}"


def run_fio(uri: str, *options: str) -> int:
    """Return the number of requests."""
    output = run_client(
        "fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--output-format=json", "--iodepth=32", *options
    )
    job = json.loads(output[output.index("{") :])["jobs"][0]
    return int(job["read"]["total_ios"] + job["write"]["total_ios"])


@contextmanager
def run_verified_load(cluster: LocalCluster, uri: str) -> Iterator[None]:
    workload = Workload(uri=uri, working_set_mib=128, duration_s=3600, request_rate=1000, p99_ms=P99_MS)
    with closing(LoadProcess(cluster.cli.binary, workload)) as load:
        load.wait_for_prefill()
        load.start_workload()
        yield
        result = load.stop_and_verify()
    print(f"  load: write p99 {result.write_p99_ms:.1f} ms, slowest write {result.max_write_latency_ms:.0f} ms")
    print(f"  missed windows at a p99 of {P99_MS} ms: {cluster.cli.run_json('pool', 'slo', 'db')['windows_missed']}")


def measure_creation(cluster: LocalCluster, size: str) -> None:
    """The times include the start of the command, which `volume show` measures alone."""
    uri = cluster.create_volume("db", size, iops=6000, p99=f"{P99_MS}ms")
    print(f"snapshot create, {size} in {cluster.cli.run_json('volume', 'show', 'db/disk')['shard_count']} shards")
    with run_verified_load(cluster, uri):
        durations_ms = []
        for index in range(2 * REPEAT_COUNT + 1):
            time.sleep(2)
            durations_ms.append(1000 * measure_duration_s(cluster.cli.run, "snapshot", "create", f"db/disk@{index}"))
        print(f"  first: {durations_ms[0]:,.0f} ms; later: {format_range(durations_ms[1:], 'ms')}")
        baseline_ms = [1000 * measure_duration_s(cluster.cli.run, "volume", "list", "db") for _ in range(REPEAT_COUNT)]
        print(f"  volume list: {format_range(baseline_ms, 'ms')}")


def get_cpu_seconds(cluster: LocalCluster) -> float:
    process_ids = map(cluster.get_process_id, ["gateway", *cluster.server_names])
    rows = [Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def measure_live_requests(cluster: LocalCluster) -> None:
    """Alternates between a volume without snapshots and one with 256, each of which has 256 KiB of changes."""
    cluster.cli.run("pool", "create", "db", "--capacity=256MiB", "--iops=50000", "--p99=5s", "--snapshot-limit=4GiB")
    uris = {name: make_nbd_uri(cluster.nbd_socket, f"db/{name}") for name in ("none", "many")}
    for name, uri in uris.items():
        cluster.cli.run("volume", "create", f"db/{name}", "--size=128MiB")
        run_fio(uri, "--rw=randwrite", "--refill_buffers")
    for index in range(256):
        cluster.cli.run("snapshot", "create", f"db/many@{index}")
        run_fio(uris["many"], "--rw=randwrite", "--io_size=256k", f"--randseed={index + 1}", "--randrepeat=0")

    def measure_pass(name: str, mode: str) -> tuple[float, float]:
        start_time, start_cpu_s = time.monotonic(), get_cpu_seconds(cluster)
        request_count = run_fio(uris[name], f"--rw={mode}", "--refill_buffers")
        cpu_us = 1e6 * (get_cpu_seconds(cluster) - start_cpu_s) / request_count
        return request_count / (time.monotonic() - start_time), cpu_us

    print("4 KiB requests at depth 32, with 256 snapshots and with none")
    print("  first overwrites: {:,.0f} IOPS, {:.0f} us of CPU".format(*measure_pass("many", "randwrite")))
    for mode in ("randwrite", "randread"):
        passes = [{name: measure_pass(name, mode) for name in uris} for _ in range(REPEAT_COUNT)]
        for name in uris:
            rates, cpu_times = (list(values) for values in zip(*(figures[name] for figures in passes), strict=True))
            print(f"  {mode}, {name}: {format_range(rates, 'IOPS')}; {format_range(cpu_times, 'us of CPU')}")


def measure_listing(cluster: LocalCluster, write_bytes: int) -> None:
    uri = cluster.create_volume("db", "1TiB", iops=50000)
    cluster.cli.run("snapshot", "create", "db/disk@old")
    run_fio(uri, "--rw=randwrite", f"--bs={write_bytes}", f"--io_size={GIB}", "--zero_buffers")
    cluster.cli.run("snapshot", "create", "db/disk@new")
    command = ["nbdinfo", "--map=qemu:dirty-bitmap:old", "--totals", make_nbd_uri(cluster.nbd_socket, "db/disk@new")]
    rows = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
    if [int(row[0]) for row in rows if row[2] == "1"] != [GIB]:
        raise RuntimeError(f"expected {GIB} changed bytes, but nbdinfo printed {rows}")
    durations_ms = [1000 * measure_duration_s(run_client, *command) for _ in range(REPEAT_COUNT)]
    print(f"listing 1 GiB of changes in 1 TiB, in writes of {write_bytes} bytes: {format_range(durations_ms, 'ms')}")


CASES: dict[str, Callable[[LocalCluster], None]] = {
    "create-100GiB": lambda cluster: measure_creation(cluster, "100GiB"),
    "create-40TB": lambda cluster: measure_creation(cluster, "40TB"),
    "live": measure_live_requests,
    "list-64KiB": lambda cluster: measure_listing(cluster, 65536),
    "list-4KiB": lambda cluster: measure_listing(cluster, 4096),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="fedpool, in one directory with nbd_load")
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--disk-size", default="15TB", help="smaller disks give a volume more shards")
    arguments = parser.parse_args()
    flags = ("--uncapped", f"--capacity={arguments.disk_size}")
    for name in arguments.cases:
        with run_local_cluster(arguments.binary, arguments.servers, 4, *flags) as cluster:
            CASES[name](cluster)


if __name__ == "__main__":
    main()
