"""Polls the pools and servers during the load: once a second, and less often in a large fleet."""

import threading
import time
from collections import Counter
from contextlib import suppress

from harness.cli import CommandError, JsonObject
from scenario.deployment import Deployment, Server
from scenario.spec import MIB, Scenario

MAX_EXPLAINED_POOL_COUNT = 8
MAX_GOSSIP_DELAY_S = 2
MAX_POLLED_SERVERS_PER_S = 6000


def fill_unknown_fields(pools: dict[str, JsonObject], previous_pools: dict[str, JsonObject]) -> dict[str, JsonObject]:
    """Give each pool whose voters are all silent its previous counters, grants and standbys."""
    defaults: JsonObject = {"counters": Counter(), "granted": Counter(), "standbys": []}
    for name, pool in pools.items():
        pool |= {field: previous_pools.get(name, defaults)[field] for field in defaults if pool[field] is None}
    return pools


def list_overcommits(server: Server, status: JsonObject, start_time: float) -> list[str]:
    """Check the status of the server from a listing that began at start_time, a value of time.monotonic()."""
    limits = {"capacity_bytes": server.generation.capacity_mib * MIB, "iops": server.generation.iops}
    granted, advertised = status["granted"], status["advertised"]
    if reduction := server.iops_reduction:
        if advertised["iops"] <= reduction.iops:
            reduction.listing_time = min(reduction.listing_time, time.monotonic())
        elif start_time < reduction.listing_time + MAX_GOSSIP_DELAY_S:
            limits["iops"] = reduction.former_iops
    return [
        f"overcommit: server={server.name} resource={resource} granted={granted[resource]} "
        f"advertised={advertised[resource]} declared={limit}"
        for resource, limit in limits.items()
        if not granted[resource] <= advertised[resource] <= limit
    ]


class Monitor:
    """Times are in seconds since start_polling()."""

    def __init__(self, scenario: Scenario, deployment: Deployment) -> None:
        self.pools = self.initial_pools = fill_unknown_fields(deployment.cli.list_pools(), {})
        self.servers = self.initial_servers = deployment.cli.list_servers()
        self.failures: set[str] = set()
        # The pools with a replica on a selected server, and those with any role on one.
        self.affected_pools: set[str] = set()
        self.touched_pools: set[str] = set()
        self.lost_bytes_by_server: dict[str, int] = {}
        self.manager_changes: Counter[str] = Counter()
        self.untouched_move_causes: Counter[str] = Counter()
        self.healthy_since_s: float | None = None
        self.redundant_since_s: float | None = None
        self.first_move_s: float | None = None
        self._scenario = scenario
        self._deployment = deployment
        self._managers = {name: pool["manager"] for name, pool in self.pools.items()}
        self._start_time = 0.0
        self._stop_requested = threading.Event()
        self._thread = threading.Thread(target=self._poll_until_stopped, daemon=True)

    def start_polling(self) -> None:
        self._start_time = time.monotonic()
        self._thread.start()

    def stop_polling(self) -> None:
        self._stop_requested.set()
        self._thread.join()
        self.untouched_move_causes = self._count_untouched_move_causes()

    def record_fault(self, server_names: list[str]) -> None:
        selected = set(server_names)
        for name, pool in self.pools.items():
            if selected & set(pool["members"]):
                self.affected_pools.add(name)
            if selected & {*pool["members"], *pool["standbys"], *pool["voters"]}:
                self.touched_pools.add(name)
        for name in selected & self.servers.keys():
            self.lost_bytes_by_server.setdefault(name, self.servers[name]["used_bytes"])

    def get_increase(self, counter_name: str, pool_names: set[str] | None = None) -> int:
        """Return by how much a counter has increased during the load, summed over pool_names (default: all)."""
        names = self.pools.keys() & self.initial_pools.keys()
        return sum(
            self.pools[name]["counters"][counter_name] - self.initial_pools[name]["counters"][counter_name]
            for name in (names if pool_names is None else names & pool_names)
        )

    def _count_untouched_move_causes(self) -> Counter[str]:
        """Count the causes in the event logs of up to MAX_EXPLAINED_POOL_COUNT untouched pools that started a move."""
        names = [
            name for name in self.pools.keys() - self.touched_pools if self.get_increase("started_move_count", {name})
        ]
        causes: Counter[str] = Counter()
        for name in names[:MAX_EXPLAINED_POOL_COUNT]:
            with suppress(CommandError):
                causes.update(
                    event["message"].rpartition(" because ")[2]
                    for event in self._deployment.cli.run_json("pool", "events", name)
                    if event["kind"] == "move_started"
                )
        return causes

    def poll_cluster(self) -> None:
        self._poll_pools(time.monotonic() - self._start_time)
        self._poll_servers()

    def _poll_until_stopped(self) -> None:
        while not self._stop_requested.wait(max(1, len(self.servers) / MAX_POLLED_SERVERS_PER_S)):
            try:
                self.poll_cluster()
            except Exception as error:  # A monitor that has died would pass every check.
                if not (self._scenario.is_untimed and isinstance(error, CommandError)):
                    self.failures.add(f"status query failed: {error!r}"[:240])

    def _poll_pools(self, now_s: float) -> None:
        self.pools = fill_unknown_fields(self._deployment.cli.list_pools(), self.pools)
        pools = self.pools.values()
        is_placed = self.pools.keys() >= self._scenario.pools.keys() and all(
            self._deployment.servers[name].is_active for pool in pools for name in pool["members"]
        )
        is_healthy = is_placed and all(pool["state"] == "healthy" for pool in pools)
        is_redundant = is_placed and all((pool["min_copy_count"] or 0) >= pool["target"]["copies"] for pool in pools)
        self.healthy_since_s = (self.healthy_since_s or now_s) if is_healthy else None
        self.redundant_since_s = (self.redundant_since_s or now_s) if is_redundant else None
        if any(pool["move_count"] for pool in pools) or self.get_increase("completed_move_count") > 0:
            self.first_move_s = self.first_move_s or now_s
        for name, pool in self.pools.items():
            if pool["manager"] not in (None, self._managers.get(name)):
                self.manager_changes[name] += 1
                self._managers[name] = pool["manager"]

    def _poll_servers(self) -> None:
        start_time = time.monotonic()
        self.servers = self._deployment.cli.list_servers()
        for name, status in self.servers.items():
            self.failures.update(list_overcommits(self._deployment.servers[name], status, start_time))
