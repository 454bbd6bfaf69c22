"""Collects the figures of all cases and sizes."""

import time
from pathlib import Path

from size.suite import GB, Figure


def read_cpu_ticks() -> tuple[int, int]:
    """Return the host's stolen and total processor time."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def format_value(figure: Figure | None) -> str:
    if figure is None:
        return "-"
    text = f"{figure.value:.0f}" if abs(figure.value) >= 100 else f"{figure.value:.3g}"
    return text + " MISS" * figure.is_missed


class Report:
    def __init__(self) -> None:
        # By case name and figure name, and then by stored bytes.
        self._rows: dict[tuple[str, str], dict[int, Figure]] = {}
        self._failures: list[str] = []
        self._start_time = time.monotonic()
        self._start_ticks = read_cpu_ticks()

    def add_figures(self, case_name: str, stored_bytes: int, figures: list[Figure]) -> None:
        for figure in figures:
            self._rows.setdefault((case_name, figure.name), {})[stored_bytes] = figure
        values = " ".join(f"{figure.name}={format_value(figure)}" for figure in figures)
        print(f"[{time.monotonic() - self._start_time:4.0f} s] {stored_bytes / GB:g} GB {case_name}: {values}")

    def add_failure(self, case_name: str, stored_bytes: int, error: Exception) -> None:
        self._failures.append(f"FAILED {case_name} at {stored_bytes / GB:g} GB: {error!r}")

    def count_misses(self) -> int:
        return sum(figure.is_missed for row in self._rows.values() for figure in row.values())

    def meets_targets(self) -> bool:
        return not self._failures and self.count_misses() == 0

    def format_table(self) -> str:
        sizes = sorted({size for row in self._rows.values() for size in row})
        table = [["case", "figure", "target", *(f"{size / GB:g} GB" for size in sizes)]]
        for names, row in self._rows.items():
            limit = row[max(row)].limit
            table.append(
                [*names, "" if limit is None else f"{limit:g}", *(format_value(row.get(size)) for size in sizes)]
            )
        widths = [max(map(len, column)) for column in zip(*table, strict=True)]
        lines = ["  ".join(map(str.ljust, cells, widths)).rstrip() for cells in table]
        stolen, total = (end - start for start, end in zip(self._start_ticks, read_cpu_ticks(), strict=True))
        summary = (
            f"missed_count={self.count_misses()} failed_count={len(self._failures)} "
            f"duration_s={time.monotonic() - self._start_time:.0f} steal_percent={100 * stolen / max(total, 1):.2f}"
        )
        return "\n".join(["", *lines, *self._failures, summary])
