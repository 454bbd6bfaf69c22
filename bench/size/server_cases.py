"""The cases whose cost could grow with the data on a server."""

import signal
import time
from collections.abc import Callable
from pathlib import Path

import nbd

from harness.waiting import wait_until
from size.fleet import START_TIMEOUT_S
from size.full_cluster import BYSTANDER_REQUEST_RATE, TENANT_REQUEST_RATE, FullCluster, run_full_cluster
from size.suite import GIB, MIB, Figure, Suite
from size.tenant import P99_MS

MAX_FENCED_REQUEST_MS = 20
# Below the shortest grace period.
PAUSE_S = 4.5
MISSED_WRITE_RATE = 5000
CATCH_UP_S = 4
LONG_OUTAGE_S = 600
MEMORY_LIMIT_MIB = 1024
MAX_MEMORY_MIB = 7.1 * 1024


def measure_steady_load(cluster: FullCluster) -> list[Figure]:
    with cluster.run_loads():
        time.sleep(5)
    return [
        Figure("p99_ms", cluster.tenant.p99_ms, P99_MS),
        Figure("longest_request_ms", cluster.tenant.longest_request_ms),
    ]


def measure_gateway_restart(cluster: FullCluster) -> list[Figure]:
    with cluster.bystander.run_load(BYSTANDER_REQUEST_RATE):
        cluster.fleet.kill_processes("gateway")
        cluster.fleet.start_processes("gateway")
        with cluster.tenant.run_load(TENANT_REQUEST_RATE):
            time.sleep(2)
    return [
        Figure("longest_request_ms", cluster.tenant.longest_request_ms, MAX_FENCED_REQUEST_MS),
        Figure("bystander_longest_request_ms", cluster.bystander.longest_request_ms, MAX_FENCED_REQUEST_MS),
    ]


