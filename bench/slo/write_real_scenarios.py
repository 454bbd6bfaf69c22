#!/usr/bin/python3
"""Writes generated scenarios for tools/run_scenario.py, with full or aged disks and a rack failure."""

import argparse
import itertools
import json
from pathlib import Path

from scenario_generator import draw_traits, generate_scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives SEED.json")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=3)
    parser.add_argument("--duration-s", type=int, default=360)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    scenarios = (
        generate_scenario(seed, draw_traits(seed))
        for seed in itertools.count(arguments.first_seed)
        if {"full", "aged"} & set(draw_traits(seed))
    )
    rack_failures = (scenario for scenario in scenarios if "_rack" in scenario["description"])
    for scenario in itertools.islice(rack_failures, arguments.count):
        del scenario["environment"]  # Only the simulator applies it.
        scenario["duration_s"] = arguments.duration_s
        scenario["expect"] = {"min_attainment": 0.999}
        scenario["events"][0]["at_s"] = arguments.duration_s // 3
        (arguments.output_directory / f"{scenario['seed']}.json").write_text(json.dumps(scenario))
        print(scenario["seed"], scenario["description"])


if __name__ == "__main__":
    main()
