"""Checks recorded histories."""

import json
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from harness.cli import JsonObject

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
