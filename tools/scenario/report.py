"""Scores a run and checks it against the safety gates and the expectations of its scenario."""

import math
import re
from collections.abc import Iterable, Iterator
from statistics import fmean

from harness.cli import JsonObject
from harness.load import LoadResult
from scenario.deployment import Deployment
from scenario.monitor import Monitor
from scenario.spec import IO_UNIT_BYTES, MIB, Scenario

MIN_WINDOW_SAMPLES = 300
# The expectations that a slow host meets later, and those on wall-clock time, which it may never meet.
SETTLING_EXPECTATIONS = {"healthy_within_s", "degraded_expected", "max_leaked_grant_bytes", "min_move_count"}
TIMED_EXPECTATION = re.compile(r"_m?s$|attainment|p99|missed_window|delivered|over_bound")


def count_met_windows(windows: list[dict[str, int]]) -> int:
    """Count the windows that met the target. Adjacent windows are merged up to MIN_WINDOW_SAMPLES requests."""
    met_count, group = 0, []
    remaining_count = sum(window["request_count"] for window in windows)
    for index, window in enumerate(windows):
        group.append(window)
        remaining_count -= window["request_count"]
        request_count, on_time_count, success_count = (
            sum(member[key] for member in group) for key in ("request_count", "on_time_count", "success_count")
        )
        if min(request_count, remaining_count) >= MIN_WINDOW_SAMPLES or index == len(windows) - 1:
            if success_count == request_count and on_time_count >= 0.99 * request_count:
                met_count += len(group)
            group = []
    return met_count


def summarize_latency(scenario: Scenario, results: dict[str, LoadResult], affected_pools: set[str]) -> JsonObject:
    pools = scenario.pools
    scored = {name: result for name, result in results.items() if pools[name].is_within_budget}
    met_counts = {name: count_met_windows(result.windows) for name, result in scored.items()}
    attainments = {name: met_counts[name] / len(result.windows) for name, result in scored.items()}

    def get_mean_attainment(names: Iterable[str]) -> float | None:
        values = [attainments[name] for name in names]
        return round(fmean(values), 5) if values else None

    max_read_latency_ms = round(max(result.max_read_latency_ms for result in scored.values()), 1)
    max_write_latency_ms = round(max(result.max_write_latency_ms for result in scored.values()), 1)
    return {
        "attainment": get_mean_attainment(scored),
        "attainment_by_iops": round(fmean(attainments.values(), [pools[name].iops for name in attainments]), 5),
        "attainment_affected": get_mean_attainment(scored.keys() & affected_pools),
        "attainment_bystander": get_mean_attainment(scored.keys() - affected_pools),
        "worst_pool": min(attainments.items(), key=lambda item: item[1]),
        "worst_missed_window_count": max(len(result.windows) - met_counts[name] for name, result in scored.items()),
        "worst_read_p99_over_target": round(
            max(result.read_p99_ms / pools[name].p99_ms for name, result in scored.items()), 2
        ),
        "worst_write_p99_over_target": round(
            max(result.write_p99_ms / pools[name].p99_ms for name, result in scored.items()), 2
        ),
        "max_latency_ms": max(max_read_latency_ms, max_write_latency_ms),
        "max_read_latency_ms": max_read_latency_ms,
        "max_write_latency_ms": max_write_latency_ms,
        "write_error_count": sum(result.write_error_count for result in results.values()),
        "noisy_delivered_fraction": min(
            (
                round(results[name].completed_io_units / scenario.duration_s / pools[name].iops, 2)
                for name in results.keys() - scored.keys()
            ),
            default=None,
        ),
    }


def compute_repair_bound_s(scenario: Scenario, monitor: Monitor) -> float | None:
    """Return the time in which the idle IOPS of all running servers would read and write the lost data."""
    fleet_iops = sum(server["advertised"]["iops"] for server in monitor.servers.values() if server["state"] != "down")
    idle_iops: float = fleet_iops - sum(pool.offered_units for pool in scenario.pools.values())
    repair_units = 2 * sum(monitor.lost_bytes_by_server.values()) / IO_UNIT_BYTES
    return round(repair_units / idle_iops, 1) if idle_iops > 0 else None


