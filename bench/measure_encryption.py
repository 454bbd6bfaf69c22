#!/usr/bin/python3
"""Prints the CPU time per request of a plain and an encrypted pool, measured alternately in one local cluster.

Usage: bench/measure_encryption.py BUILD_DIRECTORY
"""

import json
import statistics
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from harness.key_directory import KEY_PROGRAM, create_key_directory
from harness.fleet import Fleet, run_fleet

POOL_FLAGS: dict[str, list[str]] = {"plain": [], "encrypted": ["--encrypt"]}
WORKLOADS = [("write", 4096, 32), ("read", 4096, 32), ("write", 1 << 20, 4), ("read", 1 << 20, 4)]
REPETITION_COUNT = 5
DURATION_S = 2


def get_cpu_seconds(fleet: Fleet, names: list[str]) -> float:
    paths = (path for name in names for path in Path(f"/proc/{fleet.nodes[name].process_id}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_request_cost(fleet: Fleet, command: list[str]) -> list[float]:
    """Return the microseconds per request of the gateway, and of all processes of the cluster."""
    groups = [["host"], ["host", *fleet.list_server_names()]]
    starts = [get_cpu_seconds(fleet, names) for names in groups]
    result = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    request_count = result["request_count"]
    return [
        (get_cpu_seconds(fleet, names) - start) * 1e6 / request_count
        for names, start in zip(groups, starts, strict=True)
    ]


def main() -> None:
    build_directory = Path(sys.argv[1])
    with run_fleet(build_directory / "fedpool") as fleet:
        fleet.cli.environment |= {"FEDPOOL_KEY_DIR": str(fleet.directory / "keys"), "FEDPOOL_ENCRYPT_LOCAL_LINKS": "1"}
        create_key_directory(fleet.directory / "keys")
        fleet.start_cluster(3, iops=2_000_000, bandwidth="32GiB/s")
        fleet.add_gateway("host", key_command=KEY_PROGRAM, threads=1, io_threads=0)
        for name, flags in POOL_FLAGS.items():
            fleet.cli.run("pool", "create", name, "--capacity=128MiB", "--iops=200000", "--p99=1s", *flags)
            fleet.cli.run("volume", "create", f"{name}/disk", "--size=128MiB")
            subprocess.run(["qemu-io", "-fraw", "-cwrite -q 0 128M", fleet.get_uri(f"{name}/disk", "host")], check=True)
        for operation, request_bytes, queue_depth in WORKLOADS:
            command = [str(build_directory / "block_load"), f"--operation={operation}", f"--duration={DURATION_S}"]
            command += [f"--request-bytes={request_bytes}", f"--queue-depth={queue_depth}"]
            costs: dict[str, list[list[float]]] = {name: [] for name in POOL_FLAGS}
            for name in list(POOL_FLAGS) * REPETITION_COUNT:
                costs[name].append(measure_request_cost(fleet, [*command, fleet.get_uri(f"{name}/disk", "host")]))
            for index, scope in enumerate(["gateway", "cluster"]):
                cells = [f"{operation} {request_bytes} {scope}:"]
                for name, runs in costs.items():
                    values = [run[index] for run in runs]
                    cells.append(f"{name} {statistics.median(values):.2f} us ({min(values):.2f} to {max(values):.2f})")
                print(*cells, flush=True)


if __name__ == "__main__":
    main()
