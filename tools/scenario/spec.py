"""The contents of a scenario file. An unknown key is an error."""

import dataclasses
import json
import sys
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean

from harness.cli import JsonObject

MIB = 1 << 20
IO_UNIT_BYTES = 16384

TARGET_FLAGS = {
    "capacity_mib": "--capacity={}MiB",
    "iops": "--iops={}",
    "p99_ms": "--p99={}ms",
    "copies": "--copies={}",
    "write_percent": "--write-percent={}",
    "request_bytes": "--request-size={}B",
}

UNTIMED_STATE_TIMEOUT_S = 120
UNDO_ACTIONS = {
    "kill": "restart",
    "stop": "restart",
    "pause": "resume",
    "partition": "heal",
    "slow_disk": "restore_disk_speed",
    "drain": "cancel_drain",
}


@dataclass(frozen=True)
class Generation:
    name: str
    count: int
    capacity_mib: int
    iops: int
    bandwidth_mib_s: int
    latency_us: int


@dataclass(frozen=True)
class Load:
    rate_fraction: float
    read_percent: float
    block_sizes: list[list[int]]
    zipf_theta: float
    connections: int
    burst: dict[str, float] | None = None
    hot_fraction: float = 1


@dataclass(frozen=True)
class Pool:
    capacity_mib: int
    iops: int
    p99_ms: float
    copies: int
    write_percent: int
    prefill_mib: int
    load: Load
    # False for a tenant that exceeds its budget by request size rather than by rate_fraction.
    is_scored: bool = True
    aging_passes: int = 0
    # The pool has one volume per gateway. They share its capacity, working set and load equally.
    gateway_count: int = 1
    request_bytes: int | None = None

    @property
    def volume_names(self) -> list[str]:
        return ["disk", *(f"disk-{index}" for index in range(1, self.gateway_count))]

    @property
    def costs(self) -> dict[str, int]:
        """The device resources that the target needs at a write cost of 1."""
        return {
            "capacity_bytes": self.capacity_mib * MIB * self.copies,
            "iops": self.iops * (100 + (self.copies - 1) * self.write_percent) // 100,
        }

    @property
    def offered_units(self) -> float:
        """The mean device units per second of the load, up to the budget."""
        load, burst = self.load, self.load.burst or {"duty": 1, "idle_fraction": 1}
        sizes, weights = zip(*load.block_sizes, strict=True)
        request_units = fmean([max(1, size / IO_UNIT_BYTES) for size in sizes], weights)
        rate = self.iops * load.rate_fraction * (burst["duty"] + (1 - burst["duty"]) * burst["idle_fraction"])
        copy_count = self.copies - (self.copies - 1) * load.read_percent / 100
        return min(self.costs["iops"], rate * request_units * copy_count)

    @property
    def is_within_budget(self) -> bool:
        return self.load.rate_fraction <= 1 and self.is_scored


@dataclass(frozen=True)
class Event:
    at_s: float
    action: str
    select: JsonObject | None
    label: str
    # The remaining keys, which are passed to the action as keyword arguments.
    arguments: JsonObject = field(default_factory=dict)


@dataclass(frozen=True)
class Scenario:
    name: str
    description: str
    seed: int
    duration_s: float
    rack_count: int
    generations: dict[str, Generation]
    pools: dict[str, Pool]
    events: list[Event]
    expect: JsonObject
    # Checks only what holds on a host of any speed, and waits after the load until the cluster has settled.
    is_untimed: bool = False
    untimed_p99_factor: int = 1
    # None is the default of the product.
    write_cost: float | None = 1
    # Every server has one, of 1% of its size and the same speed.
    log_devices: bool = False

    @property
    def initial_server_count(self) -> int:
        return sum(generation.count for generation in self.generations.values())

    @property
    def max_server_count(self) -> int:
        return self.initial_server_count + sum(
            int(event.arguments["count"]) for event in self.events if event.action == "add"
        )

    @property
    def last_event_s(self) -> float:
        return max((event.at_s for event in self.events if event.action != "expect_state"), default=0)

    def has_action(self, action: str) -> bool:
        return any(event.action == action for event in self.events)


def format_target(target: JsonObject) -> list[str]:
    return [flag.format(target[key]) for key, flag in TARGET_FLAGS.items() if target.get(key) is not None]


def _expand_event(entry: JsonObject, entry_index: int) -> list[Event]:
    """Return the events of one entry, with its repetitions and undo actions."""
    repeat = entry.pop("repeat", {"count": 1, "period_s": 0})
    duration_s, undo_action = entry.pop("duration_s", None), entry.pop("undo", None)
    at_s, action, select, label = (
        entry.pop("at_s"),
        entry.pop("action"),
        entry.pop("select", None),
        entry.pop("label", ""),
    )
    events = []
    for repetition in range(repeat["count"]):
        event = Event(
            at_s + repetition * repeat["period_s"], action, select, label or f"{entry_index}.{repetition}", entry
        )
        events.append(event)
        if duration_s is not None:
            events.append(
                dataclasses.replace(
                    event,
                    at_s=event.at_s + duration_s,
                    action=undo_action or UNDO_ACTIONS[action],
                    select={"label": event.label},
                    arguments={},
                )
            )
    return events


def load_scenario(path: Path) -> Scenario:
    document = json.loads(path.read_bytes())
    fleet = document.pop("fleet")
    if document.pop("environment", None):
        print(f"{path}: the key 'environment' applies only in simulated time", file=sys.stderr)
    pools = {}
    for entry in document.pop("pools"):
        prefix, count, load = entry.pop("prefix"), entry.pop("count"), Load(**entry.pop("load"))
        pools.update({f"{prefix}-{index}": Pool(load=load, **entry) for index in range(count)})
    events = [event for index, entry in enumerate(document.pop("events")) for event in _expand_event(entry, index)]
    return Scenario(
        rack_count=fleet["racks"],
        generations={entry["name"]: Generation(**entry) for entry in fleet["generations"]},
        pools=pools,
        events=sorted(events, key=lambda event: event.at_s),
        **document,
    )


def make_untimed(scenario: Scenario) -> Scenario:
    """Extend the p99 targets and the waits for a state, which a stalled host would exceed."""
    factor = scenario.untimed_p99_factor

    def extend_event(event: Event) -> Event:
        arguments = dict(event.arguments)
        if "p99_ms" in arguments:
            arguments["p99_ms"] *= factor
        if "within_s" in arguments:
            arguments["within_s"] = max(arguments["within_s"], UNTIMED_STATE_TIMEOUT_S)
        return dataclasses.replace(event, arguments=arguments)

    pools = {name: dataclasses.replace(pool, p99_ms=factor * pool.p99_ms) for name, pool in scenario.pools.items()}
    return dataclasses.replace(scenario, pools=pools, events=list(map(extend_event, scenario.events)), is_untimed=True)
