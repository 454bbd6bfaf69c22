"""A client that returns after its volume was deleted."""

import nbd
import pytest

from harness.blocks import make_block
from harness.fleet import Fleet


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a short export name matches any later volume")
def test_reconnecting_client_does_not_reach_a_recreated_volume(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "1MiB")
    client = fleet.connect_volume("db/disk")
    client.pwrite(make_block(1, 0), 0)
    fleet.restart_processes("gateway")
    fleet.cli.run("volume", "delete", "db/disk", "--force")
    fleet.cli.run("volume", "create", "db/disk", "--size=1MiB")
    with pytest.raises(nbd.Error):
        fleet.connect_volume("db/disk").pwrite(make_block(2, 0), 0)
