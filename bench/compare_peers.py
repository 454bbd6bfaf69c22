"""Run each job against builds of fedpool, its peers and the roofline in turn, over encrypted links.

Exit with 1 if a read returns wrong data, or if the first build is over 5% slower than the --baseline.
docs/figures.md describes the method. tools/ must be on PYTHONPATH.
"""

import argparse
import itertools
import os
import shlex
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from comparison import fio, systems
from comparison.jobs import JOBS, Topology
from comparison.measurement import Runner
from comparison.report import Measurements


def parse_assignment(text: str) -> tuple[str, list[str]]:
    name, _, command = text.partition("=")
    words = shlex.split(command)
    if not words or not Path(words[0]).is_file():
        raise argparse.ArgumentTypeError(f"'{text}' is not NAME=PATH with an existing PATH")
    return name, words


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "builds",
        nargs="+",
        type=parse_assignment,
        metavar="NAME='BINARY [FLAG...]'",
        help="a build of fedpool; block_load and roofline must be in the directory of the first",
    )
    parser.add_argument("--baseline", metavar="NAME", help="the build that the first must not be slower than")
    parser.add_argument(
        "--peer",
        action="append",
        default=[],
        type=parse_assignment,
        metavar="NAME=SCRIPT",
        help="another system, started by a script with the interface of ceph_cluster.sh and measured with fio",
    )
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS), metavar="JOB", help=", ".join(JOBS))
    parser.add_argument("--medium", choices=systems.MEDIUM_DIRECTORIES, default="tmpfs")
    parser.add_argument(
        "--fill-percent", type=int, choices=range(1, 91), default=50, metavar="PERCENT", help="of fedpool's disks"
    )
    parser.add_argument("--repeats", type=int, choices=range(1, 100), default=3, metavar="COUNT")
    parser.add_argument("--duration", type=int, choices=range(1, 240), default=2, metavar="SECONDS")
    parser.add_argument("--no-roofline", action="store_true", help="the roofline program exists only for x86-64")
    parser.add_argument("--no-verification", action="store_true", help="omit the verified run of each job")
    arguments = parser.parse_args()
    if arguments.baseline and arguments.baseline not in dict(arguments.builds):
        parser.error(f"--baseline {arguments.baseline} names no build")
    return arguments


def start_systems(stack: ExitStack, arguments: argparse.Namespace, topology: Topology) -> dict[str, fio.System]:
    def create_directory() -> Path:
        parent = systems.MEDIUM_DIRECTORIES[arguments.medium]
        return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=parent)))

    started = {}
    for name, command in arguments.builds:
        started[name] = systems.start_fedpool(stack, create_directory(), command, topology, arguments.fill_percent)
    for name, (script, *_) in arguments.peer if topology == Topology() else []:
        started[name] = systems.start_peer(stack, create_directory(), Path(script).absolute())
    for system in started.values():
        fio.fill_volumes(system)
    return started


def measure_topology(arguments: argparse.Namespace, topology: Topology, measurements: Measurements) -> None:
    subject_name, (subject_binary, *_) = arguments.builds[0]
    runner = Runner(Path(subject_binary).absolute().parent, arguments.duration)
    jobs = {name: JOBS[name] for name in arguments.jobs if JOBS[name].topology == topology}
    with ExitStack() as stack:
        started = start_systems(stack, arguments, topology)
        for _, (job_name, job) in itertools.product(range(arguments.repeats), jobs.items()):
            samples = {name: runner.measure_job(system, job) for name, system in started.items()}
            if arguments.medium == "tmpfs" and not arguments.no_roofline:
                samples["roofline"] = runner.measure_roofline(job)
            for name, sample in samples.items():
                if sample:
                    print(f"{job_name} {name}: {sample.iops:,.0f} IOPS", file=sys.stderr)
                    measurements.add_sample(job_name, name, sample)
        for job in jobs.values():
            if not arguments.no_verification and not job.uses_qemu:
                runner.verify_job(started[subject_name], job)


def read_steal_s() -> float:
    """Return the time that the hypervisor has withheld, per CPU."""
    steal_ticks = int(Path("/proc/stat").read_text().split()[8])
    return steal_ticks / os.sysconf("SC_CLK_TCK") / os.sysconf("SC_NPROCESSORS_ONLN")


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    measurements = Measurements(arguments.builds[0][0])
    start_time, initial_steal_s = time.monotonic(), read_steal_s()
    for topology in dict.fromkeys(JOBS[name].topology for name in arguments.jobs):
        measure_topology(arguments, topology, measurements)
    print(measurements.format_table())
    print(f"\nCPU steal: {(read_steal_s() - initial_steal_s) / (time.monotonic() - start_time):.1%}")
    regressions = list(measurements.list_regressions(arguments.baseline)) if arguments.baseline else []
    for regression in regressions:
        print(f"REGRESSION {regression}")
    return 1 if regressions else 0


if __name__ == "__main__":
    sys.exit(main())
