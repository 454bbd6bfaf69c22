"""FEDPOOL_BINARY selects the binary under test (default: build/test/fedpool)."""

import os
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[1]


@pytest.fixture(scope="session")
def binary() -> Path:
    return Path(os.environ.get("FEDPOOL_BINARY", REPOSITORY / "build/test/fedpool")).resolve()
