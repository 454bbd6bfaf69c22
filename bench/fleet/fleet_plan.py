"""The servers, pools and volumes of a fleet run. Every host derives the same plan from the same options."""

import dataclasses
import math
import random
from dataclasses import dataclass

MIB = 1 << 20
TB = 10**12
MAX_POOL_BYTES = 40 * TB
MIN_POOL_IOPS = 10
COPY_COUNT = 3
# Device units per request at 50% writes and the default write cost of 2.4.
UNITS_PER_REQUEST = 0.5 + 0.5 * COPY_COUNT * 2.4
SERVERS_PER_POOL = 4.5
SERVERS_PER_HOT_POOL = 75
VOLUMES_PER_HOT_POOL = 4
HOT_WORKING_SET_MIB = 64
LIGHT_REQUEST_RATE = 5
# A light volume's working set has about four chunks of 64 KiB in each shard.
BYTES_PER_WORKING_SET_MIB = 100 * 10**9


@dataclass(frozen=True)
class Generation:
    capacity_bytes: int
    iops: int
    bandwidth_bytes_per_s: int
    latency_us: int


# The disks of bench/scale/fleet.cc.
GENERATIONS = [
    Generation(TB * 3 // 2, 12_000, 200 * 10**6, 2000),
    Generation(TB, 20_000, 330 * 10**6, 700),
    Generation(TB * 3 // 2, 30_000, 500 * 10**6, 300),
    Generation(TB * 9 // 4, 44_000, 720 * 10**6, 150),
    Generation(TB * 25 // 8, 64_000, 1050 * 10**6, 80),
]


@dataclass(frozen=True)
class FleetOptions:
    host_count: int
    servers_per_host: int
    rack_count: int
    # Limits the failure to the first servers of the rack.
    failed_server_count: int
    # Divides the IOPS and the bandwidth of disks and pools.
    slowdown: int
    sold_fraction: float
    # The rate that each hot pool aims at, and is offered in full.
    hot_pool_iops: int
    hot_pool_factor: float
    wide_volumes_per_host: int
    seed: int
    # If not 0, this many volumes attach at once, instead of the load.
    attached_volume_count: int = 0
    gateways_per_host: int = 4


@dataclass(frozen=True)
class Server:
    name: str
    rack_index: int
    host_index: int
    port_offset: int
    generation: Generation


@dataclass(frozen=True)
class Pool:
    name: str
    # "hot" is offered 100% of its IOPS, "light" a few requests a second, and "wide" has volumes on every host.
    kind: str
    host_index: int
    capacity_bytes: int
    iops: int
    p99_ms: int


@dataclass(frozen=True)
class Volume:
    pool: Pool
    name: str
    host_index: int
    size_bytes: int
    working_set_mib: int
    request_rate: float


def plan_servers(options: FleetOptions) -> list[Server]:
    """Every rack has every generation. A host is in one rack if host_count is a multiple of rack_count."""
    servers = []
    server_count = options.host_count * options.servers_per_host
    for index in range(server_count):
        generation = GENERATIONS[index % len(GENERATIONS)]
        rack_index = index * options.rack_count // server_count
        host_index, port_offset = divmod(index, options.servers_per_host)
        servers.append(Server(f"server-{index}", rack_index, host_index, port_offset, generation))
    return servers


def list_failed_servers(options: FleetOptions) -> list[str]:
    """The last rack fails, so that the join addresses in the first one stay up."""
    names = [server.name for server in plan_servers(options) if server.rack_index == options.rack_count - 1]
    return names[: options.failed_server_count]


def plan_churn(options: FleetOptions) -> dict[str, Server]:
    """Return the server of each churn event. None is in the first or the last rack."""
    servers = [server for server in plan_servers(options) if 0 < server.rack_index < options.rack_count - 1]
    killed, drained = servers[len(servers) // 3], servers[2 * len(servers) // 3]
    added = dataclasses.replace(killed, name="added-server", port_offset=options.servers_per_host)
    return {"kill": killed, "drain": drained, "add": added}


def distribute_total(weights: list[float], total: float, limit: float) -> list[float]:
    """Scale `weights` to add up to `total`, with none above `limit`."""
    for _ in range(20):
        factor = total / sum(weights)
        weights = [min(limit, weight * factor) for weight in weights]
    return weights


def plan_pools(options: FleetOptions) -> list[Pool]:
    """Return the pools by decreasing size. Sizes are log-normal, and so is the ratio of IOPS to size."""
    generator = random.Random(options.seed)
    disks = [server.generation for server in plan_servers(options)]
    sold_bytes = options.sold_fraction * sum(disk.capacity_bytes for disk in disks) / COPY_COUNT
    sold_iops = options.sold_fraction * sum(disk.iops for disk in disks) / options.slowdown / UNITS_PER_REQUEST
    weights = sorted(
        (generator.lognormvariate(0, 1.5) for _ in range(int(len(disks) / SERVERS_PER_POOL))), reverse=True
    )
    sizes = distribute_total(weights, sold_bytes, MAX_POOL_BYTES)
    weights = [size * generator.lognormvariate(0, 0.6) for size in sizes]
    rates = distribute_total(weights, sold_iops, sold_iops * MAX_POOL_BYTES / sold_bytes)
    by_distance = sorted(range(1, len(sizes)), key=lambda index: abs(math.log(rates[index] / options.hot_pool_iops)))
    hot_indices = set(by_distance[: math.ceil(options.hot_pool_factor * len(disks) / SERVERS_PER_HOT_POOL)])
    return [
        Pool(
            name=f"pool-{index}",
            kind="wide" if index == 0 else "hot" if index in hot_indices else "light",
            host_index=index % options.host_count,
            capacity_bytes=math.ceil(size / MIB) * MIB,
            iops=max(MIN_POOL_IOPS, round(rate)),
            p99_ms=100 if generator.random() < 0.7 else 50,
        )
        for index, (size, rate) in enumerate(zip(sizes, rates, strict=True))
    ]


def plan_attached_volumes(options: FleetOptions) -> list[Volume]:
    """The volumes have about the same size, fill the pools, and go to the hosts in turn."""
    pools = plan_pools(options)
    volumes_per_byte = options.attached_volume_count / sum(pool.capacity_bytes for pool in pools)
    volumes: list[Volume] = []
    end_bytes = 0
    for pool in pools:
        end_bytes += pool.capacity_bytes
        count = round(end_bytes * volumes_per_byte) - len(volumes)
        for index in range(count):
            size_bytes = pool.capacity_bytes // count // MIB * MIB
            volumes.append(Volume(pool, f"disk-{index}", len(volumes) % options.host_count, size_bytes, 0, 0))
    return volumes


def plan_volumes(options: FleetOptions) -> list[Volume]:
    """The volumes of a pool fill it. Those of hot and wide pools go to the hosts in turn."""
    if options.attached_volume_count:
        return plan_attached_volumes(options)
    volumes = []
    shared_volume_count = 0
    for pool in plan_pools(options):
        if pool.kind == "light":
            working_set_mib = math.ceil(pool.capacity_bytes / BYTES_PER_WORKING_SET_MIB)
            volumes.append(
                Volume(pool, "disk", pool.host_index, pool.capacity_bytes, working_set_mib, LIGHT_REQUEST_RATE)
            )
            continue
        is_hot = pool.kind == "hot"
        count = VOLUMES_PER_HOT_POOL if is_hot else options.wide_volumes_per_host * options.host_count
        size_bytes = pool.capacity_bytes // count // MIB * MIB
        rate = pool.iops / count if is_hot else min(LIGHT_REQUEST_RATE, pool.iops / count)
        for index in range(count):
            host_index = shared_volume_count % options.host_count
            shared_volume_count += 1
            volumes.append(
                Volume(pool, f"disk-{index}", host_index, size_bytes, HOT_WORKING_SET_MIB if is_hot else 2, rate)
            )
    return volumes
