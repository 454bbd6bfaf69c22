"""Verified load that runs for the duration of a `with` block."""

import itertools
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


def run_fio_pass(uri: str, seed: int) -> None:
    """Overwrite 16 MiB with requests of 512 B to 1 MiB, and verify them."""
    command = [
        "fio",
        "--name=verify",
        "--ioengine=nbd",
        f"--uri={uri}",
        "--rw=randwrite",
        "--size=16m",
        "--iodepth=8",
        "--bssplit=512/20:4k/40:16k/25:128k/13:1m/2",
        "--verify=pattern",
        f'--verify_pattern=%o"pass {seed:03}"',
        f"--randseed={seed}",
        "--verify_fatal=1",
        "--verify_state_save=0",
    ]
    result = subprocess.run(command, text=True, capture_output=True, timeout=300, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


@contextmanager
def repeat_in_background(action: Callable[[], None], interval_s: float = 0) -> Iterator[None]:
    """Call `action` repeatedly in a thread during the `with` block, and raise its exception afterwards."""
    stop_requested = threading.Event()

    def repeat_action() -> None:
        while not stop_requested.wait(interval_s):
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_requested.set()
        future.result()


@contextmanager
def run_background_load(uri: str) -> Iterator[None]:
    """Repeat fio passes with distinct data. One completes before the block, and one starts after it."""
    seeds = itertools.count(3)
    run_fio_pass(uri, 1)
    with repeat_in_background(lambda: run_fio_pass(uri, next(seeds))):
        yield
    run_fio_pass(uri, 2)
