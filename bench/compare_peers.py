"""Run fio against fedpool, its peers and the roofline in turn. Exit with 1 if a target is missed.

docs/figures.md describes the method. tools/ must be on PYTHONPATH.
"""

import argparse
import itertools
import shlex
import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from comparison import fio, report, systems
from comparison.systems import MEDIUM_DIRECTORIES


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
        help=f"a build of fedpool; the targets apply to the one named {report.FEDPOOL}",
    )
    parser.add_argument(
        "--peer",
        action="append",
        default=[],
        type=parse_assignment,
        metavar="NAME=SCRIPT",
        help="another system, started by a script with the interface of ceph_cluster.sh",
    )
    parser.add_argument("--media", nargs="+", choices=MEDIUM_DIRECTORIES, default=list(MEDIUM_DIRECTORIES))
    parser.add_argument("--jobs", nargs="+", choices=fio.JOBS_BY_NAME, help="also omits the roofline and the targets")
    parser.add_argument("--repeats", type=int, choices=range(1, 100), default=3, metavar="COUNT")
    parser.add_argument("--duration", type=int, choices=range(1, 240), default=5, metavar="SECONDS")
    return parser.parse_args()


def start_systems(stack: ExitStack, arguments: argparse.Namespace, medium: str) -> dict[str, fio.System]:
    def create_directory() -> Path:
        return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=MEDIUM_DIRECTORIES[medium])))

    started = {}
    for name, (binary, *flags) in arguments.builds:
        started[name] = systems.start_fedpool(stack, create_directory(), Path(binary), flags)
    for name, (script, *_) in arguments.peer:
        started[name] = systems.start_peer(stack, create_directory(), Path(script).absolute())
    if not arguments.jobs:
        started[report.DEVICE] = systems.describe_devices(create_directory(), is_tmpfs=medium == "tmpfs")
        started[report.NBD_HOP] = systems.start_null_server(stack, create_directory(), uses_tcp=False)
        started[report.TCP_HOP] = systems.start_null_server(stack, create_directory(), uses_tcp=True)
    for system in started.values():
        fio.fill_volumes(system)
    return started


def measure_medium(arguments: argparse.Namespace, medium: str) -> report.Measurements:
    jobs = [fio.JOBS_BY_NAME[name] for name in arguments.jobs or []] or fio.DEFAULT_JOBS
    measurements = report.Measurements()
    with ExitStack() as stack:
        started = start_systems(stack, arguments, medium)
        for _, job, (name, system) in itertools.product(range(arguments.repeats), jobs, started.items()):
            is_roofline = name in (report.DEVICE, report.NBD_HOP, report.TCP_HOP)
            sample = fio.measure_job(system, job, (arguments.duration + 1) // 2 if is_roofline else arguments.duration)
            print(f"{medium} {job.name} {name}: {sample.iops:,.0f} IOPS", file=sys.stderr)
            measurements.add_sample(job, name, sample)
    return measurements


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    ratios = []
    for medium in arguments.media:
        measurements = measure_medium(arguments, medium)
        print(f"\n{medium}:\n{measurements.format_table()}\n", flush=True)
        if not arguments.jobs and report.FEDPOOL in dict(arguments.builds):
            ratios += [(medium, ratio) for ratio in measurements.compute_ratios()]
    for medium, ratio in ratios:
        verdict = "met" if ratio.is_met else "MISSED"
        print(f"{verdict:6} {ratio.value:6.2f} (target {ratio.minimum:5.2f}) {medium} {ratio.description}")
    return 0 if all(ratio.is_met for _, ratio in ratios) else 1


if __name__ == "__main__":
    sys.exit(main())
