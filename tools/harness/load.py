"""Drives nbd_load, the verifying open-loop load generator."""

import dataclasses
import json
import signal
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True, kw_only=True)
class Workload:
    """nbd_load/load_generator.h describes the fields."""

    uri: str
    working_set_mib: int
    duration_s: float
    request_rate: float
    p99_ms: float
    seed: int = 1
    aging_pass_count: int = 0
    read_percent: float = 50
    zipf_theta: float = 0.9
    hot_fraction: float = 1
    connection_count: int = 2
    burst_period_s: float = 1
    burst_duty: float = 1
    idle_fraction: float = 1
    block_sizes: Sequence[Sequence[int]] = ((4096, 70), (8192, 15), (16384, 15))
    max_in_flight_count: int = 1024
    is_sparse: bool = False
    first_sparse_block: int = 0
    is_scattered: bool = False
    read_back_timeout_s: float = 0


@dataclass(frozen=True)
class LoadResult:
    violation_count: int
    read_error_count: int
    write_error_count: int
    is_readable: bool
    max_read_latency_ms: float
    max_write_latency_ms: float
    read_p99_ms: float
    write_p99_ms: float
    completed_io_units: float
    last_acknowledged_write_start_s: float
    windows: list[dict[str, int]]
    # For each window, pairs of a bucket and its request count. merge_results omits them.
    latency_histograms: Sequence[Sequence[tuple[int, int]]] = ()
    first_read_s: float = 0

    @property
    def error_count(self) -> int:
        return self.read_error_count + self.write_error_count

    @property
    def is_correct(self) -> bool:
        return self.is_readable and self.error_count == 0 and self.violation_count == 0


def merge_results(results: Sequence[LoadResult]) -> LoadResult:
    """Combine concurrent loads of equal duration. The p99 values are those of the worst load."""
    return LoadResult(
        violation_count=sum(result.violation_count for result in results),
        read_error_count=sum(result.read_error_count for result in results),
        write_error_count=sum(result.write_error_count for result in results),
        is_readable=all(result.is_readable for result in results),
        max_read_latency_ms=max(result.max_read_latency_ms for result in results),
        max_write_latency_ms=max(result.max_write_latency_ms for result in results),
        read_p99_ms=max(result.read_p99_ms for result in results),
        write_p99_ms=max(result.write_p99_ms for result in results),
        completed_io_units=sum(result.completed_io_units for result in results),
        last_acknowledged_write_start_s=max(result.last_acknowledged_write_start_s for result in results),
        windows=[
            {key: sum(window[key] for window in windows) for key in windows[0]}
            for windows in zip(*(result.windows for result in results), strict=True)
        ],
    )


def make_nbd_uri(socket_path: Path, export_name: str) -> str:
    return f"nbd+unix:///{export_name}?socket={socket_path}"


class LoadProcess:
    """One nbd_load process, which starts with the prefill. Call the methods in the order of their definition."""

    def __init__(self, fedpool_binary: Path, workload: Workload) -> None:
        self._uri = workload.uri
        self._process = subprocess.Popen(
            [str(fedpool_binary.with_name("nbd_load")), json.dumps(dataclasses.asdict(workload))],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )

    @property
    def process_id(self) -> int:
        return self._process.pid

    def wait_for_prefill(self) -> None:
        self._read_line("prefill")

    def start_workload(self) -> None:
        print(file=self._process.stdin)

    def wait_for_workload(self) -> LoadResult:
        """Return the result so far, in which is_readable is False."""
        return LoadResult(**json.loads(self._read_line("workload")))

    def start_verification(self) -> None:
        print(file=self._process.stdin)

    def read_result(self) -> LoadResult:
        return LoadResult(**json.loads(self._read_line("verification")))

    def stop_and_verify(self) -> LoadResult:
        """End the workload before its duration_s, instead of calling the three methods above.

        Raise RuntimeError after a failed request or a wrong answer.
        """
        self._process.send_signal(signal.SIGUSR1)
        self.wait_for_workload()
        self.start_verification()
        result = self.read_result()
        if not result.is_correct:
            raise RuntimeError(
                f"{self._uri}: error_count={result.error_count} violation_count={result.violation_count}"
            )
        return result

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()

    def _read_line(self, phase: str) -> str:
        assert self._process.stdout
        line: str = self._process.stdout.readline()
        if not line:
            raise RuntimeError(f"nbd_load exited {self._process.wait()} in the {phase} phase: uri={self._uri}")
        return line
