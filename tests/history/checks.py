"""Checks recorded histories."""

import itertools
import json
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness.cli import JsonObject
from history.workload import SECTORS_PER_BLOCK

VIOLATION_EXIT_CODE = 1


def read_records(path: Path) -> list[JsonObject]:
    return [json.loads(line) for line in path.read_bytes().splitlines()]


def write_records(path: Path, records: Iterable[JsonObject]) -> None:
    path.write_text("".join(f"{json.dumps(record)}\n" for record in records))


def run_checker(binary: Path, history: Path) -> subprocess.CompletedProcess[str]:
    command = [binary.with_name("fedpool_check_history"), history]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


def count_outcomes(records: Iterable[JsonObject]) -> Counter[str]:
    return Counter(f"{record['command']} {record.get('error', 'ok')}" for record in records)


def _split_by_block(write: JsonObject) -> Iterator[tuple[int, JsonObject]]:
    sectors = range(write["first_sector"], write["first_sector"] + len(write["values"]))
    for block, group in itertools.groupby(sectors, lambda sector: sector // SECTORS_PER_BLOCK):
        part = list(group)
        yield block, write | {"first_sector": part[0], "values": write["values"][: len(part)]}


def allow_late_writes(records: list[JsonObject], periods: list[range]) -> Iterator[JsonObject]:
    """Relax the bound on the writes that failed in `periods` with an old disk; see docs/internals/failed-writes.md.

    Such a write may take effect until the period ends, but not after a later acknowledged write to its block.
    """
    writes_by_block = defaultdict(list)
    for write in (record for record in records if record["kind"] == "write"):
        for block, _ in _split_by_block(write):
            writes_by_block[block].append(write)
    for record in records:
        period = next((period for period in periods if record["end_time"] in period), None)
        if record["kind"] != "indeterminate_write" or period is None:
            yield record
            continue
        for block, part in _split_by_block(record):
            later_writes = (write for write in writes_by_block[block] if write["start_time"] > record["end_time"])
            yield part | {"end_time": min([period.stop, *(write["start_time"] - 1 for write in later_writes)])}
