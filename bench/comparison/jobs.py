"""The workloads of the comparison, independent of the client that sends them."""

from dataclasses import dataclass, replace
from typing import Literal

MIB = 1 << 20


@dataclass(frozen=True)
class Topology:
    server_count: int = 6
    copy_count: int = 3


@dataclass(frozen=True)
class Job:
    operation: Literal["read", "write", "trim", "zero"]
    queue_depth: int
    """Per volume."""
    volume_count: int = 1
    request_bytes: int = 4096
    alignment_bytes: int = 0
    """Of random offsets. Zero means request_bytes."""
    is_sequential: bool = False
    request_rate: int = 0
    """Per volume and second, in an open loop. Zero is a closed loop."""
    uses_qemu: bool = False
    uses_vhost_user: bool = False
    """A system without it runs the job with its usual client."""
    topology: Topology = Topology()

    @property
    def discards_data(self) -> bool:
        return self.operation in ("trim", "zero")


def _make_jobs() -> dict[str, Job]:
    """Random writes come first, so that the reads find the stores fragmented."""
    jobs: dict[str, Job] = {}
    for job in (Job("write", 128), Job("read", 128)):
        four_volumes = replace(job, volume_count=4)
        # Each of three servers stores every write, and the only server answers every read.
        busy_server = Topology(3, 3) if job.operation == "write" else Topology(1, 1)
        jobs |= {
            f"{job.operation}-1-volume": job,
            f"{job.operation}-4-volumes": four_volumes,
            f"{job.operation}-qd1": replace(job, queue_depth=1),
            f"{job.operation}-qemu": replace(job, uses_qemu=True),
            f"{job.operation}-sparse": replace(four_volumes, queue_depth=4, request_rate=250),
            f"{job.operation}-1-server": replace(four_volumes, topology=busy_server),
            f"{job.operation}-20-servers": replace(job, topology=Topology(20, 3)),
        }
    for job in (Job("read", 8), Job("write", 8)):
        jobs[f"{job.operation}-1m"] = replace(job, volume_count=4, request_bytes=MIB, is_sequential=True)
    jobs |= {
        "write-512": Job("write", 128, request_bytes=512),
        "append-512": Job("write", 32, request_bytes=512, is_sequential=True),
        "write-unaligned": Job("write", 128, alignment_bytes=512),
        "trim": Job("trim", 128),
        "zero": Job("zero", 128),
    }
    # The vhost-user job follows its NBD job, and so finds the stores in the same state.
    all_jobs = {}
    for name, job in jobs.items():
        all_jobs[name] = job
        if name.endswith(("-volume", "-volumes", "-qd1", "-sparse", "-20-servers", "-1m", "trim")):
            all_jobs[f"{name}-vhost"] = replace(job, uses_vhost_user=True)
    return all_jobs


JOBS = _make_jobs()
