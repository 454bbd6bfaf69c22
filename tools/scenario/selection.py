"""Resolves the "select" object of an event to server names."""

import random

from harness.cli import JsonObject
from harness.waiting import wait_for_manager, wait_until
from scenario.deployment import Deployment

ROLE_FIELDS = {"member_of": "members", "standby_of": "standbys", "voter_of": "voters"}
MOVE_FIELDS = {"move_source_of": "sources", "move_destination_of": "destinations"}
SELECTOR_KEYS = {
    "label",
    "manager_of",
    "rack_index",
    "random",
    "count",
    "during_move_of",
    "stopped_at",
    *ROLE_FIELDS,
    *MOVE_FIELDS,
}


class ServerSelector:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self._deployment = deployment
        self._random = random.Random(seed)
        self._names_by_label: dict[str, list[str]] = {}

    def select_servers(self, selector: JsonObject, label: str) -> list[str]:
        """Return the selected names, and record them under `label`."""
        self._names_by_label[label] = self._resolve_selector(selector)
        return self._names_by_label[label]

    def _resolve_selector(self, selector: JsonObject) -> list[str]:
        cli = self._deployment.cli
        if "during_move_of" in selector:
            self._wait_for_moves(selector["during_move_of"])
        if "label" in selector:
            return self._names_by_label[selector["label"]]
        if "stopped_at" in selector:
            process_id = self._deployment.stop_points.wait_for_process(selector["stopped_at"])
            return [
                name
                for name, server in self._deployment.servers.items()
                if server.node and server.node.process_id == process_id
            ]
        if "manager_of" in selector:
            return [wait_for_manager(cli, selector["manager_of"])]
        servers = [server for server in self._deployment.servers.values() if server.is_active]
        names = [server.name for server in servers if selector.get("rack_index") in (None, server.rack_index)]
        for key in ROLE_FIELDS.keys() & selector.keys():
            role_names = cli.get_pool(selector[key])[ROLE_FIELDS[key]] or []
            names = [name for name in names if name in role_names]
        for key in MOVE_FIELDS.keys() & selector.keys():
            moves = self._wait_for_moves(selector[key])
            names = [name for name in names if any(name in move[MOVE_FIELDS[key]] for move in moves)]
        count = selector.get("random") or selector.get("count")
        return self._random.sample(names, count) if count else names

    def _wait_for_moves(self, pool_name: str) -> list[JsonObject]:
        return wait_until(
            lambda: list(self._deployment.cli.get_pool(pool_name)["moves"] or []), f"a move in pool {pool_name}"
        )
