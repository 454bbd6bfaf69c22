"""Polls for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

from harness.cli import Cli, CommandError

POLL_INTERVAL_S = 0.2

Value = TypeVar("Value")


def wait_until(condition: Callable[[], Value | None], description: str, timeout_s: float = 120) -> Value:
    """Return the first truthy result of condition. A CommandError counts as a falsy result."""
    deadline = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except CommandError as error:
            last_error = error
        time.sleep(POLL_INTERVAL_S)
    raise TimeoutError(f"timeout after {timeout_s} s waiting for {description}") from last_error


def wait_for_manager(cli: Cli, pool_name: str) -> str:
    return wait_until(lambda: str(cli.get_pool(pool_name)["manager"] or ""), f"a manager of pool {pool_name}")
