#!/usr/bin/python3
"""Runs generated scenarios in simulated time, and prints the attainment of each, of each kind and of all."""

import argparse
import json
import math
import re
import statistics
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from scenario_generator import TRAITS, JsonObject, draw_traits, generate_scenario

WINDOW_S = 10


@dataclass(frozen=True)
class Outcome:
    seed: int
    description: str
    traits: frozenset[str]
    used_fraction: float
    missed_count: int
    window_count: int
    max_latency_ms: float = 0
    repair_over_bound: float | None = None  # Of a rack failure whose repair has ended.
    sold_fraction: float = 0  # At the default write cost.
    nominal_sold_fraction: float = 0
    error: str = ""


KINDS: dict[str, Callable[[frozenset[str]], bool]] = {
    "fresh": lambda traits: not traits & {"full", "aged"},
    "full": lambda traits: traits & {"full", "aged"} == {"full"},
    "aged": lambda traits: traits & {"full", "aged"} == {"aged"},
    "full+aged": lambda traits: traits >= {"full", "aged"},
    "all": lambda _: True,
}


def compute_used_fraction(scenario: JsonObject) -> float:
    device_mib: int = sum(entry["count"] * entry["capacity_mib"] for entry in scenario["fleet"]["generations"])
    used_mib: int = sum(pool["prefill_mib"] * pool["copies"] for pool in scenario["pools"])
    return used_mib / device_mib


def run_seed(arguments: argparse.Namespace, seed: int) -> Outcome:
    """A run that aborts, for example because a pool is refused, misses all its windows."""
    traits = draw_traits(seed) if arguments.traits is None else arguments.traits
    scenario = generate_scenario(seed, traits, arguments.nominal)
    path = arguments.output_directory / f"{seed}.json"
    path.write_text(json.dumps(scenario))
    process = subprocess.run([arguments.benchmark, path, f"--seed={seed}"], text=True, capture_output=True, check=False)
    path.with_suffix(".txt").write_text(process.stdout + process.stderr)
    description = scenario["description"]
    make_outcome = partial(Outcome, seed, description, frozenset(traits), compute_used_fraction(scenario))
    if process.returncode != 0:
        window_count = len(scenario["pools"]) * scenario["duration_s"] // WINDOW_S
        return make_outcome(window_count, window_count, error=process.stderr.strip() or "crashed")
    fields = dict(re.findall(r"(\w+)=(\S+)", process.stdout.splitlines()[-1]))
    missed_count, window_count = map(int, fields["missed"].split("/"))
    ratio = float(fields["repair_over_bound"]) if "rack" in description else math.nan
    max_latency_ms = float(fields["max_latency_ms"])
    sold_fractions = float(fields["sold"]), float(fields["nominal_sold"])
    return make_outcome(
        missed_count, window_count, max_latency_ms, ratio if math.isfinite(ratio) else None, *sold_fractions
    )


def format_summary(outcomes: list[Outcome]) -> str:
    missed_count = sum(outcome.missed_count for outcome in outcomes)
    window_count = sum(outcome.window_count for outcome in outcomes)
    ratios = [outcome.repair_over_bound for outcome in outcomes if outcome.repair_over_bound is not None]
    rack_failure_count = sum("rack" in outcome.description for outcome in outcomes)
    return (
        f"attainment={1 - missed_count / window_count:.5f} missed={missed_count}/{window_count} "
        f"sold={statistics.median(outcome.sold_fraction for outcome in outcomes):.2f} "
        f"nominal_sold={statistics.median(outcome.nominal_sold_fraction for outcome in outcomes):.2f} "
        f"scenarios_with_a_miss={sum(outcome.missed_count > 0 for outcome in outcomes)}/{len(outcomes)} "
        f"aborted={sum(bool(outcome.error) for outcome in outcomes)} "
        f"used_fraction={statistics.median(outcome.used_fraction for outcome in outcomes):.2f} "
        f"max_latency_ms={max(outcome.max_latency_ms for outcome in outcomes):.0f} "
        f"finished_repairs={len(ratios)}/{rack_failure_count} "
        f"median_repair_over_bound={statistics.median(ratios or [0]):.2f} "
        f"max_repair_over_bound={max(ratios, default=0):.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", type=Path, help="the program slo_benchmark")
    parser.add_argument("output_directory", type=Path, help="receives SEED.json and the report SEED.txt")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--traits", nargs="*", choices=TRAITS, help="of every scenario (default: drawn for each)")
    parser.add_argument("--nominal", action="store_true", help="sell 80%% at a write cost of 1, not at the default")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    outcomes = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for outcome in executor.map(partial(run_seed, arguments), seeds):
            outcomes.append(outcome)
            print(
                f"seed={outcome.seed} {outcome.description} missed={outcome.missed_count}/{outcome.window_count}",
                f"nominal_sold={outcome.nominal_sold_fraction:.2f}",
                outcome.error or f"repair_over_bound={outcome.repair_over_bound}",
                flush=True,
            )
    for kind, is_of_kind in KINDS.items():
        if selected := [outcome for outcome in outcomes if is_of_kind(outcome.traits)]:
            print(f"{kind}: {format_summary(selected)}")


if __name__ == "__main__":
    main()
