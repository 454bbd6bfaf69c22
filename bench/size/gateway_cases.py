"""The cases in which clients of one gateway could delay each other or exhaust its memory."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

import nbd

from size.fleet import NVME_FLAGS, MeasuredFleet, run_fleet
from size.suite import KIB, MIB, Figure, Options, Suite
from size.tenant import P99_MS, Tenant

BULK_POOL_NAMES = [f"bulk{index}" for index in range(8)]
MEMORY_LIMIT_MIB = 1024
REQUEST_RATE = 500


@dataclass(frozen=True)
class SharedGateway:
    fleet: MeasuredFleet
    # In pools of their own, on the shared gateway and on another one.
    bystander: Tenant
    remote_bystander: Tenant


@contextmanager
def run_shared_gateway(options: Options) -> Iterator[SharedGateway]:
    with run_fleet(options, 6, 6, NVME_FLAGS | {"capacity": "200GB"}) as fleet:
        fleet.add_gateway("shared", threads=2)
        for name in [*BULK_POOL_NAMES, "bystander", "remote"]:
            fleet.cli.run("pool", "create", name, "--capacity=16GiB", "--iops=6000", f"--p99={P99_MS}ms")
            fleet.cli.run("volume", "create", f"{name}/disk", "--size=15GiB")
        uris = fleet.get_uri("bystander/disk", "shared"), fleet.get_uri("remote/disk")
        yield SharedGateway(fleet, *(Tenant(options.binary, uri, working_set_mib=4) for uri in uris))


def measure_large_requests(mode: str, gateway: SharedGateway) -> list[Figure]:
    """64 connections keep four requests of 32 MiB each in flight."""
    fleet = gateway.fleet
    output_path = fleet.directory / "fio.json"
    arguments = (
        f"fio --output-format=json --output={output_path} --thread --ioengine=nbd --rw={mode} --bs=32m --iodepth=4 "
        "--size=128m --zero_buffers --scramble_buffers=0 --time_based --runtime=5 --numjobs=8 --group_reporting"
    ).split()
    for name in BULK_POOL_NAMES:
        arguments += [f"--name={name}", f"--uri={fleet.get_uri(f'{name}/disk', 'shared')}"]
    with gateway.bystander.run_load(REQUEST_RATE), gateway.remote_bystander.run_load(REQUEST_RATE):
        subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)
    output = output_path.read_text()
    return [
        Figure("missed_window_count", gateway.bystander.missed_window_count, 0),
        Figure("remote_missed_window_count", gateway.remote_bystander.missed_window_count, 0),
        Figure("p99_ms", gateway.bystander.p99_ms),
        Figure("remote_p99_ms", gateway.remote_bystander.p99_ms),
        Figure("throughput_mib_s", json.loads(output[output.index("{") :])["jobs"][0][mode]["bw"] / KIB),
        Figure("gateway_memory_mib", fleet.read_peak_memory_bytes("shared") / MIB, MEMORY_LIMIT_MIB),
    ]


def measure_unread_replies(gateway: SharedGateway) -> list[Figure]:
    """Clients send reads and take no replies. Another volume of their pool then gets large requests."""
    fleet = gateway.fleet
    fleet.cli.run("volume", "create", "bystander/stuck", "--size=1GiB")
    connections = [nbd.NBD() for _ in range(4)]
    buffer = nbd.Buffer(2 * MIB)
    for connection in connections[1:]:
        connection.connect_uri(fleet.get_uri("bystander/stuck", "shared"))
        for index in range(200):
            connection.aio_pread(buffer, index * 2 * MIB)
    connections[0].connect_uri(fleet.get_uri("bystander/disk", "shared"))
    start_time = time.monotonic()
    cookie = connections[0].aio_pread(nbd.Buffer(4 * MIB), 0)
    while not connections[0].aio_command_completed(cookie) and time.monotonic() < start_time + 10:
        connections[0].poll(100)
    return [Figure("large_read_ms", 1e3 * (time.monotonic() - start_time), 100)]


SUITE = Suite(
    run_shared_gateway,
    {
        "large_writes": partial(measure_large_requests, "write"),
        "large_reads": partial(measure_large_requests, "read"),
        "unread_replies": measure_unread_replies,
    },
)
