"""Draws the requests of a recording.

A volume starts with a dense region, which is soon written completely. The rest is sparse: requests follow a frontier
that advances with time, so that they keep meeting blocks that were never written.
"""

import random
import time
from dataclasses import dataclass, replace

SECTOR_BYTES = 512
SECTORS_PER_BLOCK = 8
SECTORS_PER_MIB = 2048
DENSE_MIB = 8
DENSE_SECTORS = range(DENSE_MIB * SECTORS_PER_MIB)
COMMAND_WEIGHTS = {"read": 45, "write": 47, "trim": 4, "zero": 4}
FRONTIER_COMMAND_WEIGHTS = {"read": 40, "write": 15, "trim": 25, "zero": 20}
BURST_COMMAND_WEIGHTS = {"read": 20, "write": 70, "trim": 5, "zero": 5}
UNIFORM_COMMAND_WEIGHTS = {"read": 15, "write": 83, "trim": 1, "zero": 1}
SCATTERED_COMMAND_WEIGHTS = {"read": 35, "status": 10, "write": 35, "trim": 12, "zero": 8}
READ_COMMANDS = {"read", "status"}
HOT_REGION_COUNT = 4
FRONTIER_STEP_SECTORS = 16 * SECTORS_PER_BLOCK
FRONTIER_STEP_S = 0.3


@dataclass(frozen=True)
class Request:
    command: str
    sectors: range


def _draw_hot_sector() -> int:
    center = (2 * random.randrange(HOT_REGION_COUNT) + 1) * len(DENSE_SECTORS) // (2 * HOT_REGION_COUNT)
    return center + random.randrange(-4 * SECTORS_PER_BLOCK, 4 * SECTORS_PER_BLOCK)


def _draw_block_part(sector: int) -> range:
    """Return the block that contains `sector`, or sometimes a part of that block."""
    first = sector - sector % SECTORS_PER_BLOCK
    if random.random() < 0.75:
        return range(first, first + SECTORS_PER_BLOCK)
    return range(*sorted(random.sample(range(first, first + SECTORS_PER_BLOCK + 1), 2)))


@dataclass(frozen=True)
class Workload:
    sector_count: int
    is_read_only: bool
    # The monotonic time at which the frontier is at the start of the sparse region.
    start_time_s: float

    def draw_batch(self) -> list[Request]:
        """Return requests that one connection sends concurrently."""
        requests = [self.draw_dense_request() for _ in range(random.randint(1, 4))]
        if random.random() < 0.1:
            # Writes that wait for the same block replace each other in the gateway.
            sector = _draw_hot_sector()
            requests += [Request(self._draw_command(COMMAND_WEIGHTS), _draw_block_part(sector)) for _ in range(6)]
        if self.sector_count > len(DENSE_SECTORS) and random.random() < 0.2:
            requests += [self._draw_sparse_request() for _ in range(random.randint(1, 3))]
        return requests

    def draw_dense_request(self) -> Request:
        """Hot regions make requests overlap. Elsewhere a write stays the latest for long enough to reveal its loss."""
        first = _draw_hot_sector() if random.random() < 0.7 else random.choice(DENSE_SECTORS)
        if random.random() < 0.6:
            first -= first % SECTORS_PER_BLOCK
            length = SECTORS_PER_BLOCK * random.choices([1, 2, 4, 40], [70, 15, 14, 1])[0]
        else:
            length = random.randint(1, 2 * SECTORS_PER_BLOCK)
        return Request(self._draw_command(COMMAND_WEIGHTS), DENSE_SECTORS[first : first + length])

    def _draw_sparse_request(self) -> Request:
        command = self._draw_command(FRONTIER_COMMAND_WEIGHTS)
        step_count = int((time.monotonic() - self.start_time_s) / FRONTIER_STEP_S)
        # From 1 MiB on, a gateway always asks the members whether the range was ever written.
        is_large = command in {"trim", "zero"} and random.random() < 0.1
        if is_large:
            step_count += random.randint(0, 8)
        elif command == "read" and random.random() < 0.5:
            step_count = max(0, step_count - int(random.expovariate(1 / 30)))
        positions = range(len(DENSE_SECTORS), self.sector_count, FRONTIER_STEP_SECTORS)
        first = positions[step_count % len(positions)]
        large_range = range(first, min(first + SECTORS_PER_MIB, self.sector_count))
        return Request(command, large_range if is_large else _draw_block_part(first))

    def _draw_command(self, weights: dict[str, int]) -> str:
        return "read" if self.is_read_only else random.choices(list(weights), list(weights.values()))[0]


@dataclass(frozen=True)
class SectorWorkload(Workload):
    """Bursts of small writes, which a gateway merges, among reads, trims and queries of the block status."""

    def draw_batch(self) -> list[Request]:
        if random.random() < 0.5:
            requests = super().draw_batch()
        else:
            first = random.choice(DENSE_SECTORS[SECTORS_PER_BLOCK :: SECTORS_PER_MIB // 4]) + random.randrange(-4, 4)
            starts = [random.choice([first + index, first + random.randrange(10)]) for index in range(10)]
            requests = [
                Request(self._draw_command(BURST_COMMAND_WEIGHTS), range(start, start + random.choice([1, 1, 1, 2, 3])))
                for start in starts
            ]
        return [
            replace(request, command="status") if request.command == "read" and random.random() < 0.1 else request
            for request in requests
        ]


@dataclass(frozen=True)
class UniformWorkload(Workload):
    """Ages the disks with writes of 4 to 256 KiB over the whole volume. Rare trims keep them full."""

    def draw_batch(self) -> list[Request]:
        requests = []
        for _ in range(random.randint(1, 8)):
            length = SECTORS_PER_BLOCK * random.choices([1, 2, 4, 7, 16, 64], [50, 10, 20, 5, 14, 1])[0]
            # Requests in the first MiB meet blocks that a store has logged and not yet written back.
            end = min(self.sector_count, SECTORS_PER_MIB) if random.random() < 0.2 else self.sector_count
            first = random.randrange(0, end, random.choices([length, SECTORS_PER_BLOCK, 1], [6, 3, 1])[0])
            requests.append(Request(self._draw_command(UNIFORM_COMMAND_WEIGHTS), range(end)[first : first + length]))
        return requests


@dataclass(frozen=True)
class ScatteredWorkload(Workload):
    """For a small volume with a short life: most requests are the first ones of their blocks."""

    def draw_batch(self) -> list[Request]:
        sectors = range(self.sector_count)
        first = random.choice(sectors)
        if random.random() < 0.3:
            ranges = [sectors[start : start + 1] for start in sectors[first : first + 10]]
            return [Request(self._draw_command(BURST_COMMAND_WEIGHTS), part) for part in ranges]
        requests = []
        for _ in range(random.randint(1, 4)):
            # Half of the requests are in the first blocks, where the clients conflict.
            first = random.choice(random.choice([sectors, sectors[: 8 * SECTORS_PER_BLOCK]]))
            first -= random.choice([0, first % SECTORS_PER_BLOCK])
            length = random.choices([1, 3, 8, 16, 29, 320], [20, 10, 40, 15, 13, 2])[0]
            requests.append(Request(self._draw_command(SCATTERED_COMMAND_WEIGHTS), sectors[first : first + length]))
        return requests


WORKLOADS = {"mixed": Workload, "sectors": SectorWorkload, "uniform": UniformWorkload}
