#!/usr/bin/python3
"""Run new simulator seeds of every focus until stopped, and record the results by commit and focus.

A campaign is a directory. No seed runs twice in it, also after a restart or with another simulator.
"""

import argparse
import fcntl
import json
import os
import re
import shutil
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass
from functools import cache
from pathlib import Path

# The seeds of each focus are drawn in proportion to these weights; a focus that is not listed has the weight 1.
FOCUS_WEIGHTS = {"none": 40, "snapshots": 10, "clones": 10, "sector_writes": 4}
# The simulator runs a batch in one process, whose CPU limit applies to all its seeds together.
BATCH_SIZE = 10
FAILURE_PATTERN = re.compile(r"^seed (\d+) failed (\(.*?\): .*?)(?=^seed \d+ failed |^ +\d+ \S+$)", re.M | re.S)
TOTALS_PATTERN = re.compile(r"^seeds=(\d+) failed=(\d+) .* cpu_seconds_per_seed=([\d.]+)$", re.M)


@dataclass(frozen=True)
class RangeResult:
    commit: str
    focus: str
    first_seed: int
    seed_count: int
    cpu_seconds: float
    failures: dict[str, str]  # The message by seed.


@cache
def list_focuses(simulator: Path) -> list[str]:
    help_text = subprocess.run([simulator, "--help"], capture_output=True, text=True, check=True).stdout
    return re.findall(r"(\w+)->\d+", help_text)


def run_range(simulator: Path, focus: str, first_seed: int, seed_count: int) -> RangeResult:
    command = [str(simulator), "--jobs=1", f"--batch-size={BATCH_SIZE}", f"--focus={focus}"]
    command += [f"--first-seed={first_seed}", f"--seed-count={seed_count}"]
    process = subprocess.run(command, capture_output=True, text=True, errors="replace")
    totals = TOTALS_PATTERN.search(process.stdout)
    failures = dict(FAILURE_PATTERN.findall(process.stdout))
    if totals is None or (int(totals[1]), int(totals[2])) != (seed_count, len(failures)):
        raise RuntimeError(f"cannot parse the output of {command}: {process.stdout[-2000:]}{process.stderr[-2000:]}")
    return RangeResult(simulator.name, focus, first_seed, seed_count, float(totals[3]) * seed_count, failures)


def read_results(directory: Path) -> list[RangeResult]:
    path = directory / "results.jsonl"
    return [RangeResult(**json.loads(line)) for line in path.read_text().splitlines()] if path.exists() else []


def install_simulator(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory
    copy = directory / "simulators" / arguments.commit
    if copy.exists():
        raise SystemExit(f"{copy} exists; a commit has only one simulator")
    copy.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(arguments.simulator, copy)
    link = directory / "current.new"
    link.symlink_to(copy.relative_to(directory))
    link.replace(directory / "current")


def run_campaign(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory
    if not (directory / "current").exists():
        raise SystemExit(f"{directory} has no simulator; run the command `install` first")
    with (directory / "results.jsonl").open("a") as results_file, ThreadPoolExecutor(arguments.jobs) as executor:
        try:
            fcntl.flock(results_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SystemExit(f"another process runs the campaign in {directory}") from None
        stop_file = directory / "stop"
        stop_file.unlink(missing_ok=True)
        next_seed = arguments.first_seed
        started_counts: Counter[tuple[str, str]] = Counter()
        for result in read_results(directory):
            next_seed = max(next_seed, result.first_seed + result.seed_count)
            started_counts[result.commit, result.focus] += result.seed_count
        running: set[Future[RangeResult]] = set()
        while True:
            while len(running) < arguments.jobs and not stop_file.exists():
                simulator = (directory / "current").resolve()
                _, focus = min(
                    (started_counts[simulator.name, name] / FOCUS_WEIGHTS.get(name, 1), name)
                    for name in list_focuses(simulator)
                )
                running.add(executor.submit(run_range, simulator, focus, next_seed, arguments.range_size))
                started_counts[simulator.name, focus] += arguments.range_size
                next_seed += arguments.range_size
            if not running:
                return
            finished, running = wait(running, return_when=FIRST_COMPLETED)
            for future in finished:
                print(json.dumps(asdict(future.result())), file=results_file, flush=True)


def stop_campaign(arguments: argparse.Namespace) -> None:
    (arguments.directory / "stop").touch()


def print_totals(label: str, results: list[RangeResult]) -> None:
    seed_count = sum(result.seed_count for result in results)
    failure_count = sum(len(result.failures) for result in results)
    cpu_seconds = sum(result.cpu_seconds for result in results)
    print(f"{label:<32} seeds={seed_count} failed={failure_count} cpu_seconds_per_seed={cpu_seconds / seed_count:.2f}")


def print_report(arguments: argparse.Namespace) -> None:
    results_by_commit = defaultdict(list)
    for result in read_results(arguments.directory):
        if arguments.commit in (None, result.commit):
            results_by_commit[result.commit].append(result)
    for commit, results in results_by_commit.items():
        print_totals(commit, results)
        for focus in sorted({result.focus for result in results}):
            focus_results = [result for result in results if result.focus == focus]
            print_totals(f"  {focus}", focus_results)
            for result in focus_results:
                for seed, message in result.failures.items():
                    print(f"    seed {seed}: {message.partition('): ')[2].splitlines()[0]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the directory of the campaign")
    commands = parser.add_subparsers(required=True)
    install = commands.add_parser("install", help="copy a simulator, which runs all further seeds")
    install.add_argument("simulator", type=Path, help="a fedpool_simulate binary")
    install.add_argument("commit", help="the commit from which it was built")
    install.set_defaults(function=install_simulator)
    run = commands.add_parser("run", help="run seeds until the command `stop`")
    run.add_argument("--first-seed", type=int, default=1, help="the lowest seed")
    run.add_argument("--jobs", type=int, default=os.cpu_count(), help="the number of seeds to run at a time")
    run.add_argument("--range-size", type=int, default=50, help="the number of seeds in one recorded result")
    run.set_defaults(function=run_campaign)
    stop = commands.add_parser("stop", help="end the run once its current ranges have finished")
    stop.set_defaults(function=stop_campaign)
    report = commands.add_parser("report", help="print the totals and the failed seeds")
    report.add_argument("--commit", help="only this commit")
    report.set_defaults(function=print_report)
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
