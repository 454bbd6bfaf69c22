"""A client that returns after its volume was deleted."""

import subprocess

import nbd
import pytest

from harness.blocks import make_block
from harness.fleet import Fleet


def recreate_volume(fleet: Fleet) -> str:
    fleet.cli.run("volume", "delete", "db/disk", "--force")
    fleet.cli.run("volume", "create", "db/disk", "--size=1MiB")
    return str(fleet.cli.run_json("volume", "show", "db/disk")["export"])


def write_short_name(fleet: Fleet, gateway_name: str = "gateway") -> nbd.NBD:
    client = fleet.connect_volume("db/disk", gateway_name)
    client.pwrite(make_block(1, 0), 0)
    return client


@pytest.mark.parametrize("is_killed", [False, True])
def test_reconnecting_client_does_not_reach_a_recreated_volume(fleet: Fleet, is_killed: bool) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "1MiB")
    client = write_short_name(fleet)
    (fleet.kill_processes if is_killed else fleet.stop_processes)("gateway")
    fleet.start_processes("gateway")
    export_name = recreate_volume(fleet)
    with pytest.raises(nbd.Error, match=r"earlier volume|policy"):
        write_short_name(fleet)
    subprocess.run(["qemu-io", "--format=raw", "--cmd=read -P 0 0 4096", client.get_uri()], check=True)
    fleet.connect_volume(export_name).shutdown()
    write_short_name(fleet).shutdown()


def test_client_that_has_closed_its_connection_reaches_a_recreated_volume(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "1MiB")
    write_short_name(fleet).shutdown()
    fleet.restart_processes("gateway")
    recreate_volume(fleet)
    write_short_name(fleet)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the first gateway knows the client's volume")
def test_client_of_another_gateway_does_not_reach_a_recreated_volume(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "1MiB")
    fleet.add_gateway("second", name="second")
    write_short_name(fleet)
    fleet.kill_processes("gateway")
    recreate_volume(fleet)
    with pytest.raises(nbd.Error):
        write_short_name(fleet, "second")
