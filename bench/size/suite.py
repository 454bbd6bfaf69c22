"""What a group of cases gives to measure_sizes.py."""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Generic, TypeVar

KIB, MIB, GIB, GB = 1 << 10, 1 << 20, 1 << 30, 10**9
BLOCK_BYTES = 4096

Fixture = TypeVar("Fixture")


@dataclass(frozen=True)
class Options:
    binary: Path
    # Per server.
    stored_bytes: int
    uses_real_data: bool
    log_directory: Path | None


@dataclass(frozen=True)
class Figure:
    # Ends with the unit.
    name: str
    value: float
    # The highest value that meets the target.
    limit: float | None = None

    @property
    def is_missed(self) -> bool:
        return self.limit is not None and self.value > self.limit


@dataclass(frozen=True)
class Suite(Generic[Fixture]):
    """Cases that share one fixture. They run in this order, and any of them may be omitted."""

    start_fixture: Callable[[Options], AbstractContextManager[Fixture]]
    cases: Mapping[str, Callable[[Fixture], list[Figure]]]
