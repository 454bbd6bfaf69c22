"""The benchmark of the full-size fleet runs all its phases, here with three runners on loopback addresses."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cli import Cli
from harness.ports import reserve_ports

REPOSITORY = Path(__file__).parents[2]
HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def run_benchmark(binary: Path, tmp_path: Path, *flags: str) -> str:
    """Return the report."""
    Cli(binary).run("secret", "create", tmp_path / "secret")
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tools")}
    records = [tmp_path / f"{index}.xz" for index in range(len(HOSTS))]
    with reserve_ports(40) as base_port:
        command = [
            sys.executable,
            str(REPOSITORY / "bench/fleet/run_fleet.py"),
            str(binary),
            f"--hosts={','.join(HOSTS)}",
        ]
        command += [f"--secret-file={tmp_path / 'secret'}", f"--base-port={base_port}", "--servers-per-host=15"]
        command += [
            "--rack-count=10",
            "--sold-fraction=0.5",
            "--hot-pool-iops=200",
            "--wide-volumes-per-host=2",
            *flags,
        ]
        runners = [
            subprocess.Popen(
                [*command, f"--host-index={index}", f"--directory={tmp_path / str(index)}", f"--record={record}"],
                env=environment,
            )
            for index, record in enumerate(records)
        ]
        assert [runner.wait() for runner in runners] == [0] * len(HOSTS)
    return subprocess.check_output(
        [sys.executable, REPOSITORY / "bench/fleet/report_fleet.py", *records], env=environment, text=True
    )


@pytest.mark.slow
def test_every_volume_is_loaded_and_read_back(binary: Path, tmp_path: Path) -> None:
    report = run_benchmark(binary, tmp_path, "--baseline-s=10", "--failure-s=10", "--return-s=10")
    assert "Pools: 6 of 6. Loaded volumes: 12. I/O errors: 0. Wrong blocks under load: 0." in report
    assert "Volumes read back: 12, with 0 wrong blocks." in report


@pytest.mark.slow
def test_every_volume_attaches(binary: Path, tmp_path: Path) -> None:
    report = run_benchmark(
        binary, tmp_path, "--attached-volume-count=300", "--gateways-per-host=5", "--failed-server-count=0"
    )
    assert "Verified volumes: 300 of 300, with 0 wrong blocks." in report