def measure_takeover(cluster: FullCluster) -> list[Figure]:
    """A second gateway reads from every shard, and the tenant's gateway takes each back."""
    cluster.fleet.add_gateway("second-gateway")
    connection = nbd.NBD()
    connection.connect_uri(cluster.fleet.get_uri("main/disk", "second-gateway"))
    latencies_ms = []
    with cluster.run_loads():
        for offset in range(0, 64 * MIB, MIB // 4):
            start_time = time.monotonic()
            connection.pread(4096, offset)
            latencies_ms.append(1e3 * (time.monotonic() - start_time))
        time.sleep(1)
    cluster.fleet.kill_processes("second-gateway")
    return [Figure("longest_request_ms", max(*latencies_ms, cluster.tenant.longest_request_ms), MAX_FENCED_REQUEST_MS)]


def measure_pause(cluster: FullCluster) -> list[Figure]:
    process = cluster.fleet.nodes["server-1"].process
    assert process
    with cluster.run_loads():
        process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        process.send_signal(signal.SIGCONT)
        resume_time = time.monotonic()
        cluster.wait_for_redundancy()
        recovery_s = time.monotonic() - resume_time
        time.sleep(max(0, 4.5 - recovery_s))  # Completes one window.
    return [
        Figure("missed_window_count", cluster.tenant.missed_window_count + cluster.bystander.missed_window_count, 0),
        Figure("longest_request_ms", cluster.tenant.longest_request_ms),
        Figure("healthy_after_s", recovery_s, 2),
    ]


def measure_memory(cluster: FullCluster) -> list[Figure]:
    cluster.wait_for_loaded_indexes()
    memory_bytes = max(map(cluster.fleet.read_peak_memory_bytes, cluster.fleet.list_server_names()))
    return [Figure("server_memory_mib", memory_bytes / MIB, MAX_MEMORY_MIB)]


def measure_catch_up(cluster: FullCluster) -> list[Figure]:
    """Count the CPU time of all servers, above their idle use, in the seconds after a pause."""
    fleet = cluster.fleet

    def measure_cpu_seconds() -> float:
        start_seconds = fleet.read_cpu_seconds(*fleet.list_server_names())
        fleet.send_signal(signal.SIGCONT, "server-1")
        time.sleep(CATCH_UP_S)
        return fleet.read_cpu_seconds(*fleet.list_server_names()) - start_seconds

    cluster.wait_for_idle_servers()
    idle_seconds = measure_cpu_seconds()
    fleet.send_signal(signal.SIGSTOP, "server-1")
    with cluster.tenant.run_load(MISSED_WRITE_RATE, read_percent=0):
        time.sleep(3)
    catch_up_seconds = measure_cpu_seconds()
    cluster.wait_for_redundancy()
    missed_count = cluster.tenant.request_count * 3 / len(fleet.list_server_names())
    return [Figure("cpu_us_per_missed_write", 1e6 * (catch_up_seconds - idle_seconds) / missed_count, 50)]


def measure_long_outage(cluster: FullCluster) -> list[Figure]:
    """The standbys take the writes of ten minutes, sent faster, while a server is stopped for maintenance."""
    fleet, name = cluster.fleet, "server-2"
    move_count = cluster.count_started_moves()
    cluster.cli.run("server", "maintenance", name, "--duration=15min")
    fleet.stop_processes(name)
    cluster.write_random_blocks("main/disk", f"--number_ios={LONG_OUTAGE_S * TENANT_REQUEST_RATE // 2}")
    with cluster.run_loads():
        start_time = time.monotonic()
        fleet.start_processes(name, timeout_s=START_TIMEOUT_S)
        cluster.wait_for_redundancy()
        duration_s = time.monotonic() - start_time
        time.sleep(max(0, 9 - duration_s))  # Completes one window.
    cluster.cli.run("server", "maintenance", name, "--cancel")
    return [
        Figure("healthy_after_s", duration_s),
        Figure("longest_request_ms", cluster.tenant.longest_request_ms),
        Figure("missed_window_count", cluster.tenant.missed_window_count + cluster.bystander.missed_window_count, 0),
        Figure("started_move_count", cluster.count_started_moves() - move_count, 0),
    ]


def measure_scrub(cluster: FullCluster) -> list[Figure]:
    """Extrapolate from what an idle server reads in a few seconds."""
    path = Path(f"/proc/{cluster.fleet.nodes['server-0'].process_id}/io")

    def measure_read_rate(duration_s: float) -> float:
        start_bytes = int(path.read_text().split()[1])
        time.sleep(duration_s)
        return (int(path.read_text().split()[1]) - start_bytes) / duration_s

    cluster.wait_for_idle_servers()
    wait_until(lambda: measure_read_rate(0.5) > 100_000, "the scrub to start")
    return [Figure("pass_days", cluster.options.stored_bytes / measure_read_rate(3) / 86400, 7)]


def get_longest_step(cluster: FullCluster) -> list[Figure]:
    """Cover the cases that have run."""
    return [Figure("longest_step_cpu_ms", cluster.longest_step_cpu_ms, 1)]


def measure_rolling_restart(cluster: FullCluster) -> list[Figure]:
    """Each restart also changes the config of every shard on the server twice."""
    move_count = cluster.count_started_moves()
    start_durations_s = []
    with cluster.run_loads():
        for name in cluster.fleet.list_server_names():
            cluster.fleet.stop_processes(name)
            start_time = time.monotonic()
            cluster.fleet.start_processes(name, timeout_s=START_TIMEOUT_S)
            start_durations_s.append(time.monotonic() - start_time)
            time.sleep(2)  # The maximum age of a listed status.
            cluster.wait_for_redundancy()
    return [
        Figure("serves_after_s", max(start_durations_s), 5),
        Figure("started_move_count", cluster.count_started_moves() - move_count, 0),
        Figure("longest_request_ms", cluster.tenant.longest_request_ms, MAX_FENCED_REQUEST_MS),
    ]


def measure_memory_limit(cluster: FullCluster) -> list[Figure]:
    fleet = cluster.fleet
    for name in fleet.list_server_names():
        fleet.stop_processes(name)
        fleet.nodes[name].flags["memory_limit"] = f"{MEMORY_LIMIT_MIB}MiB"
        fleet.start_processes(name, timeout_s=START_TIMEOUT_S)
        cluster.wait_for_redundancy()
    cluster.wait_for_loaded_indexes()
    figures = measure_steady_load(cluster)
    memory_bytes = max(map(fleet.read_peak_memory_bytes, fleet.list_server_names()))
    return [*figures, Figure("server_memory_mib", memory_bytes / MIB, MEMORY_LIMIT_MIB)]


def measure_freeing(cluster: FullCluster, free_space: Callable[[], object]) -> list[Figure]:
    with cluster.run_loads():
        start_time = time.monotonic()
        free_space()
        duration_s = time.monotonic() - start_time
        time.sleep(4)
    longest_request_ms = max(cluster.tenant.longest_request_ms, cluster.bystander.longest_request_ms)
    return [Figure("other_pool_longest_request_ms", longest_request_ms, P99_MS), Figure("duration_s", duration_s)]


def measure_trim(cluster: FullCluster) -> list[Figure]:
    def trim_volume() -> None:
        connection = nbd.NBD()
        connection.connect_uri(cluster.fleet.get_uri("trimmed/disk"))
        for offset in range(0, connection.get_size(), 2 * GIB):
            connection.trim(min(2 * GIB, connection.get_size() - offset), offset)

    return measure_freeing(cluster, trim_volume)


def measure_volume_deletion(cluster: FullCluster) -> list[Figure]:
    return measure_freeing(cluster, lambda: cluster.cli.run("volume", "delete", "single/disk"))


def measure_pool_deletion(cluster: FullCluster) -> list[Figure]:
    return measure_freeing(cluster, lambda: cluster.cli.run("pool", "delete", "deleted"))


SUITE = Suite(
    run_full_cluster,
    {
        "steady_load": measure_steady_load,
        "gateway_restart": measure_gateway_restart,
        "takeover": measure_takeover,
        "pause": measure_pause,
        "memory": measure_memory,
        "scrub": measure_scrub,
        "catch_up": measure_catch_up,
        "long_outage": measure_long_outage,
        "rolling_restart": measure_rolling_restart,
        "memory_limit": measure_memory_limit,
        "trim": measure_trim,
        "volume_deletion": measure_volume_deletion,
        "pool_deletion": measure_pool_deletion,
        "event_loop": get_longest_step,
    },
)
