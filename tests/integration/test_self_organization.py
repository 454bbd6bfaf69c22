"""Runs the functional scenarios, without the expectations on wall-clock time."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness.directories import choose_emulation_directory
from harness.logs import print_log_tails
from scenario.spec import load_scenario

REPOSITORY = Path(__file__).parents[2]
SCENARIO_PATHS = sorted((REPOSITORY / "tests/scenarios/self_organization").glob("*.json"))


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_scenario_meets_its_expectations(binary: Path, path: Path) -> None:
    if load_scenario(path).has_action("partition") and subprocess.call(["unshare", "--net", "true"]) != 0:
        pytest.skip("partitions need the privilege to create a network namespace")
    with tempfile.TemporaryDirectory(dir=choose_emulation_directory()) as directory:
        command = [sys.executable, REPOSITORY / "tools/run_scenario.py", "--untimed", binary, path]
        exit_code = subprocess.call(command, env=os.environ | {"TMPDIR": directory})
        for log_directory in Path(directory).iterdir():
            print_log_tails(log_directory)
        assert exit_code == 0