def summarize_repair(scenario: Scenario, monitor: Monitor) -> JsonObject:
    def get_elapsed(time_s: float | None, origin_s: float) -> float | None:
        return None if time_s is None else round(max(0, time_s - origin_s), 1)

    first_event_s = min((event.at_s for event in scenario.events), default=0)
    moved_bytes, lost_bytes = monitor.get_increase("moved_bytes"), sum(monitor.lost_bytes_by_server.values())
    started_move_count = max(1, monitor.get_increase("started_move_count"))
    untouched_pools = scenario.pools.keys() - monitor.touched_pools
    bound_s = compute_repair_bound_s(scenario, monitor)
    repair_s = get_elapsed(monitor.redundant_since_s, monitor.first_move_s or first_event_s)
    return {
        "healthy_after_s": get_elapsed(monitor.healthy_since_s, scenario.last_event_s),
        "first_move_after_s": get_elapsed(monitor.first_move_s, first_event_s),
        "redundant_after_s": get_elapsed(monitor.redundant_since_s, first_event_s),
        "repair_bound_s": bound_s,
        "repair_over_bound": round(repair_s / bound_s, 2) if bound_s and repair_s is not None else None,
        "degraded_count": sum(pool["state"] != "healthy" for pool in monitor.pools.values()),
        "affected_count": len(monitor.affected_pools),
        "move_count": monitor.get_increase("completed_move_count"),
        "cancelled_move_count": monitor.get_increase("cancelled_move_count"),
        "rejected_awards_per_move": round(monitor.get_increase("rejected_award_count") / started_move_count, 3),
        "unused_grants_per_move": round(monitor.get_increase("unused_grant_count") / started_move_count, 3),
        "max_repair_grant_ms": max(pool["counters"]["max_repair_grant_ms"] for pool in monitor.pools.values()),
        "moved_bytes": moved_bytes,
        "lost_bytes": lost_bytes,
        "moved_per_lost_byte": round(moved_bytes / lost_bytes, 3) if lost_bytes else None,
        "untouched_move_count": monitor.get_increase("completed_move_count", untouched_pools),
        "untouched_election_count": sum(monitor.manager_changes[name] for name in untouched_pools),
        "leaked_grant_bytes": max(
            0,
            sum(server["granted"]["capacity_bytes"] for server in monitor.servers.values() if server["state"] != "down")
            - sum(pool["granted"]["capacity_bytes"] for pool in monitor.pools.values()),
        ),
    }


def summarize_utilization(scenario: Scenario) -> JsonObject:
    generations, pools = scenario.generations.values(), scenario.pools.values()
    fleet_bytes = sum(generation.count * generation.capacity_mib * MIB for generation in generations)
    fleet_iops = sum(generation.count * generation.iops for generation in generations)
    return {
        "sold_capacity_fraction": round(sum(pool.costs["capacity_bytes"] for pool in pools) / fleet_bytes, 3),
        "sold_iops_fraction": round(sum(pool.costs["iops"] for pool in pools) / fleet_iops, 3),
        "offered_iops_fraction": round(
            sum(pool.offered_units for pool in pools) / sum(pool.costs["iops"] for pool in pools), 3
        ),
        "used_fraction": round(sum(pool.prefill_mib * MIB * pool.copies for pool in pools) / fleet_bytes, 3),
    }


def check_load_results(scenario: Scenario, deployment: Deployment, results: dict[str, LoadResult]) -> Iterator[str]:
    running_racks = {server.rack_index for server in deployment.servers.values() if server.is_running}
    last_fault_s = max((event.at_s for event in scenario.events if event.select is not None), default=0)
    for name, result in results.items():
        if result.violation_count:
            yield f"WRONG DATA: pool={name}"
        if result.read_error_count or not result.is_readable:
            yield f"read unavailable: pool={name}"
        if (
            scenario.pools[name].copies > len(running_racks)
            and result.last_acknowledged_write_start_s > last_fault_s + 1
        ):
            yield f"UNDER-REPLICATED ACKNOWLEDGMENT: pool={name}"


def check_local_processes(deployment: Deployment) -> Iterator[str]:
    for server in (server for server in deployment.servers.values() if server.node):
        paths = deployment.fleet.get_data_directory(server.name).rglob("*")
        used_bytes = sum(path.stat().st_blocks * 512 for path in paths)
        if used_bytes > (server.generation.capacity_mib + 4) * MIB:
            yield f"size cap exceeded: server={server.name} used_bytes={used_bytes}"
    for description in deployment.fleet.find_crashed_processes():
        yield f"process crashed: {description}"


def check_expectations(expectations: JsonObject, report: JsonObject) -> Iterator[str]:
    """Check "min_FIELD" and "max_FIELD" against report[FIELD]. A field that starts with "max_" bounds itself."""
    for key, limit in expectations.items():
        if limit is None:
            continue
        if key == "degraded_expected":
            if bool(report["degraded_count"]) != limit:
                yield f"unexpected degraded_count={report['degraded_count']}"
            continue
        bound = "max_healthy_after_s" if key == "healthy_within_s" else key
        field = bound if bound in report else bound[4:]
        if not bound.startswith(("min_", "max_")) or field not in report:
            yield f"unknown expectation {key}"
        elif report[field] is None or (report[field] < limit if bound.startswith("min_") else report[field] > limit):
            yield f"{field}={report[field]} violates {key}={limit}"


def select_expectations(scenario: Scenario) -> JsonObject:
    if not scenario.is_untimed:
        return scenario.expect
    untimed = {key: limit for key, limit in scenario.expect.items() if not TIMED_EXPECTATION.search(key)}
    return untimed | {"healthy_within_s": math.inf}


def has_settled(scenario: Scenario, monitor: Monitor) -> bool:
    monitor.poll_cluster()
    expectations = {key: limit for key, limit in select_expectations(scenario).items() if key in SETTLING_EXPECTATIONS}
    return not any(check_expectations(expectations, summarize_repair(scenario, monitor)))
