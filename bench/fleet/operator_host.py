"""The operator's part of a fleet run: it initializes the cluster, and times and records the status commands."""

import json
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from typing import Any

from harness.cli import Cli, CommandError, JsonObject
from harness.waiting import wait_until

POLL_INTERVAL_S = 5


def get_http(cli: Cli, address: str, path: str) -> bytes:
    token = cli.run("secret", "token", "--read-only").strip()
    request = urllib.request.Request(f"http://{address}{path}", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=60) as response:
        return bytes(response.read())


class Operator:
    """`record` gains "commands", the duration of each status command, and "pool_polls"."""

    def __init__(self, cli: Cli, http_address: str, record: JsonObject) -> None:
        self._cli = cli
        self._http_address = http_address
        self._commands: list[JsonObject] = record.setdefault("commands", [])
        self._pool_polls: list[JsonObject] = record.setdefault("pool_polls", [])
        self._record = record

    def initialize_cluster(self, server_count: int, timeout_s: float) -> None:
        wait_until(lambda: self._cli.run("cluster", "init"), "cluster init", timeout_s)
        wait_until(lambda: self.poll_servers().total() == server_count, "servers to join", timeout_s, interval_s=2)

    def poll_servers(self) -> Counter[str]:
        """Return the number of servers in each state, and record any overcommitted one."""
        servers = self._run_timed("server", "list") or []
        for server in servers:
            if any(server["granted"][resource] > limit for resource, limit in server["advertised"].items()):
                self._record.setdefault("overcommitted_servers", []).append(server)
        states = Counter(server["state"] for server in servers)
        self._commands[-1]["states"] = states
        return states

    def poll_pools(self) -> bool:
        """Record the pools, and return whether all of them are healthy."""
        pools = self._run_timed("pool", "list")
        if pools is None:
            return False
        states = Counter(pool["state"] for pool in pools)
        self._commands[-1]["states"] = states
        self._pool_polls.append(
            {
                "time": time.time(),
                "states": states,
                "move_count": sum(pool["move_count"] or 0 for pool in pools),
                "moved_bytes": sum((pool["counters"] or {}).get("moved_bytes", 0) for pool in pools),
                "reasons": [pool["reasons"] for pool in pools if pool["reasons"]][::50][:8],
            }
        )
        return states.keys() == {"healthy"}

    def wait_for_healthy_pools(self, timeout_s: float) -> None:
        with suppress(TimeoutError):  # The last poll has the states.
            wait_until(self.poll_pools, "healthy pools", timeout_s, POLL_INTERVAL_S)

    def poll_until(self, end_time: float) -> None:
        """Run the four status queries in turn, with `pool list` between each two."""
        while True:
            for query in (self.poll_servers, self.poll_cluster_status, self._scrape_metrics):
                for step in (self.poll_pools, query):
                    if time.time() + POLL_INTERVAL_S > end_time:
                        return
                    step()
                time.sleep(POLL_INTERVAL_S)

    def poll_cluster_status(self) -> None:
        if status := self._run_timed("cluster", "status"):
            keys = ("server_counts", "pool_counts", "usable", "granted", "sold_iops", "used_bytes")
            self._commands[-1]["status"] = {key: status[key] for key in keys}

    def _scrape_metrics(self) -> None:
        entry: JsonObject = {"command": "/metrics", "time": time.time()}
        try:
            entry["size_bytes"] = len(get_http(self._cli, self._http_address, "/metrics"))
        except OSError as error:
            entry["error"] = repr(error)
        self._commands.append(entry | {"duration_s": time.time() - entry["time"]})

    def _run_timed(self, *arguments: str) -> Any:
        """Return the JSON output, or None after an error."""
        entry: JsonObject = {"command": " ".join(arguments), "time": time.time()}
        output = None
        try:
            output = self._cli.run(*arguments, "--json")
        except CommandError as error:
            entry["error"] = str(error)
        self._commands.append(entry | {"duration_s": time.time() - entry["time"]})
        return json.loads(output) if output else None
