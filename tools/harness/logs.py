"""Reads the log files of fedpool processes."""

from pathlib import Path

from harness.waiting import wait_until

TAIL_LINE_COUNT = 5


def print_log_tails(directory: Path) -> None:
    for path in sorted(directory.glob("*.log")):
        print(f"--- {path.name}", *path.read_text().splitlines()[-TAIL_LINE_COUNT:], sep="\n")


def wait_for_log_text(log_path: Path, text: str) -> None:
    wait_until(lambda: text in log_path.read_text(), f"{text!r} in {log_path}")
