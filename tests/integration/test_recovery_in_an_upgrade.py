"""A recovery in a fleet whose servers run different releases."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet
from harness.pools import recover_cluster
from harness.waiting import wait_until


@pytest.mark.parametrize("is_gateway_upgraded", [True, False])
def test_unknown_servers_of_the_previous_release_serve_no_abandoned_data(
    loopback_fleet: Fleet, get_release_binary: Callable[[str], Path], is_gateway_upgraded: bool
) -> None:
    fleet, previous_binary = loopback_fleet, get_release_binary("0.5.0")
    fleet.define_racks(3)
    survivor, *lost_names = fleet.list_server_names()
    for name in lost_names:
        fleet.nodes[name].binary = previous_binary
    fleet.start_cluster()
    export_name = fleet.create_volume("db", "1MiB", iops=100)
    fill_range(fleet.connect_volume(export_name), 1)
    time.sleep(12)  # The servers store their peers with a delay.

    fleet.stop_processes(survivor)
    fleet.set_join_addresses(*lost_names)
    later_names = [f"later{index}" for index in range(4)]
    for name in later_names:
        fleet.define_server(name, f"rack-of-{name}").binary = previous_binary
    fleet.start_processes(*later_names)
    fleet.wait_for_servers(*later_names)
    fleet.cli.run("server", "drain", *lost_names, "--wait", timeout_s=120)
    fleet.kill_processes("gateway", *lost_names, *later_names)

    fleet.set_join_addresses(survivor)
    fleet.start_processes(survivor)
    wait_until(lambda: fleet.cli.run("server", "remove", *lost_names), "the removal")
    recover_cluster(fleet.cli)
    for index in (1, 2):
        fleet.add_server(f"new{index}", f"r{index}")
    fleet.wait_for_healthy_pool("db")
    fleet.start_processes("gateway")
    fill_range(fleet.connect_volume(export_name), 2)

    fleet.start_processes(*later_names)
    fleet.set_join_addresses(*later_names)
    time.sleep(10)  # The abandoned groups elect their leaders.
    gateway = fleet.define_gateway("later-gateway")
    if not is_gateway_upgraded:
        gateway.binary = previous_binary
    fleet.start_processes("later-gateway")
    versions = count_versions(fleet.connect_volume(export_name, "later-gateway"))
    if not is_gateway_upgraded and 1 in versions:
        pytest.xfail("a known issue in README.md")
    assert versions == {2: 256}


def test_rebuilt_groups_have_no_voter_of_the_previous_release(
    loopback_fleet: Fleet, get_release_binary: Callable[[str], Path]
) -> None:
    fleet, previous_binary = loopback_fleet, get_release_binary("0.5.0")
    fleet.define_racks(3)
    survivor, *lost_names = fleet.list_server_names()
    for name in fleet.list_server_names():
        fleet.nodes[name].binary = previous_binary
    fleet.start_cluster()
    export_name = fleet.create_volume("db", "1MiB", iops=100)
    fill_range(fleet.connect_volume(export_name), 1)
    fleet.kill_processes(*lost_names)
    fleet.set_join_addresses(survivor)
    for index in range(3):
        fleet.define_server(f"old{index}", f"rack-of-old{index}").binary = previous_binary
        fleet.start_processes(f"old{index}")
    wait_until(lambda: fleet.cli.run("server", "remove", *lost_names), "the removal")
    plan_id = fleet.cli.run_json("cluster", "recover")["plan_id"]
    assert f"upgrade {survivor} first" in fleet.cli.run_unchecked("cluster", "recover", "--confirm", plan_id).stderr

    fleet.stop_processes(survivor)
    fleet.nodes[survivor].binary = fleet.cli.binary
    fleet.start_processes(survivor)
    recover_cluster(fleet.cli)
    fleet.add_server("new", "rack-of-new")
    wait_until(lambda: sorted(fleet.cli.get_pool("db")["voters"]) == sorted([survivor, "new"]), "the voters")
    fleet.wait_for_healthy_pool("db")
    assert count_versions(fleet.connect_volume(export_name)) == {1: 256}
