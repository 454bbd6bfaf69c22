"""The phases of a run: start the fleet, apply the events under load, restart everything, read all data back."""

import dataclasses
import functools
import inspect
import itertools
import json
import math
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from harness.cli import JsonObject
from harness.load import LoadProcess, LoadResult, Workload, make_nbd_uri, merge_results
from harness.waiting import wait_until
from scenario import report
from scenario.actions import Actions
from scenario.deployment import Deployment
from scenario.hosts import HostGroup
from scenario.monitor import Monitor
from scenario.selection import SELECTOR_KEYS, ServerSelector
from scenario.spec import Event, Scenario, format_target

VOLUMES_PER_GATEWAY = 16
POOL_CREATION_CONCURRENCY = 8
TOKEN_REFILL_DELAY_S = 5
SETTLE_TIMEOUT_S = 180
RESTART_DELAY_S = 10

# By pool name and volume index.
VolumeLoads = dict[tuple[str, int], LoadProcess]


def validate_event(event: Event) -> None:
    """Raise ValueError or TypeError if the action, its arguments or its selector are unknown."""
    if event.action.startswith("_") or not hasattr(Actions, event.action):
        raise ValueError(f"unknown action {event.action!r}")
    if unknown_keys := (event.select or {}).keys() - SELECTOR_KEYS:
        raise ValueError(f"unknown selector keys {sorted(unknown_keys)}")
    positional_arguments = ["self"] if event.select is None else ["self", "server"]
    inspect.signature(getattr(Actions, event.action)).bind(*positional_arguments, **event.arguments)


