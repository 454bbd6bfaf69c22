"""FEDPOOL_BINARY selects the binary under test (default: build/test/fedpool)."""

import os
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

import pytest

from harness.directories import get_host_record_directory

REPOSITORY = Path(__file__).parents[1]


def pytest_configure() -> None:
    """No process that a test starts, also without the harness, may use the host's default directory."""
    for name in ("FEDPOOL_HOST_RECORD_DIR", "XDG_CACHE_HOME", "XDG_STATE_HOME"):
        os.environ[name] = get_host_record_directory()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    """If the variable CI is set, a test that lacks a privilege or a program fails instead of being skipped."""
    report = (yield).get_result()
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped while CI is set: {report.longrepr}"


@pytest.fixture(scope="session")
def binary() -> Path:
    return Path(os.environ.get("FEDPOOL_BINARY", REPOSITORY / "build/test/fedpool")).resolve()


@pytest.fixture(scope="session")
def get_release_binary() -> Callable[[str], Path]:
    """get_release_binary(version) returns the binary that scripts/build_releases.sh has built."""

    def get_binary(version: str) -> Path:
        path = REPOSITORY / f"build/releases/fedpool-{version}"
        if not path.exists():
            pytest.skip(f"{path} is missing")
        return path

    return get_binary
