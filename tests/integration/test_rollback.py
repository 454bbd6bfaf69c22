"""Rollbacks with real NBD clients."""

import nbd
import pytest

from harness.blocks import BLOCK_BYTES, MIB, count_versions, fill_range
from harness.fleet import Fleet
from harness.nbd_clients import run_client

VOLUME_BYTES = 32 * MIB
BLOCK_COUNT = VOLUME_BYTES // BLOCK_BYTES


@pytest.fixture
def fleet(fleet: Fleet) -> Fleet:
    """db/disk@first has version 1 in its first half. db/disk@second and the volume have version 2 throughout."""
    fleet.start_cluster(rack_count=4, capacity="512MiB")
    fleet.cli.run("pool", "create", "db", "--capacity=96MiB", "--iops=2000", "--p99=5s")
    fleet.cli.run("volume", "create", "db/disk", f"--size={VOLUME_BYTES}")
    disk = fleet.connect_volume("db/disk")
    fill_range(disk, 1, 0, VOLUME_BYTES // 2)
    fleet.cli.run("snapshot", "create", "db/disk@first")
    fill_range(disk, 2, 0, VOLUME_BYTES)
    fleet.cli.run("snapshot", "create", "db/disk@second")
    disk.shutdown()
    return fleet
