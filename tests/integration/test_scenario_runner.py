"""The scenario runner and its load generator: they work, and their checks can fail."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import pytest

from harness.cli import Cli
from harness.load import LoadProcess, Workload, make_nbd_uri
from harness.ports import reserve_ports
from harness.waiting import wait_until
from scenario.deployment import IopsReduction, Server
from scenario.monitor import MAX_GOSSIP_DELAY_S, list_overcommits
from scenario.report import check_expectations, count_met_windows
from scenario.runner import validate_event
from scenario.spec import load_scenario

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.parametrize("path", sorted((REPOSITORY / "tests/scenarios").rglob("*.json")), ids=lambda path: path.stem)
def test_scenario_file_is_valid(path: Path) -> None:
    scenario = load_scenario(path)
    assert scenario.name == path.stem
    for event in scenario.events:
        validate_event(event)
        assert event.at_s < scenario.duration_s


@pytest.mark.parametrize(
    ("windows", "expected_count"),
    [
        ([(1000, 990, 1000), (1000, 989, 1000)], 1),
        ([(1000, 999, 999)], 0),
        ([(150, 147, 150), (150, 150, 150), (300, 0, 300)], 2),
        ([(300, 300, 300), (100, 90, 100)], 0),
    ],
)
def test_window_scoring(windows: list[tuple[int, int, int]], expected_count: int) -> None:
    keys = ("request_count", "on_time_count", "success_count")
    assert count_met_windows([dict(zip(keys, window, strict=True)) for window in windows]) == expected_count


def test_monitor_accepts_the_former_iops_only_until_the_reduction_has_spread() -> None:
    generation = next(iter(load_scenario(REPOSITORY / "tests/scenarios/smoke.json").generations.values()))
    server = Server("server-0", replace(generation, iops=100), 0, "", 0, None, iops_reduction=IopsReduction(1000, 100))

    def count_overcommits(granted_iops: int, advertised_iops: int, delay_s: float) -> int:
        status = {
            "granted": {"capacity_bytes": 0, "iops": granted_iops},
            "advertised": {"capacity_bytes": 0, "iops": advertised_iops},
        }
        return len(list_overcommits(server, status, time.monotonic() + delay_s))

    assert count_overcommits(500, 1000, 60) == 0
    assert count_overcommits(1001, 1000, 0) == count_overcommits(500, 1001, 0) == 1
    assert count_overcommits(101, 100, 0) == 1
    assert count_overcommits(500, 1000, -60) == 0
    assert count_overcommits(500, 1000, MAX_GOSSIP_DELAY_S) == 1


def test_violated_unmeasured_and_unknown_expectations_fail() -> None:
    report = {"attainment": 0.9, "max_latency_ms": 50, "moved_bytes": 0, "healthy_after_s": None, "degraded_count": 1}
    met = {"min_attainment": 0.9, "max_latency_ms": 50, "max_moved_bytes": 0, "degraded_expected": True}
    missed = {
        "min_attainment": 0.91,
        "max_latency_ms": 49,
        "healthy_within_s": 9,
        "max_x": 1,
        "degraded_expected": False,
    }
    assert list(check_expectations(met, report)) == []
    assert len(list(check_expectations(missed, report))) == len(missed)


@pytest.fixture
def exported_image(tmp_path: Path) -> Iterator[Path]:
    """A raw image that qemu-nbd serves on the socket nbd.sock beside it."""
    image = tmp_path / "image"
    image.write_bytes(bytes(1 << 20))
    with subprocess.Popen(
        [
            "qemu-nbd",
            "--format=raw",
            "--persistent",
            "--shared=0",
            f"--socket={tmp_path}/nbd.sock",
            f"--pid-file={tmp_path}/pid",
            image,
        ]
    ) as server:
        wait_until((tmp_path / "pid").exists, "qemu-nbd to start")
        yield image
        server.kill()


@pytest.mark.parametrize("fault", ["none", "stale", "misplaced", "bit_flip"])
def test_load_generator_detects_wrong_data(binary: Path, exported_image: Path, fault: str) -> None:
    uri = make_nbd_uri(exported_image.with_name("nbd.sock"), "")
    with closing(
        LoadProcess(binary, Workload(uri=uri, working_set_mib=1, duration_s=0.2, request_rate=500, p99_ms=10))
    ) as load:
        load.wait_for_prefill()
        old = exported_image.read_bytes()
        load.start_workload()
        load.wait_for_workload()
        new = exported_image.read_bytes()
        contents = {
            "none": new,
            "stale": old,
            "misplaced": new[4096:8192] + new[4096:],
            "bit_flip": new[:-1] + bytes([new[-1] ^ 1]),
        }
        exported_image.write_bytes(contents[fault])
        load.start_verification()
        assert (load.read_result().violation_count == 0) == (fault == "none")


def test_aged_pools_on_several_gateways(binary: Path, tmp_path: Path) -> None:
    scenario = json.loads((REPOSITORY / "tests/scenarios/smoke.json").read_text()) | {"duration_s": 5, "events": []}
    pool = scenario["pools"][0]
    pool |= {"prefill_mib": 6, "aging_passes": 1, "gateway_count": 3}
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    runner = [sys.executable, REPOSITORY / "tools/run_scenario.py", binary, tmp_path / "scenario.json"]
    subprocess.run([*runner, f"--output-directory={tmp_path}/run"], check=True)

    assert len(list(tmp_path.glob("run/gateway-*.log"))) == 3
    loads = json.loads((tmp_path / "run/results.json").read_text())["loads"]
    expected_count = pool["iops"] * pool["load"]["rate_fraction"] * scenario["duration_s"]
    assert [load["windows"][0]["request_count"] for load in loads.values()] == pytest.approx([expected_count] * 2, 0.2)


def test_two_runners_share_a_scenario(cli: Cli, tmp_path: Path) -> None:
    cli.run("secret", "create", tmp_path / "secret")
    with reserve_ports(20) as base_port:
        command = [
            sys.executable,
            REPOSITORY / "tools/run_scenario.py",
            cli.binary,
            REPOSITORY / "tests/scenarios/smoke.json",
            "--hosts=127.0.0.1,127.0.0.2",
            f"--base-port={base_port}",
            f"--secret-file={tmp_path}/secret",
        ]
        runners = [
            subprocess.Popen([*command, f"--host-index={index}", f"--output-directory={tmp_path}/{index}"])
            for index in range(2)
        ]
        assert [runner.wait() for runner in runners] == [0, 0]
    assert json.loads((tmp_path / "0/report.json").read_text())["moved_bytes"] > 0
    assert len(list(tmp_path.glob("1/server-*.log"))) == 4
