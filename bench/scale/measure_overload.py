#!/usr/bin/python3
"""Starves the servers of a local cluster of processor time for 30 s under verified load, and times the recovery.

Usage: PYTHONPATH=tools bench/scale/measure_overload.py build/release/fedpool [PERIOD_SECONDS]
"""

import itertools
import os
import signal
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

from harness.load import LoadProcess, Workload
from harness.local_cluster import LocalCluster, run_local_cluster

POOL_NAMES = [f"pool-{index}" for index in range(6)]
P99_MS = 100
REQUEST_RATE = 200
STARVATION_S = 30
MAX_RECOVERY_S = 10
WINDOW_S = 10


def starve_servers(cluster: LocalCluster, period_s: float) -> None:
    """Let the servers run in turn, each for 1 ms per period, as an exhausted processor quota does."""
    process_ids = [cluster.get_process_id(name) for name in cluster.server_names]
    deadline = time.monotonic() + STARVATION_S
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        for process_id in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(process_ids)):
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.001)
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(period_s / len(process_ids))
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def start_loads(binary: Path, cluster: LocalCluster, stack: ExitStack) -> list[LoadProcess]:
    loads = []
    for name in POOL_NAMES:
        uri = cluster.create_volume(name, iops=4 * REQUEST_RATE, p99=f"{P99_MS}ms")
        workload = Workload(uri=uri, working_set_mib=8, duration_s=80, request_rate=REQUEST_RATE, p99_ms=P99_MS)
        loads.append(stack.enter_context(closing(LoadProcess(binary, workload))))
    for load in loads:
        load.wait_for_prefill()
    for load in loads:
        load.start_workload()
    return loads


def main() -> int:
    binary = Path(sys.argv[1]).resolve()
    has_passed = True
    with run_local_cluster(binary, 30, 6) as cluster, ExitStack() as stack:
        loads = start_loads(binary, cluster, stack)
        time.sleep(WINDOW_S)
        starve_servers(cluster, float(sys.argv[2]) if sys.argv[2:] else 1)
        for name, load in zip(POOL_NAMES, loads, strict=True):
            load.wait_for_workload()
            load.start_verification()
            result = load.read_result()
            late_fractions = [1 - window["on_time_count"] / window["request_count"] for window in result.windows]
            move_count = cluster.cli.get_pool(name)["counters"]["started_move_count"]
            print(
                f"{name}: moves={move_count} violations={result.violation_count} errors={result.error_count}",
                "late per window:",
                *(f"{fraction:.1%}" for fraction in late_fractions),
            )
            recovered_fractions = late_fractions[1 + (STARVATION_S + MAX_RECOVERY_S) // WINDOW_S :]
            has_passed &= move_count == 0 and result.violation_count == 0 and max(recovered_fractions) <= 0.01
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
