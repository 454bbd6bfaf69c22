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
COMMAND_TIMEOUT_S = 20
QEMU_CONVERT = ("qemu-img", "convert", "-f", "raw", "-O", "raw")
QEMU_COMPARE = ("qemu-img", "compare", "-q", "-f", "raw", "-F", "raw")


@contextmanager
def print_elapsed_time(description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{description}: {(time.monotonic() - start_time) * 1000:,.0f} ms", flush=True)


def print_command_time(description: str, *command: str) -> bool:
    """Return whether the command has finished within COMMAND_TIMEOUT_S."""
    try:
        with print_elapsed_time(description):
            subprocess.run(command, check=True, timeout=COMMAND_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        print(f"{description}: over {COMMAND_TIMEOUT_S} s", flush=True)
        return False
    return True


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


def measure_sparse_import(cluster: FedpoolCluster) -> None:
    uris = start_volumes(cluster, 2, 20 * 10**12 // MIB, "15TiB")
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as image:
        image.truncate(256 * GIB)
        print_command_time("qemu-img convert of a 256 GiB hole", *QEMU_CONVERT, "-n", image.name, uris[0])
        print_command_time("nbdcopy of a 256 GiB hole", "nbdcopy", image.name, uris[1])


def measure_fragmented_export(cluster: FedpoolCluster) -> None:
    for uri, block_count in zip(start_volumes(cluster, 2, 2048), (1000, 40_000), strict=True):
        fio.fill_volumes(cluster.describe_volumes([uri], f"rw=randwrite bs=4k size=2g io_size={4 * block_count}k"))
        description = f"2 GiB with {block_count:,} scattered blocks"
        with tempfile.NamedTemporaryFile(dir="/dev/shm") as image:
            print_command_time(f"{description}, nbdcopy", "nbdcopy", uri, image.name)
            with tempfile.NamedTemporaryFile(dir="/dev/shm") as copy:
                if print_command_time(f"{description}, qemu-img convert", *QEMU_CONVERT, uri, copy.name):
                    subprocess.check_call([*QEMU_COMPARE, image.name, copy.name])


def measure_image_conversion(cluster: FedpoolCluster) -> None:
    uris = start_volumes(cluster, 2, 2048, "2560MiB", "zeroed")
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as image:
        image.write(os.urandom(64 * MIB) * 16)
        image.truncate(2 * GIB)
        for command, uri in zip(((*QEMU_CONVERT, "-n"), ("nbdcopy",)), uris, strict=True):
            print_command_time(f"{command[0]}, import of 1 GiB of data and a 1 GiB hole", *command, image.name, uri)
            subprocess.check_call([*QEMU_COMPARE, image.name, uri])
        for command in (QEMU_CONVERT, ("nbdcopy",)):
            with tempfile.NamedTemporaryFile(dir="/dev/shm") as copy:
                print_command_time(f"{command[0]}, export of the same", *command, uris[0], copy.name)
                subprocess.check_call([*QEMU_COMPARE, image.name, copy.name])


def measure_single_volume(cluster: FedpoolCluster) -> None:
    uris = start_volumes(cluster, 1, fio.VOLUME_MIB, "1GiB", "zeroed")
    system = cluster.describe_volumes(uris)
    fio.fill_volumes(system)
    for job in (
        fio.RANDOM_WRITE,
        fio.Job("write-with-flushes", "rw=randwrite bs=4k fsync=8", 32),
        fio.Job("log-append", "rw=write bs=4k fsync=1", 1),
        fio.Job("block-append", "rw=write bs=4k", 32),
        fio.Job("64k-write", "rw=randwrite bs=64k", 16),
        fio.Job("64k-read", "rw=randread bs=64k", 16),
        fio.SEQUENTIAL_WRITE,
        fio.SEQUENTIAL_READ,
        fio.Job("32m-write", "rw=write bs=32m", 2),
        fio.Job("32m-read", "rw=read bs=32m", 2),
    ):
        print_job_result("1 volume", system, job)
    print_job_result("1 volume, 4 connections", cluster.describe_volumes(4 * uris), fio.RANDOM_WRITE)


def measure_partial_blocks(cluster: FedpoolCluster) -> None:
    system = cluster.describe_volumes(start_volumes(cluster, fio.VOLUME_COUNT, fio.VOLUME_MIB))
    fio.fill_volumes(system)
    for job in (fio.RANDOM_WRITE, fio.SECTOR_WRITE, fio.UNALIGNED_WRITE, fio.SECTOR_APPEND):
        print_job_result("4 volumes", system, job)


def measure_fragmented_read(cluster: FedpoolCluster) -> None:
    system = cluster.describe_volumes(start_volumes(cluster, fio.VOLUME_COUNT, fio.VOLUME_MIB, "2GiB", "zeroed"))
    fio.fill_volumes(system)
    print_job_result("4 volumes, written sequentially", system, fio.SEQUENTIAL_READ)
    overwrite_options = f"rw=randwrite bs=4k iodepth=32 io_size={fio.VOLUME_MIB // 5}m"
    fio.fill_volumes(fio.System([f"{volume} {overwrite_options}" for volume in system.volume_options]))
    print_job_result("4 volumes, a fifth overwritten in 4 KiB blocks", system, fio.SEQUENTIAL_READ)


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
    "sparse-import": (measure_sparse_import, 12),
    "fragmented-export": (measure_fragmented_export, fio.SERVER_COUNT),
    "single-volume": (measure_single_volume, fio.SERVER_COUNT),
    "image-conversion": (measure_image_conversion, fio.SERVER_COUNT),
    "partial-blocks": (measure_partial_blocks, fio.SERVER_COUNT),
    "fragmented-read": (measure_fragmented_read, fio.SERVER_COUNT),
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
