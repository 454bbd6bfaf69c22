"""One run of a job against one system."""

import json
import re
import resource
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from comparison import fio
from comparison.jobs import MIB, Job
from harness.cli import JsonObject

CLIENT_TIMEOUT_S = 300
# `qemu-img bench` takes a request count, not a duration. Its NBD client sends about this many a second.
QEMU_REQUEST_RATE = 30000
# An odd number of blocks, which visits every block of a volume whose size is a power of two.
QEMU_STRIDE_BYTES = 40503 * 4096


@dataclass(frozen=True)
class Sample:
    iops: float
    mean_us: float
    p99_us: float | None
    server_cpu_us: float
    """Per request, like the other CPU times."""
    gateway_cpu_us: float
    client_cpu_us: float

    @property
    def cpu_us(self) -> float:
        """Without the client."""
        return self.server_cpu_us + self.gateway_cpu_us


@dataclass(frozen=True)
class Runner:
    program_directory: Path
    """Contains block_load and roofline."""
    duration_s: int

    def measure_job(self, system: fio.System, job: Job) -> Sample | None:
        """Return None if the system's client cannot send the job."""
        if not system.uris and (job.uses_qemu or job.operation == "zero"):
            return None
        initial_cpu_s = _read_cpu_times(system)
        if job.uses_qemu:
            result = self._run_qemu(system, job)
        else:
            result = self._run_block_load(system, job) if system.uris else self._run_fio(system, job)
        cpu_us = {
            role: (seconds - initial_cpu_s[role]) * 1e6 / result["request_count"]
            for role, seconds in _read_cpu_times(system).items()
        }
        if job.discards_data:
            fio.fill_volumes(system)
        return Sample(
            result["iops"],
            result["mean_us"],
            result.get("p99_us"),
            cpu_us["server"],
            cpu_us["gateway"],
            cpu_us["client"],
        )

    def verify_job(self, system: fio.System, job: Job) -> None:
        """Run the job with every read compared. Raise CalledProcessError on wrong data."""
        self._run_block_load(system, job, "--verify")

    def measure_roofline(self, job: Job) -> Sample | None:
        """Return None for a job that the roofline program does not model."""
        if job.discards_data or job.uses_qemu or job.request_bytes % 4096 or job.alignment_bytes:
            return None
        result = self._run_program(
            "roofline",
            job,
            *(["--write"] if job.operation == "write" else []),
            f"--gateways={job.volume_count}",
            f"--servers={job.topology.server_count}",
            f"--copies={job.topology.copy_count}",
        )
        return Sample(**result, p99_us=None, client_cpu_us=0)

    def _run_program(self, name: str, job: Job, *arguments: str) -> JsonObject:
        command = [
            str(self.program_directory / name),
            f"--request-bytes={job.request_bytes}",
            f"--queue-depth={job.queue_depth}",
            f"--rate={job.request_rate}",
            f"--duration={self.duration_s}",
            *arguments,
        ]
        result: JsonObject = json.loads(subprocess.check_output(command, timeout=CLIENT_TIMEOUT_S))
        return result

    def _run_block_load(self, system: fio.System, job: Job, *flags: str) -> JsonObject:
        return self._run_program(
            "block_load",
            job,
            f"--operation={job.operation}",
            f"--alignment-bytes={job.alignment_bytes}",
            *(["--sequential"] if job.is_sequential else []),
            *(["--single-pass"] if job.discards_data else []),
            *flags,
            *(system.vhost_uris if job.uses_vhost_user and system.vhost_uris else system.uris)[: job.volume_count],
        )

    def _run_qemu(self, system: fio.System, job: Job) -> JsonObject:
        """qemu-img writes one repeated byte, so the data of this job alone is compressible."""
        request_count = self.duration_s * QEMU_REQUEST_RATE
        command = [
            *("qemu-img", "bench", "-f", "raw", "-c", request_count, "-d", job.queue_depth, "-s", job.request_bytes),
            *("-S", QEMU_STRIDE_BYTES % (fio.VOLUME_MIB * MIB)),
            *(["-w", "--pattern=90"] if job.operation == "write" else []),
            system.uris[0],
        ]
        output = subprocess.check_output(list(map(str, command)), text=True, timeout=CLIENT_TIMEOUT_S)
        iops = request_count / float(re.findall(r"in ([0-9.]+) s", output)[0])
        return {"request_count": request_count, "iops": iops, "mean_us": job.queue_depth / iops * 1e6}

    def _run_fio(self, system: fio.System, job: Job) -> JsonObject:
        options = (
            f"rw={'' if job.is_sequential else 'rand'}{job.operation} bs={job.request_bytes} "
            f"blockalign={job.alignment_bytes or job.request_bytes}"
        )
        if job.request_rate:
            options += f" rate_iops={job.request_rate} rate_process=poisson"
        return vars(
            fio.measure_job(system, fio.Job("job", options, job.queue_depth, job.volume_count), self.duration_s)
        )


def _read_cpu_times(system: fio.System) -> dict[str, float]:
    """Return the seconds of the servers, of the gateway, and of all clients that have exited."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_times = {"server": 0.0, "gateway": 0.0, "client": usage.ru_utime + usage.ru_stime}
    for name, process_id in system.process_ids.items():
        # The ID of a process's CPU clock, as clock_getcpuclockid(3) returns it. /proc counts only in 10 ms ticks.
        cpu_times["gateway" if name == "gateway" else "server"] += time.clock_gettime(~process_id << 3 | 2)
    return cpu_times
