#!/usr/bin/python3
"""Measures the CPU time, wake-ups and packets per request of sparse, encrypted traffic. Needs root."""

import argparse
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from harness.load import LoadProcess, Workload
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.network import enter_network_namespace

RACK_COUNT = 8
WARM_UP_S = 2


def read_counters(cluster: LocalCluster) -> Counter[str]:
    counters: Counter[str] = Counter()
    for name in ["gateway", *cluster.server_names]:
        role = name.partition("-")[0]
        for path in Path(f"/proc/{cluster.get_process_id(name)}/task").glob("*/schedstat"):
            run_ns, _, wakeup_count = map(int, path.read_text().split())
            counters.update({f"{role}_us": run_ns // 1000, f"{role}_wakeups": wakeup_count})
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Ip:"))
    counters["packets"] = int(values[names.index("InReceives")])
    return counters


def measure_binary(binary: Path, arguments: argparse.Namespace) -> dict[str, float]:
    """Return the counters per request, and the highest p99 of a pool."""
    request_rate, duration_s = arguments.request_rate, arguments.duration_s
    with (
        run_local_cluster(binary, arguments.server_count, RACK_COUNT, "--encrypt-local-links") as cluster,
        ExitStack() as cleanup,
    ):
        loads = []
        for index in range(arguments.pool_count):
            workload = Workload(
                uri=cluster.create_volume(f"pool-{index}", "256MiB", iops=8000 // arguments.pool_count, p99="10ms"),
                working_set_mib=max(1, 128 // arguments.pool_count),
                duration_s=duration_s + 2 * WARM_UP_S,
                request_rate=request_rate / arguments.pool_count,
                p99_ms=10,
                seed=index,
                block_sizes=[[4096, 1]],
            )
            loads.append(cleanup.enter_context(closing(LoadProcess(binary, workload))))
        for step in (LoadProcess.wait_for_prefill, LoadProcess.start_workload):
            for load in loads:
                step(load)
        time.sleep(WARM_UP_S)
        initial_counters = read_counters(cluster)
        time.sleep(duration_s)
        counters = read_counters(cluster) - initial_counters
        for load in loads:
            load.wait_for_workload()
        for load in loads:
            load.start_verification()
        results = [load.read_result() for load in loads]
    if not all(result.is_correct for result in results):
        raise RuntimeError(f"a request failed or returned wrong data: binary={binary}")
    costs = {name: count / request_rate / duration_s for name, count in counters.items()}
    return costs | {"write_p99_ms": max(result.write_p99_ms for result in results)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="+", help="run in turn; each needs nbd_load in its directory")
    parser.add_argument("--request-rate", type=float, default=2000)
    parser.add_argument("--server-count", type=int, default=24)
    parser.add_argument("--pool-count", type=int, default=8)
    parser.add_argument("--duration-s", type=float, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    enter_network_namespace()
    for binary in arguments.binaries * arguments.repeats:
        costs = measure_binary(binary.resolve(), arguments)
        print(binary, *(f"{name}={value:.2f}" for name, value in costs.items()), flush=True)


if __name__ == "__main__":
    main()
