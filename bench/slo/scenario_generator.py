"""Draws scenarios at 80% sold, with shared links, shared processors, jitter and faults.

Each scenario also has a random set of TRAITS, which make it harder. They change nothing else in the scenario of a seed,
so that the effect of each can be measured by itself.

A nominal scenario is 80% sold at a write cost of 1. Any other is 80% sold at the default cost. Its pools declare
their largest request, but at most the default size: admission would refuse many 10 ms pools that declared 64 KiB.
"""

import math
import random
from collections.abc import Collection
from statistics import fmean
from typing import Any

JsonObject = dict[str, Any]

SOLD_FRACTION = 0.8
DURATION_S = 40
IO_UNIT_BYTES = 16384
# The share of a device that its store advertises.
STORE_FRACTION = 0.93
# IOPS, latency in microseconds and capacity in MiB.
DEVICE_TYPES = [(600, 2000, 128), (800, 1200, 160), (1000, 700, 160), (1400, 300, 224), (2000, 120, 320)]
SIZE_MIXES = [
    [[4096, 100]],
    [[4096, 70], [8192, 15], [16384, 15]],
    [[4096, 70], [16384, 25], [65536, 5]],
    [[4096, 58], [8192, 12], [16384, 18], [32768, 7], [65536, 5]],
]
FAULTS = ["silent_rack", "silent_rack", "killed_rack", "paused_manager", "drain", "slow_disk", "stalling_server"]
# The probability of each trait. Three quarters of the scenarios are full or aged.
TRAITS = {"full": 0.5, "aged": 0.5, "uniform": 0.5, "full_promise": 0.3, "many_gateways": 0.3}
FULL_VOLUME_FRACTION = 0.95
# By request size, as in src/store/io_cost.h. The benchmark prints the resulting sold fraction.
DEFAULT_WRITE_COSTS = {4096: 1.5, IO_UNIT_BYTES: 2.4}


def draw_generations(rng: random.Random, rack_count: int) -> list[JsonObject]:
    device_types = [rng.choice(DEVICE_TYPES[:3]), rng.choice(DEVICE_TYPES[3:])]
    return [
        {
            "name": f"g{index}",
            "count": rack_count,
            "capacity_mib": capacity_mib,
            "iops": iops,
            "bandwidth_mib_s": round(iops * rng.uniform(0.024, 0.07)),
            "latency_us": latency_us,
        }
        for index, (iops, latency_us, capacity_mib) in enumerate(device_types)
    ]


def compute_request_units(block_sizes: list[list[int]]) -> float:
    """Return the mean I/O units of a request."""
    return fmean([max(1, size / IO_UNIT_BYTES) for size, _ in block_sizes], [weight for _, weight in block_sizes])


def draw_pool(rng: random.Random, prefix: str, device_iops: float, device_mib: float) -> JsonObject:
    """Return a pool whose target costs `device_iops` and `device_mib`."""
    copies = rng.choices([2, 3, 4], [2, 7, 1])[0]
    write_percent = rng.choice([20, 30, 50, 70, 90])
    sizes = rng.choice(SIZE_MIXES)
    capacity_mib = round(device_mib / copies)
    burst = {"period_s": rng.randint(5, 20), "duty": 0.4, "idle_fraction": rng.choice([0.3, 0.75])}
    return {
        "prefix": prefix,
        "count": 1,
        "capacity_mib": capacity_mib,
        "iops": round(device_iops / (1 + (copies - 1) * write_percent / 100)),
        "p99_ms": rng.choice([10, 10, 20, 25, 50, 100]),
        "copies": copies,
        "write_percent": write_percent,
        "prefill_mib": round(capacity_mib * rng.uniform(0.3, 0.95)),
        "load": {
            "rate_fraction": round(rng.uniform(0.5, 0.9) / compute_request_units(sizes), 3),
            "read_percent": 100 - write_percent,
            "block_sizes": sizes,
            "zipf_theta": rng.choice([0.5, 0.8, 0.9, 0.99]),
            "connections": 2,
            "burst": rng.choice([None, burst]),
        },
    }


def draw_pools(rng: random.Random, generations: list[JsonObject], pool_count: int) -> list[JsonObject]:
    iops = SOLD_FRACTION * sum(entry["count"] * entry["iops"] for entry in generations)
    mib = SOLD_FRACTION * STORE_FRACTION * sum(entry["count"] * entry["capacity_mib"] for entry in generations)
    weights = [min(4, rng.paretovariate(1.5)) for _ in range(pool_count)]
    shares = [weight / sum(weights) for weight in weights]
    return [draw_pool(rng, f"p{index}", share * iops, share * mib) for index, share in enumerate(shares)]