class ScenarioRun:
    def __init__(self, scenario: Scenario, hosts: HostGroup, deployment: Deployment) -> None:
        self._scenario = scenario
        self._hosts = hosts
        self._deployment = deployment
        self._cli = deployment.cli
        self._actions = Actions(scenario, deployment, hosts.is_coordinator)
        self._selector = ServerSelector(deployment, scenario.seed)
        self._creation_time = time.monotonic()
        # Unthrottled transfers to all pools at once would saturate the network between hosts.
        self._is_sequential = len(hosts.addresses) > 1
        seeds = [(name, scenario.seed + index) for index, name in enumerate(scenario.pools)]
        self._local_pool_seeds = dict(
            entry for entry, index in zip(seeds, itertools.cycle(deployment.list_load_hosts())) if index == hosts.index
        )
        volume_counts = [scenario.pools[name].gateway_count for name in self._local_pool_seeds]
        gateway_count = max([math.ceil(sum(volume_counts) / VOLUMES_PER_GATEWAY), *volume_counts])
        self._sockets = [deployment.directory / f"gateway-{index}.sock" for index in range(gateway_count)]

    def run(self) -> JsonObject | None:
        """Return the report on the coordinator, and None on the other hosts."""
        with ExitStack() as cleanup:
            cleanup.callback(self._deployment.kill_processes)
            self.start_fleet()
            self.create_pools()
            loads = self._prefill_volumes(cleanup)
            monitor = Monitor(self._scenario, self._deployment) if self._hosts.is_coordinator else None
            self._run_workloads(loads, monitor)
            if (
                monitor and len(self._hosts.addresses) > 1
            ):  # A run on many hosts is too costly to lose to a later error.
                self._log_progress(json.dumps(report.summarize_repair(self._scenario, monitor)))
            restart_time = time.monotonic()
            self._restart_processes()
            results = self._hosts.gather(self._verify_volumes(loads))
            cold_start_s = round(time.monotonic() - restart_time, 1)
            self._hosts.wait_for_all()
        failures = self._hosts.gather(list(report.check_local_processes(self._deployment)))
        if not monitor:
            return None
        monitor.failures.update(*failures)
        raw_results = {name: result for share in results for name, result in share.items()}
        return {
            "cold_start_s": cold_start_s,
            "untouched_move_causes": monitor.untouched_move_causes,
        } | self._build_report(monitor, raw_results)

    def _log_progress(self, message: str) -> None:
        if self._hosts.is_coordinator:
            print(
                f"{time.strftime('%T', time.gmtime())} +{time.monotonic() - self._creation_time:.1f} s: {message}",
                flush=True,
            )

    def start_fleet(self) -> None:
        for server in self._deployment.servers.values():
            self._deployment.start_server(server)
        self._hosts.wait_for_all()
        if self._hosts.is_coordinator:
            wait_until(lambda: self._cli.run("cluster", "init"), "cluster init")
            wait_until(lambda: len(self._cli.list_servers()) == len(self._deployment.servers), "servers to join")
        self._hosts.wait_for_all()
        self._log_progress(f"{len(self._deployment.servers)} servers joined")

    def create_pools(self) -> None:
        with ThreadPoolExecutor(math.ceil(POOL_CREATION_CONCURRENCY / len(self._hosts.addresses))) as executor:
            list(executor.map(self._create_pool, self._local_pool_seeds))
        self._hosts.wait_for_all()
        self._log_progress(f"{len(self._scenario.pools)} pools created")
        if self._hosts.is_coordinator:
            wait_until(self._are_pools_healthy, "pools to become healthy")
            wait_until(self._are_targets_granted, "grants to cover the cost of all targets", 15)
        self._hosts.wait_for_all()

    def _create_pool(self, name: str) -> None:
        pool = self._scenario.pools[name]
        self._cli.run("pool", "create", name, *format_target(dataclasses.asdict(pool)))
        volume_mib = pool.capacity_mib // pool.gateway_count
        for volume_name in pool.volume_names:
            self._cli.run("volume", "create", f"{name}/{volume_name}", f"--size={volume_mib}MiB")

    def _are_pools_healthy(self) -> bool:
        return {name for name, pool in self._cli.list_pools().items() if pool["state"] == "healthy"} == set(
            self._scenario.pools
        )

    def _are_targets_granted(self) -> bool:
        servers, pools = self._cli.list_servers().values(), self._scenario.pools.values()
        return all(
            sum(server["granted"][resource] for server in servers) >= sum(pool.costs[resource] for pool in pools)
            for resource in ("capacity_bytes", "iops")
        )

    def _make_workload(self, name: str, volume_index: int, socket_path: Path) -> Workload:
        pool = self._scenario.pools[name]
        load = pool.load
        burst = load.burst or {"period_s": 1, "duty": 1, "idle_fraction": 1}
        return Workload(
            uri=make_nbd_uri(socket_path, f"{name}/{pool.volume_names[volume_index]}"),
            seed=self._local_pool_seeds[name] + volume_index * len(self._scenario.pools),
            working_set_mib=max(1, pool.prefill_mib // pool.gateway_count),
            aging_pass_count=pool.aging_passes,
            duration_s=self._scenario.duration_s,
            request_rate=pool.iops * load.rate_fraction / pool.gateway_count,
            read_percent=load.read_percent,
            zipf_theta=load.zipf_theta,
            hot_fraction=load.hot_fraction,
            connection_count=load.connections,
            p99_ms=pool.p99_ms,
            burst_period_s=burst["period_s"],
            burst_duty=burst["duty"],
            idle_fraction=burst["idle_fraction"],
            block_sizes=load.block_sizes,
        )

    def _prefill_volumes(self, cleanup: ExitStack) -> VolumeLoads:
        self._deployment.start_gateways(self._sockets)
        loads: VolumeLoads = {}
        for name in self._local_pool_seeds:
            for volume_index in range(self._scenario.pools[name].gateway_count):
                workload = self._make_workload(name, volume_index, self._sockets[len(loads) % len(self._sockets)])
                loads[name, volume_index] = cleanup.enter_context(closing(LoadProcess(self._cli.binary, workload)))
                if self._is_sequential:
                    loads[name, volume_index].wait_for_prefill()
        if not self._is_sequential:
            for load in loads.values():
                load.wait_for_prefill()
        self._hosts.wait_for_all()
        time.sleep(TOKEN_REFILL_DELAY_S)
        return loads

    def _run_workloads(self, loads: VolumeLoads, monitor: Monitor | None) -> None:
        self._hosts.wait_for_all()
        self._log_progress("load started")
        for load in loads.values():
            load.start_workload()
        start_time = time.monotonic()
        if monitor:
            monitor.start_polling()
        for event in self._scenario.events:
            time.sleep(max(0, start_time + event.at_s - time.monotonic()))
            self._apply_event(event, monitor)
            if self._scenario.is_untimed:  # A late event must not overlap with the next.
                start_time = time.monotonic() - event.at_s
        for load in loads.values():
            load.wait_for_workload()
        if monitor:
            monitor.stop_polling()
            if self._scenario.is_untimed:
                with suppress(TimeoutError):  # The report names what is missing.
                    wait_until(
                        functools.partial(report.has_settled, self._scenario, monitor),
                        "the cluster to settle",
                        SETTLE_TIMEOUT_S,
                    )
        self._hosts.wait_for_all()

    def _apply_event(self, event: Event, monitor: Monitor | None) -> None:
        action = getattr(self._actions, event.action)
        names = []
        if event.select is None:
            action(**event.arguments)
        elif monitor:
            names = self._selector.select_servers(event.select, event.label)
            monitor.record_fault(names)
        for name in self._hosts.broadcast(names):
            action(self._deployment.servers[name], **event.arguments)
        self._log_progress(f"{event.action} {' '.join(names[:12]) or event.arguments}")

    def _restart_processes(self) -> None:
        self._log_progress("load finished; restarting every process")
        self._deployment.kill_processes()
        self._hosts.wait_for_all()
        for server in self._deployment.servers.values():
            if server.is_running:
                self._deployment.start_server(server)
        time.sleep(RESTART_DELAY_S)
        self._deployment.start_gateways(self._sockets)

    def _verify_volumes(self, loads: VolumeLoads) -> JsonObject:
        """Read all data back, and return the result of each pool."""
        for load in loads.values():
            load.start_verification()
        results = defaultdict(list)
        for (name, _), load in loads.items():
            results[name].append(load.read_result())
        return {name: dataclasses.asdict(merge_results(parts)) for name, parts in results.items()}

    def _build_report(self, monitor: Monitor, raw_results: JsonObject) -> JsonObject:
        (self._deployment.directory / "results.json").write_text(
            json.dumps({"loads": raw_results, "pools": monitor.pools, "servers": monitor.servers})
        )
        results = {name: LoadResult(**result) for name, result in raw_results.items()}
        summary = (
            report.summarize_latency(self._scenario, results, monitor.affected_pools)
            | report.summarize_repair(self._scenario, monitor)
            | report.summarize_utilization(self._scenario)
        )
        failures = {
            *monitor.failures,
            *report.check_load_results(self._scenario, self._deployment, results),
            *report.check_expectations(report.select_expectations(self._scenario), summary),
        }
        return summary | {"failures": sorted(failures)}
