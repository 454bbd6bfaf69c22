"""Checks recorded histories."""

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


def split_at_blocks(record: JsonObject) -> Iterator[tuple[int, JsonObject]]:
    """Yield the index of each block of `record`, and its part in that block."""
    first, values = record["first_sector"], record["values"]
    for block_start in range(first - first % SECTORS_PER_BLOCK, first + len(values), SECTORS_PER_BLOCK):
        start = max(first, block_start)
        part = {"first_sector": start, "values": values[start - first : block_start + SECTORS_PER_BLOCK - first]}
        yield block_start // SECTORS_PER_BLOCK, record | part


def apply_recovery_assumption(records: list[JsonObject], periods: list[range]) -> list[JsonObject]:
    """By assumption A3, a write that was not acknowledged may appear or disappear in a recovery.

    Give each such write that overlaps one of `periods` the end of that period. Of the reads in
    `periods`, drop the blocks in which they may have returned it. Acknowledged writes remain unchanged.
    """
    result, reads = [], []
    writes_by_block = defaultdict(list)
    for record in records:
        period = next((p for p in periods if record["start_time"] < p.stop and record["end_time"] > p.start), None)
        if period and record["kind"] == "read":
            reads.append(record)
            continue
        is_extended = period and record["kind"] == "indeterminate_write"
        result.append(record | {"end_time": max(record["end_time"], period.stop)} if is_extended else record)
        for block_index, _ in split_at_blocks(record) if period else []:
            writes_by_block[block_index].append(result[-1])
    for read in reads:
        for block_index, part in split_at_blocks(read):
            if not any(
                write["start_time"] <= read["end_time"] and read["start_time"] <= write["end_time"]
                for write in writes_by_block[block_index]
            ):
                result.append(part)
    return result
