"""The fio jobs, and one measured run of a job."""

import json
import os
import resource
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

SERVER_COUNT = 6
COPY_COUNT = 3
DEVICE_GIB = 2
VOLUME_COUNT = 4
VOLUME_MIB = 512


@dataclass(frozen=True)
class System:
    """Something that fio can access."""

    volume_options: list[str]
    """For each volume, its fio options, separated by spaces."""
    process_ids: list[int] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    queue_depth_factor: int = 1


@dataclass(frozen=True)
class Job:
    """With queue_depth 1 it uses one volume, otherwise all."""

    name: str
    options: str
    queue_depth: int


WRITE_LATENCY = Job("write-qd1", "rw=randwrite bs=4k", 1)
READ_LATENCY = Job("read-qd1", "rw=randread bs=4k", 1)
RANDOM_WRITE = Job("write", "rw=randwrite bs=4k", 32)
RANDOM_READ = Job("read", "rw=randread bs=4k", 32)
ZIPF_MIX = Job("zipf-mix", "rw=randrw bs=4k rwmixread=70 random_distribution=zipf:0.99", 32)
SEQUENTIAL_WRITE = Job("sequential-write", "rw=write bs=1m", 8)
SEQUENTIAL_READ = Job("sequential-read", "rw=read bs=1m", 8)
SECTOR_WRITE = Job("sector-write", "rw=randwrite bs=512", 32)
UNALIGNED_WRITE = Job("unaligned-write", "rw=randwrite bs=4k blockalign=512", 32)
SECTOR_APPEND = Job("sector-append", "rw=write bs=512", 32)

DEFAULT_JOBS = [WRITE_LATENCY, READ_LATENCY, RANDOM_WRITE, RANDOM_READ, ZIPF_MIX, SEQUENTIAL_WRITE, SEQUENTIAL_READ]
JOBS_BY_NAME = {job.name: job for job in [*DEFAULT_JOBS, SECTOR_WRITE, UNALIGNED_WRITE, SECTOR_APPEND]}


@dataclass(frozen=True)
class Sample:
    iops: float
    mean_us: float
    p99_us: float
    """Of reads or writes, whichever is higher."""
    iops_per_core: float
    """Counts all processes of the system, and fio with its client library."""
    fio_cpu_us: float
    """The CPU time of fio per request."""


def _run_fio(system: System, job: Job, extra_options: str) -> str:
    is_concurrent = job.queue_depth > 1
    queue_depth = job.queue_depth * system.queue_depth_factor if is_concurrent else 1
    options = (
        f"output-format=json thread group_reporting norandommap randrepeat=0 size={VOLUME_MIB}m "
        f"lat_percentiles=1 iodepth={queue_depth} {job.options} {extra_options}"
    )
    for volume in system.volume_options if is_concurrent else system.volume_options[:1]:
        options += f" name={job.name} {volume}"
    command = ["fio", *(f"--{option}" for option in options.split())]
    return subprocess.check_output(command, env=os.environ | system.environment, text=True, timeout=300)


def _get_process_cpu_seconds(process_ids: list[int]) -> float:
    statistics = (Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids)
    return sum(int(fields[11]) + int(fields[12]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


def _get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def fill_volumes(system: System) -> None:
    _run_fio(system, SEQUENTIAL_WRITE, "")


def measure_job(system: System, job: Job, duration_s: int) -> Sample:
    system_cpu_s, fio_cpu_s = -_get_process_cpu_seconds(system.process_ids), -_get_child_cpu_seconds()
    output = _run_fio(system, job, f"time_based runtime={duration_s}")
    system_cpu_s += _get_process_cpu_seconds(system.process_ids)
    fio_cpu_s += _get_child_cpu_seconds()

    # Some engines print messages before the report.
    report = json.loads(output[output.index("{") :])["jobs"][0]
    directions = [report[name] for name in ("read", "write", "trim") if report[name]["total_ios"]]
    request_count = sum(direction["total_ios"] for direction in directions)
    total_latency_ns = sum(direction["lat_ns"]["mean"] * direction["total_ios"] for direction in directions)
    return Sample(
        iops=sum(direction["iops"] for direction in directions),
        mean_us=total_latency_ns / request_count / 1000,
        p99_us=max(direction["lat_ns"]["percentile"]["99.000000"] for direction in directions) / 1000,
        iops_per_core=request_count / (system_cpu_s + fio_cpu_s),
        fio_cpu_us=fio_cpu_s / request_count * 1e6,
    )
