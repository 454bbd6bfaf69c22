#!/usr/bin/python3
"""Combine the records of run_fleet.py into Markdown tables: where the time went, and what the tenants got."""

import argparse
import bisect
import itertools
import json
import lzma
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from datetime import datetime
from operator import itemgetter
from pathlib import Path

import fleet_plan
from host_sampler import CPU_STATES, Sample

from harness.cli import JsonObject
from scenario.report import count_met_windows

WINDOW_S = 10
STAGES = ["gateway", "budget", "failover", "link", "server_queue", "store", "device"]
ROLES = ["server", "gateway", "load"]


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n\n| {' | '.join(header)} |\n|{'---|' * len(header)}")
    for row in rows:
        print(f"| {' | '.join(f'{cell:.4g}' if isinstance(cell, float) else str(cell) for cell in row)} |")


def get_quantiles(values: Iterable[float]) -> list[float]:
    """Return the median, the 90th percentile and the maximum."""
    ordered = sorted(values) or [0]
    return [round(ordered[int(fraction * (len(ordered) - 1))], 1) for fraction in (0.5, 0.9, 1)]


def get_latency_ms(histogram: Counter[int], fraction: float) -> float:
    """Return the upper end of the bucket of a quantile."""
    remaining_count = fraction * histogram.total()
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return round(float(2 ** ((bucket + 1) / 8)) / 1000, 1)
    return 0


def get_increase(host: JsonObject, start_time: float, end_time: float) -> Sample:
    """Return the increase of each counter over the samples that enclose the interval, and the last gauges."""
    samples: list[Sample] = host["samples"]
    times = [sample["time"] for sample in samples]
    first = samples[max(0, min(len(samples) - 1, bisect.bisect(times, start_time)) - 1)]
    last = samples[min(len(samples) - 1, bisect.bisect(times, end_time))]
    gauges = {key: last[key] for key in ("connection_count", "available_memory_mib")}
    return {key: value - first.get(key, 0) for key, value in last.items()} | gauges


