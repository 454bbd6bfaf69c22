"""Run scenarios on real processes against a build and a baseline in turn, and compare their SLO attainment.

Exit with 1 if a run of the build breaks a safety gate, or if its median attainment in a scenario is over 0.02 below the
baseline's. The emulated disks are on tmpfs. The host records are under TMPDIR, which should be on the system disk.
"""

import argparse
import itertools
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
# The number of CPUs on which each scenario saturates what it is meant to.
DEFAULT_SCENARIOS = ["tests/scenarios/thousand_servers.json:32", "tests/scenarios/full_disk_repair.json:16"]
MAX_ATTAINMENT_LOSS = 0.02
COLUMNS = ["attainment", "healthy_after_s", "max_latency_ms"]


def parse_scenario(text: str) -> tuple[Path, list[int]]:
    path, _, cpu_count = text.partition(":")
    cpus = sorted(os.sched_getaffinity(0))
    if not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"{path} does not exist")
    if cpu_count and not 0 < int(cpu_count) <= len(cpus):
        raise argparse.ArgumentTypeError(f"{path} needs {cpu_count} CPUs, and {len(cpus)} are available")
    return Path(path), cpus[: int(cpu_count or len(cpus))]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="a fedpool binary; nbd_load must be in the same directory")
    parser.add_argument("baseline", type=Path, help="the fedpool binary of the previous release")
    parser.add_argument("--scenarios", nargs="+", metavar="FILE[:CPU_COUNT]", help=" ".join(DEFAULT_SCENARIOS))
    parser.add_argument("--repeats", type=int, choices=range(1, 100), default=3, metavar="COUNT")
    arguments = parser.parse_args()
    try:
        texts = arguments.scenarios or [str(ROOT / text) for text in DEFAULT_SCENARIOS]
        arguments.scenarios = list(map(parse_scenario, texts))
    except (argparse.ArgumentTypeError, ValueError) as error:
        parser.error(str(error))
    for path in (arguments.build, arguments.build.with_name("nbd_load"), arguments.baseline):
        if not path.is_file():
            parser.error(f"{path} does not exist")
    return arguments


def run_scenario(binary: Path, load_generator: Path, scenario: Path, cpus: list[int]) -> dict[str, Any]:
    """Return the report, without the failures that are only missed expectations. A run that aborts scores 0."""
    with (
        tempfile.TemporaryDirectory(prefix="attainment-") as name,
        tempfile.TemporaryDirectory(prefix="attainment-", dir="/dev/shm") as memory_name,
    ):
        directory, output_directory = Path(name), Path(memory_name) / "run"
        shutil.copy(binary, directory / "fedpool")
        shutil.copy(load_generator, directory)
        (directory / "scenario.json").write_text(json.dumps(json.loads(scenario.read_text()) | {"expect": {}}))
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), sys.executable, f"{ROOT}/tools/run_scenario.py"]
        command += [f"{name}/fedpool", f"{name}/scenario.json", "--output-directory", str(output_directory)]
        result = subprocess.run(command, env=os.environ | {"TMPDIR": name}, text=True, capture_output=True, check=False)
        report_path = output_directory / "report.json"
        if not report_path.exists():
            return {"attainment": 0, "failures": result.stderr.splitlines()[-1:] or [f"exit {result.returncode}"]}
        return dict(json.loads(report_path.read_text()))


def main() -> int:
    arguments = parse_arguments()
    binaries = {"baseline": arguments.baseline, "build": arguments.build}
    is_passed = True
    for scenario, cpus in arguments.scenarios:
        attainments: dict[str, list[float]] = {name: [] for name in binaries}
        for _, name in itertools.product(range(arguments.repeats), binaries):
            report = run_scenario(binaries[name], arguments.build.with_name("nbd_load"), scenario, cpus)
            attainments[name].append(report["attainment"])
            is_passed &= name == "baseline" or not report["failures"]
            cells = [f"{column}={report.get(column)}" for column in COLUMNS]
            print(scenario.stem, name, *cells, f"failures={report['failures'][:3]}", flush=True)
        baseline, build = (statistics.median(attainments[name]) for name in binaries)
        print(f"{scenario.stem}: median attainment {build}, baseline {baseline}", flush=True)
        is_passed &= build >= baseline - MAX_ATTAINMENT_LOSS
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(main())
