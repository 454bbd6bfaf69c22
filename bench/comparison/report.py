"""Prints the samples of a comparison, and finds regressions."""

import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence

from comparison.jobs import JOBS
from comparison.measurement import Sample

COLUMNS = {
    "iops": "IOPS",
    "mean_us": "Mean µs",
    "p99_us": "p99 µs",
    "cpu_us": "CPU µs",
    "gateway_cpu_us": "Of that, gateway",
    "client_cpu_us": "Client CPU µs",
}
MAX_LOSS = 0.05


def _format_values(values: Sequence[float | None]) -> str:
    """Return median (minimum-maximum)."""
    numbers = [value for value in values if value]
    if not numbers:
        return ""
    form = ",.0f" if statistics.median(numbers) >= 100 else ".1f"
    return f"{statistics.median(numbers):{form}} ({min(numbers):{form}}-{max(numbers):{form}})"


class Measurements:
    """The speed of a closed-loop job is its IOPS. That of an open-loop job is its requests per CPU time."""

    def __init__(self, subject_name: str) -> None:
        self._subject_name = subject_name
        self._samples: dict[str, dict[str, list[Sample]]] = defaultdict(lambda: defaultdict(list))

    def add_sample(self, job_name: str, system_name: str, sample: Sample) -> None:
        self._samples[job_name][system_name].append(sample)

    def format_table(self) -> str:
        headings = ["Job", "System", *COLUMNS.values(), f"Speed of {self._subject_name} over it"]
        rows = [headings, ["---"] * len(headings)]
        for job_name in filter(self._samples.__contains__, JOBS):
            for system_name, samples in self._samples[job_name].items():
                cells = [_format_values([getattr(sample, field) for sample in samples]) for field in COLUMNS]
                ratio = "" if system_name == self._subject_name else f"{self._compute_ratio(job_name, system_name):.2f}"
                rows.append([job_name, system_name, *cells, ratio])
        return "\n".join(f"| {' | '.join(row)} |" for row in rows)

    def list_regressions(self, baseline_name: str) -> Iterator[str]:
        """Yield the jobs whose median is more than MAX_LOSS slower, and whose ranges do not overlap."""
        for job_name in self._samples:
            ratio = self._compute_ratio(job_name, baseline_name)
            best_speed = max(self._list_speeds(job_name, self._subject_name))
            if ratio < 1 - MAX_LOSS and best_speed < min(self._list_speeds(job_name, baseline_name)):
                yield f"{job_name}: {self._subject_name} has {ratio:.2f} times the speed of {baseline_name}"

    def _list_speeds(self, job_name: str, system_name: str) -> list[float]:
        is_open_loop = JOBS[job_name].request_rate > 0
        return [1 / sample.cpu_us if is_open_loop else sample.iops for sample in self._samples[job_name][system_name]]

    def _compute_ratio(self, job_name: str, system_name: str) -> float:
        subject_speeds, speeds = (self._list_speeds(job_name, name) for name in (self._subject_name, system_name))
        return statistics.median(subject_speeds) / statistics.median(speeds)