class FleetReport:
    def __init__(self, records: list[JsonObject]) -> None:
        self._operator, *self._hosts = sorted(records, key=itemgetter("host_index"))
        self._plan = {
            pool.name: pool for pool in fleet_plan.plan_pools(fleet_plan.FleetOptions(**self._operator["options"]))
        }
        self._pools = {name: pool for host in self._hosts for name, pool in host["pools"].items() if "before" in pool}
        self._volumes = {name: volume for host in self._hosts for name, volume in host["volumes"].items()}
        self._phases = {name: phase["start_time"] for name, phase in self._operator["phases"].items()}
        schedule = self._operator["schedule"]
        self._load_time = self._phases.get("load", self._phases.get("attach", 0))
        self._failure_time = self._load_time + schedule["baseline_s"]
        self._return_time = self._failure_time + schedule["failure_s"]
        self._end_time = self._return_time + schedule["return_s"]

    def print_tables(self) -> None:
        processors = Counter(f"{host['core_count']} x {host['processor']}" for host in self._hosts)
        print(f"{self._operator['options']}\n\n{dict(processors)}")
        self._print_phases()
        self._print_resources()
        self._print_commands()
        if any("load" in volume for volume in self._volumes.values()):
            self._print_windows()
            self._print_stages()
            self._print_attainment()
            self._print_repair()
        if "attach" in self._phases:
            self._print_attachments()
            self._print_repair()
        self._print_errors()

    def _list_phase_ends(self, name: str) -> list[tuple[float, JsonObject]]:
        phases = [(host["phases"][name], host) for host in self._hosts if name in host["phases"]]
        return sorted(
            ((phase["end_time"] - phase["start_time"], host) for phase, host in phases), key=lambda pair: pair[0]
        )

    def _print_phases(self) -> None:
        rows = []
        for name, phase in self._operator["phases"].items():
            ends = self._list_phase_ends(name)
            operator_s = round(phase["end_time"] - phase["start_time"], 1)
            rows.append(
                [
                    name,
                    *get_quantiles(end for end, _ in ends),
                    [host["host_index"] for _, host in ends[-3:]],
                    operator_s,
                ]
            )
        for label, key, origin in (
            ("first read", "first_read_time", "cold_start"),
            ("read back", "end_time", "cold_start"),
        ):
            times = [
                volume["read_back"][key] - self._phases[origin]
                for volume in self._volumes.values()
                if "read_back" in volume
            ]
            rows.append([f"cold_start: {label}, by volume", *get_quantiles(times), "", ""])
        print_table(
            "Seconds until hosts had finished", ["Phase", "Half", "90%", "Last", "Last hosts", "Operator"], rows
        )

    def _print_resources(self) -> None:
        intervals: dict[str, tuple[float, float]] = {}
        for name, start_time in self._phases.items():
            duration_s = get_quantiles(end for end, _ in self._list_phase_ends(name))[1]
            if name == "load":
                intervals |= {
                    "baseline": (start_time, self._failure_time - 2),
                    "failure, first 30 s": (self._failure_time, self._failure_time + 30),
                    "failure, rest": (self._failure_time + 30, self._return_time),
                    "return": (self._return_time, self._end_time),
                }
            elif name in ("join", "settle"):
                intervals[name] = (start_time, self._operator["phases"][name]["end_time"])
            elif duration_s > 2:
                intervals[name] = (start_time, start_time + duration_s)
        rows = []
        for name, interval in intervals.items():
            increases = [get_increase(host, *interval) for host in self._hosts]
            total: defaultdict[str, float] = defaultdict(float)
            for increase in increases:
                for key, value in increase.items():
                    total[key] += value
            core_s = sum(total[state] for state in CPU_STATES)
            idle_s = total["idle"] + total["iowait"]
            role_s = [total[f"{role}_cpu"] for role in ROLES]
            shares = [*role_s, core_s - idle_s - total["steal"] - sum(role_s), total["steal"], idle_s]
            least_idle = min(
                (entry["idle"] + entry["iowait"]) / max(1, sum(entry[state] for state in CPU_STATES))
                for entry in increases
            )
            rates = [
                total["sent_bytes"] * 8e-6,
                total["segment_count"],
                total["retransmit_count"],
                total["connect_count"],
            ]
            rows.append(
                [
                    name,
                    *(f"{share / core_s:.0%}" for share in shares),
                    f"{least_idle:.0%}",
                    f"{total['cpu_pressure'] / total['time']:.0%}",
                    *(round(rate / total["time"]) for rate in rates),
                    round(total["connection_count"] / len(increases)),
                    round(min(entry["available_memory_mib"] for entry in increases) / 1024, 1),
                ]
            )
        header = [
            "Phase",
            "Servers",
            "Gateways",
            "Loads",
            "Other",
            "Steal",
            "Idle",
            "Least idle host",
            "A thread waits for a core",
        ]
        header += ["Mbit/s", "Segments/s", "Retransmits/s", "Connects/s", "Connections", "Least free GiB"]
        print_table("Processor time and traffic of the mean host, until 90% had finished", header, rows)

    def _print_commands(self) -> None:
        by_command = defaultdict(list)
        for entry in self._operator["commands"]:
            period = (
                "before"
                if entry["time"] < self._failure_time
                else "failure"
                if entry["time"] < self._return_time
                else "after"
            )
            by_command[entry["command"], period].append(entry)
        rows = [
            [
                *key,
                len(entries),
                *get_quantiles(entry["duration_s"] for entry in entries),
                sum("error" in entry for entry in entries),
            ]
            for key, entries in sorted(by_command.items())
        ]
        print_table(
            "Seconds of status queries", ["Query", "Period", "Count", "Median", "90%", "Longest", "Errors"], rows
        )
        for entry in self._operator["commands"]:
            if "status" in entry:
                print(f"\nAt {entry['time'] - self._load_time:.0f} s: {entry['status']}")
        print(f"\nOvercommitted servers: {len(self._operator.get('overcommitted_servers', []))}")

    def _is_affected(self, pool_name: str) -> bool:
        return bool(self._pools[pool_name]["before"]["members"]["failed_count"])

    def _list_loads(self) -> Iterable[tuple[str, JsonObject]]:
        for name, volume in self._volumes.items():
            if "load" in volume and (pool_name := name.partition("/")[0]) in self._pools:
                yield pool_name, volume["load"]

    def _print_windows(self) -> None:
        rows = []
        for index in range(round((self._end_time - self._load_time) / WINDOW_S)):
            row: list[object] = [index * WINDOW_S]
            for is_affected in (False, True):
                histogram: Counter[int] = Counter()
                counts: Counter[str] = Counter()
                for pool_name, load in self._list_loads():
                    if self._is_affected(pool_name) == is_affected:
                        histogram.update(dict(load["latency_histograms"][index]))
                        counts.update(load["windows"][index])
                row += [
                    counts["request_count"] // WINDOW_S,
                    *(get_latency_ms(histogram, fraction) for fraction in (0.5, 0.99, 1)),
                ]
                row += [
                    f"{1 - counts['on_time_count'] / max(1, counts['request_count']):.3%}",
                    counts["request_count"] - counts["success_count"],
                ]
            echoes: Counter[int] = Counter()
            for host in self._hosts:
                for buckets in host.get("echo_histograms", [])[index : index + 1]:
                    echoes.update(dict(buckets))
            rows.append([*row, *(get_latency_ms(echoes, fraction) for fraction in (0.5, 0.99, 0.999))])
        columns = ["requests/s", "p50", "p99", "longest", "late", "failed"]
        header = [
            "From second",
            *(f"{kind} {column}" for kind in ("Bystander", "Affected") for column in columns),
            "Echo p50",
            "p99",
            "p99.9",
        ]
        print_table("Requests, with latencies in ms", header, rows)

    def _print_stages(self) -> None:
        rows = []
        for (index, period), operation in itertools.product(enumerate(("baseline", "failure")), ("read", "write")):
            buckets: defaultdict[float, Counter[str]] = defaultdict(Counter)
            for samples in (host["stages"] for host in self._hosts if len(host["stages"]) == 3):
                for key, totals in samples[index + 1].items():
                    if key.startswith(operation):
                        bucket = buckets[float(key.split()[1].replace("None", "inf"))]
                        bucket.update(totals)
                        bucket.subtract(samples[index].get(key, {}))
            request_count = sum(bucket["request_count"] for bucket in buckets.values())
            for label, first_fraction, last_fraction in (("25% to 75%", 0.25, 0.75), ("slowest 1%", 0.99, 1)):
                seconds = dict.fromkeys(STAGES, 0.0)
                end = 0
                for _, bucket in sorted(buckets.items()):
                    start, end = end, end + bucket["request_count"]
                    count = min(end, last_fraction * request_count) - max(start, first_fraction * request_count)
                    for stage in STAGES if count > 0 else ():
                        seconds[stage] += bucket[stage] * count / (end - start)
                count = max(1, (last_fraction - first_fraction) * request_count)
                rows.append([period, operation, label, *(round(1000 * value / count, 2) for value in seconds.values())])
        print_table(
            "Mean ms of a request in each stage, as the gateways measure",
            ["Period", "Operation", "Requests", *STAGES],
            rows,
        )

    def _print_attainment(self) -> None:
        windows_by_pool: defaultdict[str, defaultdict[int, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
        for pool_name, load in self._list_loads():
            for index, window in enumerate(load["windows"]):
                windows_by_pool[pool_name][index].update(window)
        attainments = defaultdict(list)
        for pool_name, windows in windows_by_pool.items():
            pool = self._plan[pool_name]
            attainment = count_met_windows([dict(window) for window in windows.values()]) / len(windows)
            role = "affected" if self._is_affected(pool_name) else "bystander"
            for key in ((role, pool.kind, str(pool.p99_ms)), (role, "all", "all")):
                attainments[key].append(attainment)
        rows = [
            [*key, len(values), f"{statistics.fmean(values):.5f}", sum(value < 1 for value in values)]
            for key, values in sorted(attainments.items())
        ]
        print_table("Attainment", ["Role", "Kind", "p99 target", "Pools", "Attainment", "Pools with a miss"], rows)
        loads = [load for _, load in self._list_loads()]
        read_backs = [volume["read_back"] for volume in self._volumes.values() if "read_back" in volume]
        print(
            f"\nPools: {len(self._pools)} of {len(self._plan)}. Loaded volumes: {len(loads)}. "
            f"I/O errors: {sum(load['read_error_count'] + load['write_error_count'] for load in loads)}. "
            f"Wrong blocks under load: {sum(load['violation_count'] for load in loads)}. "
            f"Volumes read back: {sum(result['is_readable'] for result in read_backs)}, "
            f"with {sum(result['violation_count'] for result in read_backs)} wrong blocks."
        )

    def _print_attachments(self) -> None:
        results = [volume["attachment"] for volume in self._volumes.values() if "attachment" in volume]
        rows = []
        for label, key in (("connected", "connection_time"), ("first write", "first_write_time"), ("done", "end_time")):
            times = [result[key] - self._phases["attach"] for result in results if key in result]
            rows.append([label, len(times), *get_quantiles(times)])
        print_table("Seconds of the mass attachment", ["Step", "Volumes", "Half", "90%", "Last"], rows)
        print(
            f"\nVerified volumes: {sum('end_time' in result for result in results)} of "
            f"{self._operator['options']['attached_volume_count']}, "
            f"with {sum(result.get('violation_count', 0) for result in results)} wrong blocks."
        )

    def _print_repair(self) -> None:
        rows = []
        for before_key, after_key in (("before", "after"), ("after", "final")):
            totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
            for name, pool in self._pools.items():
                if before_key in pool and after_key in pool:
                    before, after = pool[before_key], pool[after_key]
                    is_touched = any(pool["before"][role]["failed_count"] for role in ("members", "standbys", "voters"))
                    total = totals[
                        "affected" if self._is_affected(name) else "standby or voter" if is_touched else "untouched"
                    ]
                    total.update(
                        pools=1,
                        elections=int(before["manager"] != after["manager"]),
                        unhealthy=int(after["state"] != "healthy"),
                    )
                    total.update(
                        {
                            key: value - (before["counters"] or {}).get(key, 0)
                            for key, value in (after["counters"] or {}).items()
                        }
                    )
            keys = [
                "pools",
                "unhealthy",
                "elections",
                "started_move_count",
                "completed_move_count",
                "cancelled_move_count",
                "moved_bytes",
                "rejected_award_count",
            ]
            rows += [
                [f"{before_key} to {after_key}", role, *(total[key] for key in keys)]
                for role, total in sorted(totals.items())
            ]
        print_table("Moves and managers", ["Period", "Role", *keys], rows)
        event_times = defaultdict(list)
        for pool in self._pools.values():
            for kind, (time_text, _) in pool.get("after", {}).get("last_events", {}).items():
                if (elapsed_s := datetime.fromisoformat(time_text).timestamp() - self._failure_time) > 0:
                    event_times[kind].append(elapsed_s)
        rows = [[kind, len(times), *get_quantiles(times)] for kind, times in sorted(event_times.items())]
        print_table(
            "Seconds from the failure to each pool's last event of a kind",
            ["Event", "Pools", "Half", "90%", "Last"],
            rows,
        )
        rows = [
            [round(poll["time"] - self._load_time), poll["states"], poll["move_count"], poll["moved_bytes"] >> 20]
            for poll in self._operator["pool_polls"]
        ]
        print_table("Pool list", ["Second", "States", "Moves in progress", "MiB moved"], rows)

    def _print_errors(self) -> None:
        records = [self._operator, *self._hosts]
        messages = [error["message"] for host in self._hosts for error in host["errors"]]
        messages += [phase["error"] for record in records for phase in record["phases"].values() if "error" in phase]
        messages += [entry["error"] for entry in self._operator["commands"] if "error" in entry]
        counts = Counter(re.sub(r"\d+", "N", message)[:400].replace("\n", " ") for message in messages)
        print_table("Errors of steps", ["Count", "Message"], [(count, text) for text, count in counts.most_common(20)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="the --record of every host")
    paths = parser.parse_args().records
    FleetReport([json.loads(lzma.decompress(path.read_bytes())) for path in paths]).print_tables()


if __name__ == "__main__":
    main()
