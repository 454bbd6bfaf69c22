"""Measure workloads beyond the standard fio jobs, each on a new cluster.

Needs about 24 GiB on the medium. tools/ must be on PYTHONPATH.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import nbd

from comparison import fio
from comparison.systems import MEDIUM_DIRECTORIES, FedpoolCluster
from harness.load import make_nbd_uri
from harness.waiting import wait_until

MIB = 1 << 20
GIB = 1 << 30


@contextmanager
def print_elapsed_time(description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{description}: {(time.monotonic() - start_time) * 1000:,.0f} ms", flush=True)


def print_job_result(description: str, system: fio.System, job: fio.Job) -> None:
    sample = fio.measure_job(system, job, 3)
    print(f"{description}, {job.name}: {sample.iops:,.0f} IOPS, p99 {sample.p99_us:,.0f} µs", flush=True)


def start_volumes(
    cluster: FedpoolCluster, count: int, volume_mib: int, device_size: str = "4GiB", allocation: str = "sparse"
) -> list[str]:
    """Start the cluster, and return the URIs of `count` new volumes."""
    socket_path = cluster.start_gateway("gateway")
    cluster.start_servers(f"--capacity={device_size}", f"--allocation={allocation}")
    return [make_nbd_uri(socket_path, name) for name in cluster.create_volumes("pool", count, volume_mib)]


def measure_large_volume(cluster: FedpoolCluster) -> None:
    [uri] = start_volumes(cluster, 1, 40 * 10**12 // MIB, "15TiB")
    client = nbd.NBD()
    with print_elapsed_time("40 TB volume, attach and first read"):
        client.connect_uri(uri)
        client.pread(4096, 0)
    offsets = range(0, client.get_size() - GIB, GIB)
    for offset in offsets[::100]:
        client.pwrite(b"x" * 4096, offset)
    with print_elapsed_time("40 TB volume, block status"):
        totals = json.loads(subprocess.check_output(["nbdinfo", "--map", "--totals", "--json", uri]))
    assert totals[0]["size"] == 4096 * len(offsets[::100]), totals
    with print_elapsed_time("40 TB volume, trim of 1 TiB in 1 GiB requests"):
        for offset in offsets[:1024]:
            client.trim(GIB, offset)
    assert client.pread(4096, 100 * GIB) == bytes(4096)


def measure_image_conversion(cluster: FedpoolCluster) -> None:
    [uri] = start_volumes(cluster, 1, 2048)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as image:
        image.write(os.urandom(64 * MIB) * 16)
        image.truncate(2 * GIB)
        with print_elapsed_time("qemu-img convert of 1 GiB of data and a 1 GiB hole"):
            subprocess.check_call(["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image.name, uri])
        subprocess.check_call(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", image.name, uri])


def measure_partial_blocks(cluster: FedpoolCluster) -> None:
    system = cluster.describe_volumes(start_volumes(cluster, fio.VOLUME_COUNT, fio.VOLUME_MIB))
    fio.fill_volumes(system)
    for job in (fio.RANDOM_WRITE, fio.SECTOR_WRITE, fio.UNALIGNED_WRITE, fio.SECTOR_APPEND):
        print_job_result("4 volumes", system, job)


def measure_many_volumes(cluster: FedpoolCluster) -> None:
    system = cluster.describe_volumes(start_volumes(cluster, 200, 8), "size=8m iodepth=1")
    fio.fill_volumes(system)
    print_job_result("200 volumes at queue depth 1", system, fio.ZIPF_MIX)


def measure_two_gateways(cluster: FedpoolCluster) -> None:
    [uri] = start_volumes(cluster, 1, fio.VOLUME_MIB)
    fio.fill_volumes(cluster.describe_volumes([uri]))
    second_uri = make_nbd_uri(cluster.start_gateway("second"), "pool/volume-0")
    print_job_result("1 volume, 2 clients, 1 gateway", cluster.describe_volumes([uri, uri]), fio.ZIPF_MIX)
    print_job_result("1 volume, 2 clients, 2 gateways", cluster.describe_volumes([uri, second_uri]), fio.ZIPF_MIX)


def measure_repair(cluster: FedpoolCluster) -> None:
    fio.fill_volumes(cluster.describe_volumes(start_volumes(cluster, 8, fio.VOLUME_MIB, "3GiB", "zeroed")))
    name = cluster.cli.get_pool("pool")["members"][0]
    granted_bytes = cluster.cli.list_servers()[name]["granted"]["capacity_bytes"]
    with print_elapsed_time(f"drain of {granted_bytes // MIB} MiB between idle servers"):
        cluster.cli.run("server", "drain", name)
        wait_until(lambda: name not in cluster.cli.get_pool("pool")["members"], "the drain to finish")


def measure_index_memory(cluster: FedpoolCluster) -> None:
    uris = start_volumes(cluster, 10, fio.VOLUME_MIB)
    for count in (1, 10):
        fio.fill_volumes(cluster.describe_volumes(uris[:count], "bs=4k iodepth=32"))
        status = "".join(Path(f"/proc/{process_id}/status").read_text() for process_id in cluster.process_ids.values())
        memory_mib = sum(map(int, re.findall(r"RssAnon:\s+(\d+)", status))) / 1024
        print(f"memory of all processes with {count * fio.VOLUME_MIB} MiB in 4 KiB extents: {memory_mib:.0f} MiB")


WORKLOADS = {
    "large-volume": (measure_large_volume, 12),
    "image-conversion": (measure_image_conversion, fio.SERVER_COUNT),
    "partial-blocks": (measure_partial_blocks, fio.SERVER_COUNT),
    "many-volumes": (measure_many_volumes, fio.SERVER_COUNT),
    "two-gateways": (measure_two_gateways, fio.SERVER_COUNT),
    "repair": (measure_repair, fio.SERVER_COUNT),
    "index-memory": (measure_index_memory, fio.SERVER_COUNT),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--medium", choices=MEDIUM_DIRECTORIES, default="tmpfs")
    arguments = parser.parse_args()
    parent_directory = MEDIUM_DIRECTORIES[arguments.medium]
    for name in arguments.workloads:
        measure_workload, server_count = WORKLOADS[name]
        with tempfile.TemporaryDirectory(prefix="bench-", dir=parent_directory) as directory, ExitStack() as stack:
            measure_workload(FedpoolCluster(stack, Path(directory), arguments.binary, server_count))


if __name__ == "__main__":
    main()
