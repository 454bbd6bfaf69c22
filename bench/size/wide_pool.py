"""One pool over many sparse servers: 40 TB on 120 servers at the full size, and proportionally less below it."""

from collections.abc import Iterator
from contextlib import contextmanager

from size.fleet import MeasuredFleet, run_fleet
from size.suite import GB, Options
from size.tenant import P99_MS, Tenant

SERVER_BYTES = 1500 * GB
SERVER_FLAGS = {"capacity": f"{SERVER_BYTES}B", "iops": 1000000, "bandwidth": "16GiB/s", "latency": "100us"}
RACK_COUNT = 6
POOL_NAME = "wide"
REQUEST_RATE = 1000


class WidePool:
    """`tenant` uses the first volume."""

    def __init__(self, fleet: MeasuredFleet, options: Options) -> None:
        scale = options.stored_bytes / SERVER_BYTES
        capacity_bytes = int(40_000 * GB * scale)
        self.fleet = fleet
        self.max_volume_count = max(50, int(1000 * scale))
        self.export_names: list[str] = []
        self._volume_bytes = int(0.99 * capacity_bytes / self.max_volume_count)
        target = (f"--capacity={capacity_bytes}B", f"--iops={int(200_000 * scale)}", f"--p99={P99_MS}ms")
        fleet.cli.run("pool", "create", POOL_NAME, *target)
        self.create_volumes(1)
        self.tenant = Tenant(options.binary, fleet.get_uri(self.export_names[0]), working_set_mib=16)

    def create_volumes(self, total_count: int) -> None:
        while len(self.export_names) < total_count:
            self.export_names.append(f"{POOL_NAME}/disk{len(self.export_names)}")
            self.fleet.cli.run("volume", "create", self.export_names[-1], f"--size={self._volume_bytes}B")

    def get_manager_name(self) -> str:
        return str(self.fleet.cli.run_json("pool", "show", POOL_NAME)["manager"])

    def list_rack_servers(self, rack_index: int) -> list[str]:
        return self.fleet.list_server_names()[rack_index % RACK_COUNT :: RACK_COUNT]


@contextmanager
def run_wide_pool(options: Options) -> Iterator[WidePool]:
    server_count = max(2 * RACK_COUNT, 120 * options.stored_bytes // SERVER_BYTES)
    with run_fleet(options, server_count, RACK_COUNT, SERVER_FLAGS) as fleet:
        yield WidePool(fleet, options)
