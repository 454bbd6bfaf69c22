"""Four servers that are 75% full of fully fragmented data, with a tenant and a bystander."""

import subprocess
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

import nbd

from harness.cli import JsonObject
from harness.fleet import Flags
from harness.waiting import wait_until
from size.fleet import NVME_FLAGS, START_TIMEOUT_S, MeasuredFleet, run_fleet
from size.suite import BLOCK_BYTES, KIB, MIB, Options
from size.tenant import P99_MS, Tenant

SERVER_COUNT = 4
FILL_FRACTION = 0.75
# Just below the manager's limit for the size of a shard.
SHARD_FRACTION = 0.0199
SHARD_COUNTS = {"main": 38, "trimmed": 4, "single": 1, "deleted": 8}
IOPS_PER_SHARD = 80
# store_inflater expands each object that has this many blocks.
MARKER_BLOCK_COUNT = 13
TENANT_REQUEST_RATE = 1000
BYSTANDER_REQUEST_RATE = 300


class FullCluster:
    """Each pool has the single volume "disk". The pool "bystander" is nearly empty, and has a gateway of its own."""

    def __init__(self, options: Options, fleet: MeasuredFleet) -> None:
        self.options = options
        self.fleet = fleet
        self.cli = fleet.cli
        capacity_bytes = self.cli.list_servers()["server-0"]["advertised"]["capacity_bytes"]
        self.shard_bytes = int(SHARD_FRACTION * capacity_bytes) // MIB * MIB
        working_set_mib = min(256, self.shard_bytes // MIB)
        self.tenant = Tenant(options.binary, fleet.get_uri("main/disk"), working_set_mib)
        self.bystander = Tenant(options.binary, fleet.get_uri("bystander/disk", "bystander-gateway"), 1)
        self.longest_step_cpu_ms = 0.0

    @contextmanager
    def run_loads(self) -> Iterator[None]:
        with self.tenant.run_load(TENANT_REQUEST_RATE), self.bystander.run_load(BYSTANDER_REQUEST_RATE):
            time.sleep(0.5)
            yield
        self.longest_step_cpu_ms = max(self.longest_step_cpu_ms, self.fleet.read_longest_step_cpu_ms())

    def list_managed_pools(self) -> list[JsonObject]:
        def list_pools() -> list[JsonObject]:
            pools = list(map(self.cli.get_pool, self.cli.list_pools()))
            return pools if all(pool["moves"] is not None for pool in pools) else []

        return wait_until(list_pools, "a manager of every pool")

    def count_started_moves(self) -> int:
        return sum(pool["counters"]["started_move_count"] for pool in self.list_managed_pools())

    def wait_for_redundancy(self) -> None:
        """Ignore a missed p99, which the loads measure themselves."""

        def is_redundant(pool: JsonObject) -> bool:
            return pool["move_count"] == 0 and all("p99" in reason for reason in pool["reasons"])

        wait_until(lambda: all(map(is_redundant, self.list_managed_pools())), "every pool to have all its copies")

    def wait_for_loaded_indexes(self) -> None:
        """A server reads its index in the background after a start."""
        if self.options.uses_real_data:
            return  # So little data has few index pages, or none.
        wait_until(
            lambda: all("finished preloading" in self.fleet.read_log(name) for name in self.fleet.list_server_names()),
            "the servers to load their indexes",
            timeout_s=300,
        )

    def wait_for_idle_servers(self) -> None:
        """Return once only the scrub runs. A write pauses the defragmenter for 30 s."""
        self.wait_for_loaded_indexes()
        with self.tenant.run_load(100, read_percent=0):
            time.sleep(1.5)

    def write_random_blocks(self, export_name: str, *fio_flags: str) -> None:
        """Write zeros to distinct blocks in random order; by default to all blocks."""
        subprocess.run(
            [
                *("fio", "--name=write", "--ioengine=nbd", "--rw=randwrite", "--bs=4k", "--iodepth=64"),
                *("--zero_buffers", "--scramble_buffers=0", "--random_generator=lfsr"),
                f"--uri={self.fleet.get_uri(export_name)}",
                *fio_flags,
            ],
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def create_volume(self, pool_name: str, size_bytes: int, iops: int) -> None:
        self.cli.run("pool", "create", pool_name, f"--capacity={size_bytes}", f"--iops={iops}", f"--p99={P99_MS}ms")
        self.cli.run("volume", "create", f"{pool_name}/disk", f"--size={size_bytes}")

    def write_markers(self, pool_name: str, shard_count: int) -> None:
        stripe_bytes = 1 << (min(MIB, max(64 * KIB, self.shard_bytes // 400)).bit_length() - 1)
        connection = nbd.NBD()
        connection.connect_uri(self.fleet.get_uri(f"{pool_name}/disk"))
        for shard_index in range(shard_count):
            for block_index in range(MARKER_BLOCK_COUNT):
                connection.pwrite(bytes(BLOCK_BYTES), shard_index * stripe_bytes + block_index * BLOCK_BYTES)
        connection.shutdown()

    def inflate_stores(self, extent_blocks: int) -> None:
        names = self.fleet.list_server_names()
        self.fleet.stop_processes("gateway")
        time.sleep(0.5)
        self.fleet.kill_processes(*names)
        program = self.options.binary.with_name("store_inflater")
        arguments = [str(self.shard_bytes // BLOCK_BYTES), str(extent_blocks)]
        inflaters = [
            subprocess.Popen([program, self.fleet.get_device_path(name), *arguments], stdout=subprocess.DEVNULL)
            for name in names
        ]
        if any(exit_codes := [inflater.wait() for inflater in inflaters]):
            raise RuntimeError(f"store_inflater failed: exit_codes={exit_codes}")
        self.fleet.start_processes(*names, timeout_s=START_TIMEOUT_S)
        self.fleet.start_processes("gateway")

    def check_stored_bytes(self, shard_count: int) -> None:
        expected_bytes = 3 * shard_count * self.shard_bytes
        wait_until(
            lambda: (
                sum(int(server["used_bytes"]) for server in self.cli.list_servers().values()) >= 0.9 * expected_bytes
            ),
            f"the servers to store expected_bytes={expected_bytes}",
        )


@contextmanager
def run_full_cluster(
    options: Options,
    shard_counts: Mapping[str, int] = SHARD_COUNTS,
    device_flags: Flags = NVME_FLAGS,
    extent_blocks: int = 1,
) -> Iterator[FullCluster]:
    server_flags = device_flags | {"capacity": int(options.stored_bytes / FILL_FRACTION)}
    with run_fleet(options, SERVER_COUNT, SERVER_COUNT, server_flags) as fleet:
        cluster = FullCluster(options, fleet)
        for name, shard_count in shard_counts.items():
            cluster.create_volume(name, shard_count * cluster.shard_bytes, shard_count * IOPS_PER_SHARD)
            if options.uses_real_data:
                cluster.write_random_blocks(f"{name}/disk", f"--bs={extent_blocks * BLOCK_BYTES}")
            else:
                cluster.write_markers(name, shard_count)
        cluster.create_volume("bystander", 64 * MIB, 2500)
        if not options.uses_real_data:
            cluster.inflate_stores(extent_blocks)
        cluster.check_stored_bytes(sum(shard_counts.values()))
        cluster.wait_for_redundancy()
        fleet.add_gateway("bystander-gateway")
        with cluster.run_loads():  # The first requests attach the volumes.
            time.sleep(1)
        yield cluster
