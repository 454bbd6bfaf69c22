"""A verified open-loop load that runs for the duration of a case."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from harness.load import LoadProcess, LoadResult, Workload

P99_MS = 10
MAX_DURATION_S = 3600


class Tenant:
    """Sends 4 KiB requests to blocks throughout one volume, which must initially read as zeros.

    The properties describe the latest completed run_load().
    """

    def __init__(self, binary: Path, uri: str, working_set_mib: int) -> None:
        self._binary = binary
        self._uri = uri
        self._working_set_mib = working_set_mib
        self._results: list[LoadResult] = []

    @contextmanager
    def run_load(self, request_rate: float, read_percent: float = 50) -> Iterator[None]:
        """Raise RuntimeError after a failed request or a wrong answer. Each run uses other blocks."""
        workload = Workload(
            uri=self._uri,
            working_set_mib=self._working_set_mib,
            duration_s=MAX_DURATION_S,
            request_rate=request_rate,
            p99_ms=P99_MS,
            seed=len(self._results) + 1,
            read_percent=read_percent,
            zipf_theta=0.5,
            block_sizes=((4096, 1),),
            is_sparse=True,
            first_sparse_block=len(self._results),
        )
        with closing(LoadProcess(self._binary, workload)) as load:
            load.wait_for_prefill()
            load.start_workload()
            yield
            self._results.append(load.stop_and_verify())

    @property
    def longest_request_ms(self) -> float:
        return max(self._results[-1].max_read_latency_ms, self._results[-1].max_write_latency_ms)

    @property
    def p99_ms(self) -> float:
        return max(self._results[-1].read_p99_ms, self._results[-1].write_p99_ms)

    @property
    def missed_window_count(self) -> int:
        return sum(window["on_time_count"] < 0.99 * window["request_count"] for window in self._results[-1].windows)

    @property
    def request_count(self) -> int:
        return sum(window["success_count"] for window in self._results[-1].windows)
