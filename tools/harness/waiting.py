"""Polls for a condition."""

import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from harness.cli import Cli, CommandError

DEFAULT_TIMEOUT_S = 120
POLL_INTERVAL_S = 0.2

Value = TypeVar("Value")


def wait_until(
    condition: Callable[[], Value | None],
    description: str,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    interval_s: float = POLL_INTERVAL_S,
) -> Value:
    """Return the first truthy result of condition. A CommandError counts as a falsy result."""
    deadline = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except CommandError as error:
            last_error = error
        time.sleep(interval_s)
    raise TimeoutError(f"timeout after {timeout_s} s waiting for {description}") from last_error


def assert_throughout(condition: Callable[[], object], description: str, duration_s: float) -> None:
    """Poll for duration_s, to show that an event does not happen."""
    deadline = time.monotonic() + duration_s
    while condition():
        if time.monotonic() > deadline:
            return
        time.sleep(POLL_INTERVAL_S)
    raise AssertionError(f"expected for {duration_s} s: {description}")


def wait_for_manager(cli: Cli, pool_name: str) -> str:
    return wait_until(lambda: str(cli.get_pool(pool_name)["manager"] or ""), f"a manager of pool {pool_name}")


def is_listening(socket_path: Path) -> bool:
    """The file of a Unix socket may be left from a killed process."""
    with socket.socket(socket.AF_UNIX) as connection:
        return connection.connect_ex(str(socket_path)) == 0


def wait_for_listener(socket_path: Path) -> None:
    wait_until(lambda: is_listening(socket_path), f"a listener at {socket_path}")
