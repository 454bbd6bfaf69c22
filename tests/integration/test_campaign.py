"""tools/run_campaign.py records each failed seed, and repeats no seed after a restart or a change of the simulator."""

import re
import subprocess
import sys
from pathlib import Path

import run_campaign
from harness.waiting import wait_until


def test_campaign_continues_with_another_simulator(binary: Path, tmp_path: Path) -> None:
    directory = tmp_path / "campaign"
    command = [sys.executable, run_campaign.__file__, str(directory)]

    def run_until_result(commit: str, flags: str, has_failure: bool) -> None:
        simulator = tmp_path / "simulator"
        simulator.write_text(f'#!/bin/sh\nexec {binary.parent / "fedpool_simulate"} {flags} "$@"\n')
        simulator.chmod(0o755)
        subprocess.run([*command, "install", simulator, commit], check=True)
        with subprocess.Popen([*command, "run", "--jobs=2", "--range-size=2"]) as process:
            try:
                wait_until(
                    lambda: any(
                        result.commit == commit and bool(result.failures) == has_failure
                        for result in run_campaign.read_results(directory)
                    ),
                    f"a result of {commit}",
                )
            finally:
                subprocess.run([*command, "stop"], check=True)
        assert process.returncode == 0

    run_until_result("correct", "", has_failure=False)
    run_until_result("faulty", "--planted-bug=acknowledge_on_majority", has_failure=True)

    first_seeds = sorted(result.first_seed for result in run_campaign.read_results(directory))
    assert first_seeds == list(range(1, 2 * len(first_seeds), 2))
    report = subprocess.run([*command, "report", "--commit=faulty"], check=True, capture_output=True, text=True).stdout
    assert re.search(r"^ +seed \d+: .*check failed", report, re.M)
    assert "correct" not in report