def apply_default_write_cost(pool: JsonObject) -> None:
    """Lower the IOPS so that the target costs as much as it did at a write cost of 1."""
    pool["request_bytes"] = min(IO_UNIT_BYTES, max(size for size, _ in pool["load"]["block_sizes"]))
    write_cost = DEFAULT_WRITE_COSTS[pool["request_bytes"]]
    read_percent, write_units = 100 - pool["write_percent"], pool["write_percent"] * pool["copies"]
    pool["iops"] = round(pool["iops"] * (read_percent + write_units) / (read_percent + write_units * write_cost))


def apply_traits(pool: JsonObject, traits: Collection[str], rack_count: int) -> None:
    load = pool["load"]
    if "full" in traits:
        pool["prefill_mib"] = round(FULL_VOLUME_FRACTION * pool["capacity_mib"])
    if "aged" in traits:
        pool["aging_passes"] = 1
    if "uniform" in traits:
        load["zipf_theta"] = 0
    if "full_promise" in traits:
        load["rate_fraction"] = math.floor(1000 / compute_request_units(load["block_sizes"])) / 1000
    if "many_gateways" in traits:
        pool["gateway_count"] = rack_count


def compute_byte_rates(pool: JsonObject) -> tuple[float, float]:
    """Return the bytes per second that the gateway of `pool` sends and receives during a burst."""
    load = pool["load"]
    byte_rate = pool["iops"] * load["rate_fraction"] * fmean(*zip(*load["block_sizes"], strict=True))
    return byte_rate * pool["copies"] * pool["write_percent"] / 100, byte_rate * load["read_percent"] / 100


def draw_environment(rng: random.Random, pools: list[JsonObject], rack_count: int) -> JsonObject:
    """Size the links so that the tenants use 10% to 40% of the busiest one."""
    sent_rates, received_rates = zip(*map(compute_byte_rates, pools), strict=True)
    is_spread = "gateway_count" in pools[0]
    busiest_rate = max(
        (sum(gateway_rates) / rack_count if is_spread else sum(gateway_rates[rack_index::rack_count]))
        + sum(server_rates) / rack_count
        for gateway_rates, server_rates in ((sent_rates, received_rates), (received_rates, sent_rates))
        for rack_index in range(rack_count)
    )
    return {
        "link_mbit_s": max(250, round(busiest_rate * 8e-6 / rng.uniform(0.1, 0.4))),
        "core_count": rng.choice([1, 2, 4]),
        "jitter_fraction": rng.choice([0, 0.002, 0.01]),
        "jitter_ms": rng.choice([5, 20]),
        "stall_fraction": rng.choice([0, 0.01, 0.03]),
    }


def draw_event(rng: random.Random, fault: str, rack_count: int) -> JsonObject:
    rack = {"rack_index": rng.randrange(rack_count)}
    events: dict[str, JsonObject] = {
        "silent_rack": {"action": "pause", "select": rack},
        "killed_rack": {"action": "kill", "select": rack},
        "paused_manager": {"action": "pause", "select": {"manager_of": "p0-0"}},
        "drain": {"action": "drain", "select": {"random": 1}},
        "slow_disk": {"action": "slow_disk", "factor": 10, "select": {"random": 1}},
        "stalling_server": {"action": "stall", "fraction": 0.4, "stall_ms": 20, "select": {"random": 1}},
    }
    return {"at_s": rng.randint(5, 15)} | events[fault]


def draw_traits(seed: int) -> list[str]:
    rng = random.Random(f"traits {seed}")
    return [trait for trait, probability in TRAITS.items() if rng.random() < probability]


def generate_scenario(seed: int, traits: Collection[str], is_nominal: bool = False) -> JsonObject:
    rng = random.Random(seed)
    rack_count = rng.randint(7, 9)
    generations = draw_generations(rng, rack_count)
    pools = draw_pools(rng, generations, rng.randint(12, 20))
    for pool in pools:
        apply_traits(pool, traits, rack_count)
        if not is_nominal:
            apply_default_write_cost(pool)
    environment = draw_environment(rng, pools, rack_count)
    fault = rng.choice(FAULTS)
    has_noisy_tenant = rng.random() < 0.2
    if has_noisy_tenant:
        pools[-1]["load"]["rate_fraction"] *= 8
    return {
        "name": f"generated_{seed}",
        "description": "+".join([fault, *(["noisy_tenant"] if has_noisy_tenant else []), *traits]),
        "seed": seed,
        "duration_s": DURATION_S,
        "write_cost": 1 if is_nominal else None,
        "fleet": {"racks": rack_count, "generations": generations},
        "environment": environment,
        "pools": pools,
        "events": [draw_event(rng, fault, rack_count)],
    }
