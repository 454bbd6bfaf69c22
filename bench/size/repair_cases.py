"""The speed of a repair with fragmented and with sequential data."""

import time
from contextlib import nullcontext
from functools import partial

from harness.fleet import Flags
from size.fleet import NVME_FLAGS, SSD_FLAGS, START_TIMEOUT_S
from size.full_cluster import run_full_cluster
from size.suite import GB, Figure, Options, Suite

SHARD_COUNTS = {"main": 13}
SEQUENTIAL_EXTENT_BLOCKS = 256
MEASURED_BYTES = 2 * GB
TIMEOUT_S = 120


def measure_repair_rate(options: Options, device_flags: Flags, extent_blocks: int) -> tuple[float, float]:
    """Replace one disk. Return the rate at which all servers store copies, in MB/s, and the tenant's p99 meanwhile."""
    with run_full_cluster(options, SHARD_COUNTS, device_flags, extent_blocks) as cluster:
        fleet, name = cluster.fleet, "server-3"
        deadline = time.monotonic() + TIMEOUT_S

        def sum_device_bytes() -> int:
            return sum(512 * path.stat().st_blocks for path in fleet.directory.glob("data/*/device"))

        def wait_for_written_bytes(byte_count: int) -> float:
            while sum_device_bytes() - initial_bytes < byte_count:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"the repair has not written byte_count={byte_count} after {TIMEOUT_S} s")
                time.sleep(0.01)
            return time.monotonic()

        with cluster.run_loads():
            fleet.destroy_disks(name)
            initial_bytes = sum_device_bytes()
            fleet.start_processes(name, timeout_s=START_TIMEOUT_S)
            start_time = wait_for_written_bytes(MEASURED_BYTES // 4)
            duration_s = wait_for_written_bytes(MEASURED_BYTES * 5 // 4) - start_time
        return MEASURED_BYTES / duration_s / 1e6, cluster.tenant.p99_ms


def measure_repair(device_flags: Flags, options: Options) -> list[Figure]:
    sequential_rate, _ = measure_repair_rate(options, device_flags, SEQUENTIAL_EXTENT_BLOCKS)
    fragmented_rate, p99_ms = measure_repair_rate(options, device_flags, 1)
    return [
        Figure("sequential_mb_per_s", sequential_rate),
        Figure("fragmented_mb_per_s", fragmented_rate),
        Figure("slowdown_ratio", sequential_rate / fragmented_rate, 1.5),
        Figure("fragmented_p99_ms", p99_ms),
    ]


SUITE: Suite[Options] = Suite(
    nullcontext, {"repair_nvme": partial(measure_repair, NVME_FLAGS), "repair_ssd": partial(measure_repair, SSD_FLAGS)}
)
