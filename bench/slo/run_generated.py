#!/usr/bin/python3
"""Runs generated scenarios in simulated time, and prints the attainment of each and of all."""

import argparse
import json
import re
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from scenario_generator import generate_scenario

WINDOW_S = 10


@dataclass(frozen=True)
class Outcome:
    seed: int
    description: str
    missed_count: int
    window_count: int
    repair_over_bound: float | None = None  # Of a rack failure.
    error: str = ""


def run_seed(benchmark: Path, output_directory: Path, seed: int) -> Outcome:
    """A run that aborts, for example because a pool is refused, misses all its windows."""
    scenario = generate_scenario(seed)
    path = output_directory / f"{seed}.json"
    path.write_text(json.dumps(scenario))
    process = subprocess.run([benchmark, path, f"--seed={seed}"], text=True, capture_output=True, check=False)
    path.with_suffix(".txt").write_text(process.stdout + process.stderr)
    description = scenario["description"]
    window_count = len(scenario["pools"]) * scenario["duration_s"] // WINDOW_S
    if process.returncode != 0:
        return Outcome(seed, description, window_count, window_count, error=process.stderr.strip() or "crashed")
    fields = dict(re.findall(r"(\w+)=(\S+)", process.stdout.splitlines()[-1]))
    missed_count, window_count = map(int, fields["missed"].split("/"))
    ratio = float(fields["repair_over_bound"]) if "rack" in description else None
    return Outcome(seed, description, missed_count, window_count, ratio)


def print_summary(outcomes: list[Outcome]) -> None:
    missed_count = sum(outcome.missed_count for outcome in outcomes)
    window_count = sum(outcome.window_count for outcome in outcomes)
    ratios = [outcome.repair_over_bound for outcome in outcomes if outcome.repair_over_bound is not None] or [0]
    print(
        f"attainment={1 - missed_count / window_count:.5f} missed={missed_count}/{window_count}",
        f"scenarios_with_a_miss={sum(outcome.missed_count > 0 for outcome in outcomes)}/{len(outcomes)}",
        f"aborted={sum(bool(outcome.error) for outcome in outcomes)}",
        f"median_repair_over_bound={statistics.median(ratios):.2f}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", type=Path, help="the program slo_benchmark")
    parser.add_argument("output_directory", type=Path, help="receives SEED.json and the report SEED.txt")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    outcomes = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for outcome in executor.map(partial(run_seed, arguments.benchmark, arguments.output_directory), seeds):
            outcomes.append(outcome)
            print(
                f"seed={outcome.seed} {outcome.description} missed={outcome.missed_count}/{outcome.window_count}",
                outcome.error or f"repair_over_bound={outcome.repair_over_bound}",
                flush=True,
            )
    print_summary(outcomes)


if __name__ == "__main__":
    main()
