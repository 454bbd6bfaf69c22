#!/usr/bin/python3
"""Start a local fleet, run a verified NBD load, kill a rack, and show the repair and the latency as they happen."""

import argparse
import os
import signal
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from harness.directories import choose_emulation_directory
from harness.load import LoadProcess, LoadResult, Workload, make_nbd_uri
from harness.local_cluster import LocalCluster, run_local_cluster
from harness.waiting import wait_for_manager

SERVER_COUNT = 30
RACK_COUNT = 6
LOAD_DURATION_S = 40
FAULT_TIME_S = 8
REPORT_INTERVAL_S = 2
# Of each pool's IOPS target. All processes share the cores of this machine.
LOAD_FRACTION = min(0.7, len(os.sched_getaffinity(0)) / 20)


@dataclass(frozen=True)
class DemoPool:
    name: str
    capacity: str
    iops: int
    p99_ms: int
    copies: int
    working_set_mib: int


POOLS = (
    DemoPool("db", "8GiB", 6000, 10, 3, 256),
    DemoPool("vms", "16GiB", 3000, 25, 3, 256),
    DemoPool("archive", "24GiB", 500, 100, 2, 128),
)


def print_heading(text: str) -> None:
    print(f"\n== {text}")


def show_command(cluster: LocalCluster, command: str) -> None:
    print(f"$ fedpool {command}")
    print(cluster.cli.run(*command.split()), end="")


def create_pools(cluster: LocalCluster) -> None:
    for pool in POOLS:
        show_command(
            cluster,
            f"pool create {pool.name} --capacity {pool.capacity} --iops {pool.iops} "
            f"--p99 {pool.p99_ms}ms --copies {pool.copies}",
        )
        show_command(cluster, f"volume create {pool.name}/disk --size {pool.capacity}")


def start_loads(cluster: LocalCluster, cleanup: ExitStack) -> list[LoadProcess]:
    loads = []
    for seed, pool in enumerate(POOLS):
        workload = Workload(
            uri=make_nbd_uri(cluster.nbd_socket, f"{pool.name}/disk"),
            seed=seed,
            working_set_mib=pool.working_set_mib,
            duration_s=LOAD_DURATION_S,
            request_rate=pool.iops * LOAD_FRACTION,
            p99_ms=pool.p99_ms,
        )
        loads.append(cleanup.enter_context(closing(LoadProcess(cluster.cli.binary, workload))))
    for load in loads:
        load.wait_for_prefill()
    for load in loads:
        load.start_workload()
    return loads


def kill_manager_rack(cluster: LocalCluster) -> list[str]:
    """Kill the rack of the first pool's manager, and return the names of its servers."""
    servers = cluster.cli.list_servers()
    rack = servers[wait_for_manager(cluster.cli, POOLS[0].name)]["rack"]
    names = [name for name, server in servers.items() if server["rack"] == rack]
    cluster.kill_processes(*names)
    print(f"-- SIGKILL to all {len(names)} servers of {rack}, which include the manager of pool {POOLS[0].name}")
    return names


def print_progress(cluster: LocalCluster, elapsed_s: int) -> None:
    status = cluster.cli.run_json("cluster", "status")
    pools = {pool["name"]: pool for pool in status["pools"]}
    move_count = sum(pool["move_count"] or 0 for pool in pools.values())
    line = f"{elapsed_s:3} s {status['server_counts']['up']:3} {move_count:5}"
    for pool in (pools[demo_pool.name] for demo_pool in POOLS):
        line += f" | {pool['min_copy_count'] if pool['manager'] else '?':>4}/{pool['target']['copies']}"
        delivered = pool["delivered"]
        line += f" {delivered['iops']:5} {delivered['p99_ms']:6.1f} ms" if delivered else f" {'?':>5} {'?':>6} ms"
    print(line)


def watch_rack_failure(cluster: LocalCluster) -> list[str]:
    """Print the state of the pools while the load runs, and return the names of the killed servers."""
    print(" " * 15 + "".join(f" | {f'{pool.name} (p99 {pool.p99_ms} ms)':22}" for pool in POOLS))
    print(" TIME  UP MOVES" + " | COPIES  IOPS       P99" * len(POOLS))
    start_time, killed_servers = time.monotonic(), []
    for elapsed_s in range(REPORT_INTERVAL_S, LOAD_DURATION_S, REPORT_INTERVAL_S):
        time.sleep(max(0, start_time + elapsed_s - time.monotonic()))
        print_progress(cluster, elapsed_s)
        if elapsed_s == FAULT_TIME_S:
            killed_servers = kill_manager_rack(cluster)
    return killed_servers


def print_results(results: list[LoadResult]) -> None:
    print("POOL     REQUESTS  ERRORS  WRONG BLOCKS  READ P99  WRITE P99    LONGEST  TARGET P99")
    for pool, result in zip(POOLS, results, strict=True):
        request_count = sum(window["request_count"] for window in result.windows)
        print(
            f"{pool.name:7} {request_count:9,} {result.error_count:7} {result.violation_count:13} "
            f"{result.read_p99_ms:6.1f} ms {result.write_p99_ms:7.1f} ms "
            f"{max(result.max_read_latency_ms, result.max_write_latency_ms):7.1f} ms {pool.p99_ms:8} ms"
        )


def run_demo(binary: Path) -> bool:
    print_heading(f"Starting {SERVER_COUNT} servers with five generations of emulated disks in {RACK_COUNT} racks")
    with (
        run_local_cluster(binary, SERVER_COUNT, RACK_COUNT, has_default_write_cost=True) as cluster,
        ExitStack() as cleanup,
    ):
        print(f"Disks and logs: {cluster.directory}")
        print(f"Dashboard: {cluster.get_dashboard_url()}")
        print_heading("Creating pools; each bids for its own servers")
        create_pools(cluster)
        print_heading("Writing data, then running an NBD load that verifies every read")
        loads = start_loads(cluster, cleanup)
        killed_servers = watch_rack_failure(cluster)
        for load in loads:
            load.wait_for_workload()
        print_heading("After the repair")
        for pool in POOLS:
            cluster.wait_for_healthy_pool(pool.name, *killed_servers)
        show_command(cluster, "cluster status")
        print_heading("Reading all data back; latencies are those that the NBD clients measured")
        for load in loads:
            load.start_verification()
        results = [load.read_result() for load in loads]
    print_results(results)
    return all(result.is_correct for result in results)


def main() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the fedpool binary; nbd_load must be in the same directory")
    tempfile.tempdir = choose_emulation_directory()
    is_correct = run_demo(parser.parse_args().binary)
    print("\nNo request failed and every block was correct." if is_correct else "\nFAILED: see the counts above.")
    return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(main())
