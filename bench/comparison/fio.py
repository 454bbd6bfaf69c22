"""The fio jobs, and one measured run of a job."""

import json
import os
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field

SERVER_COUNT = 6
COPY_COUNT = 3
DEVICE_GIB = 2
VOLUME_COUNT = 4
VOLUME_MIB = 256


@dataclass(frozen=True)
class System:
    """Something that fio can access."""

    volume_options: list[str]
    """For each volume, its fio options, separated by spaces."""
    process_ids: dict[str, int] = field(default_factory=dict)
    environment: dict[str, str] = field(default_factory=dict)
    uris: Sequence[str] = ()
    """Of the volumes, if the system serves NBD."""
    vhost_uris: Sequence[str] = ()
    """The same for vhost-user, in the form that block_load takes."""


@dataclass(frozen=True)
class Job:
    name: str
    options: str
    queue_depth: int
    volume_count: int | None = None
    """By default, all volumes."""


RANDOM_WRITE = Job("write", "rw=randwrite bs=4k", 32)
ZIPF_MIX = Job("zipf-mix", "rw=randrw bs=4k rwmixread=70 random_distribution=zipf:0.99", 32)
SEQUENTIAL_WRITE = Job("sequential-write", "rw=write bs=1m", 8)
SEQUENTIAL_READ = Job("sequential-read", "rw=read bs=1m", 8)
SECTOR_WRITE = Job("sector-write", "rw=randwrite bs=512", 32)
UNALIGNED_WRITE = Job("unaligned-write", "rw=randwrite bs=4k blockalign=512", 32)
SECTOR_APPEND = Job("sector-append", "rw=write bs=512", 32)


@dataclass(frozen=True)
class Sample:
    iops: float
    mean_us: float
    p99_us: float
    """Of reads or writes, whichever is higher."""
    request_count: int


def _run_fio(system: System, job: Job, extra_options: str) -> str:
    options = (
        f"output-format=json thread group_reporting norandommap randrepeat=0 size={VOLUME_MIB}m "
        f"lat_percentiles=1 iodepth={job.queue_depth} {job.options} {extra_options}"
    )
    for volume in system.volume_options[: job.volume_count]:
        options += f" name={job.name} {volume}"
    command = ["fio", *(f"--{option}" for option in options.split())]
    return subprocess.check_output(command, env=os.environ | system.environment, text=True, timeout=300)


def fill_volumes(system: System) -> None:
    _run_fio(system, SEQUENTIAL_WRITE, "")


def measure_job(system: System, job: Job, duration_s: int) -> Sample:
    output = _run_fio(system, job, f"time_based runtime={duration_s}")

    # Some engines print messages before the report.
    report = json.loads(output[output.index("{") :])["jobs"][0]
    directions = [report[name] for name in ("read", "write", "trim") if report[name]["total_ios"]]
    request_count = sum(direction["total_ios"] for direction in directions)
    total_latency_ns = sum(direction["lat_ns"]["mean"] * direction["total_ios"] for direction in directions)
    return Sample(
        iops=sum(direction["iops"] for direction in directions),
        mean_us=total_latency_ns / request_count / 1000,
        p99_us=max(direction["lat_ns"]["percentile"]["99.000000"] for direction in directions) / 1000,
        request_count=request_count,
    )
