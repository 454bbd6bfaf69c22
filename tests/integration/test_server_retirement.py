"""`server drain` and `server remove` take no data away from a server that the operator does not mean."""

import random
import time
from contextlib import suppress

import nbd
import pytest

from background_load import repeat_in_background
from harness.blocks import BLOCK_BYTES, MIB, count_versions, fill_range, read_blocks, write_blocks
from harness.fleet import Fleet
from harness.network import ROUTER_ADDRESS
from harness.waiting import assert_throughout, wait_until


def write_every_shard(fleet: Fleet, size_mib: int) -> tuple[nbd.NBD, dict[int, int]]:
    """Create a pool with one copy. Return a connection, and the version of each written offset."""
    handle = fleet.connect_volume(fleet.create_volume("db", f"{size_mib}MiB", copies=1))
    expected = dict.fromkeys(range(0, size_mib * MIB, 129 * BLOCK_BYTES), 1)
    assert write_blocks(handle, 1, expected) == expected
    return handle, expected


def rename_server(fleet: Fleet, node_name: str, name: str) -> None:
    fleet.stop_processes(node_name)
    fleet.nodes[node_name].flags["name"] = name
    fleet.start_processes(node_name)
    wait_until(
        lambda: [(row["name"], row["state"]) for row in fleet.cli.run_json("server", "list")].count((name, "up")) == 2,
        f"two servers with the name {name}",
    )
    fleet.wait_for_healthy_pool("db")


def assert_server_keeps_running(fleet: Fleet, name: str) -> None:
    assert_throughout(lambda: fleet.nodes[name].is_running, f"{name} runs", 12)


def test_rack_drain_is_refused_while_one_of_two_servers_with_one_name_is_down(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(3, 2, capacity="64MiB")
    write_every_shard(loopback_fleet, 300)
    rename_server(loopback_fleet, "r2s1", "r2s0")
    loopback_fleet.stop_processes("r2s1")
    for name in ("r3s0", "r3s1"):
        loopback_fleet.add_server(name, "r3")
    result = loopback_fleet.cli.run_unchecked("server", "drain", "--rack=r2", "--wait")
    assert result.returncode == 1
    assert "do not answer" in result.stderr


def test_removal_by_a_shared_name_is_refused_while_one_server_restarts(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=4, capacity="64MiB")
    handle, expected = write_every_shard(loopback_fleet, 192)
    rename_server(loopback_fleet, "r3s0", "r2s0")
    loopback_fleet.stop_processes("r3s0")
    assert loopback_fleet.cli.run_unchecked("server", "remove", "r2s0").returncode == 1
    loopback_fleet.start_processes("r3s0")
    loopback_fleet.wait_for_healthy_pool("db")
    assert read_blocks(handle, expected) == expected


@pytest.mark.slow
def test_retirement_of_a_clone_spares_the_original(loopback_fleet: Fleet) -> None:
    """The disk is copied while it is empty, as in a machine image."""
    fleet = loopback_fleet
    fleet.start_cluster(4, 2, capacity="32MiB")
    fleet.add_server("original", "r3", capacity="1GiB")
    fleet.kill_processes("original")
    fleet.define_server("clone", "r3", capacity="1GiB", data_dir=fleet.copy_disk("original"))
    fleet.start_processes("original")
    fleet.wait_for_servers("original")
    write_every_shard(fleet, 512)
    assert "original" in fleet.cli.get_pool("db")["members"]
    fleet.start_processes("clone")
    with suppress(TimeoutError):
        wait_until(lambda: fleet.cli.run_unchecked("server", "drain", "clone").returncode == 0, "the drain", 40, 1)
        wait_until(lambda: fleet.cli.run_unchecked("server", "remove", "clone").returncode == 0, "the removal", 40, 1)
    assert_server_keeps_running(fleet, "original")


def hide_holder_from_operator(fleet: Fleet) -> tuple[nbd.NBD, str]:
    """Return a connection to a pool with one copy, and a server with its data that fleet.cli cannot reach."""
    fleet.start_cluster(rack_count=6, capacity="256MiB", iops=4000)
    handle = fleet.connect_volume(fleet.create_volume("db", "32MiB", iops=500, copies=1))
    fill_range(handle, 1)
    name = fleet.cli.get_pool("db")["members"][0]
    fleet.drop_operator_packets(name)
    return handle, name


@pytest.mark.parametrize("attempt_count", [1, pytest.param(3, marks=pytest.mark.slow)])
def test_removal_takes_no_timeout_of_the_operator_for_silence(fleet: Fleet, attempt_count: int) -> None:
    handle, name = hide_holder_from_operator(fleet)

    def interrupt_operator_link() -> None:
        time.sleep(random.uniform(0.5, 2))
        with fleet.network.filter_packets(f"ip daddr {ROUTER_ADDRESS} drop"):
            time.sleep(0.7)

    with repeat_in_background(interrupt_operator_link):
        for _ in range(attempt_count):  # The refusal advises a repetition.
            assert fleet.cli.run_unchecked("server", "remove", name, timeout_s=180).returncode == 1
    assert_server_keeps_running(fleet, name)
    assert count_versions(handle) == {1: 8192}


def test_removal_does_not_trust_one_server_without_gossip(fleet: Fleet) -> None:
    handle, name = hide_holder_from_operator(fleet)
    isolated_name = max(set(fleet.list_server_names()) - set(fleet.cli.get_pool("db")["members"]))
    fleet.drop_datagrams(isolated_name)
    # No command shows the gossip of a single server, which needs up to 25 s to declare all others down.
    assert_throughout(lambda: handle.pread(1, 0), "the volume is readable", 25)
    assert fleet.cli.run_unchecked("server", "remove", name, timeout_s=180).returncode == 1
    assert_server_keeps_running(fleet, name)
    assert count_versions(handle) == {1: 8192}


def test_gateway_removes_a_dead_server_once_it_holds_nothing(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(8, 1, capacity="64MiB")
    loopback_fleet.create_volume("db", "16MiB")
    loopback_fleet.add_gateway("operator", remove_servers_after="5s")
    name = loopback_fleet.cli.run_json("pool", "show", "db")["members"][0]
    loopback_fleet.kill_processes(name)
    wait_until(
        lambda: f"removed server {name}" in loopback_fleet.get_log_path("operator").read_text(), "the removal", 90
    )
    assert name not in [row["name"] for row in loopback_fleet.cli.run_json("server", "list")]
    loopback_fleet.wait_for_healthy_pool("db")
    loopback_fleet.stop_processes("operator")


def test_former_disk_is_no_substitute_for_a_server_that_runs(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.destroy_disks("r2s0")
    fleet.start_processes("r2s0")
    fleet.wait_for_servers("r2s0")
    fleet.create_volume("db", "1MiB", iops=100)
    fleet.cli.run("server", "drain", "r2s0")
    result = fleet.cli.run_unchecked("server", "remove", "r2s0")
    assert (result.returncode, "is running and not drained" in result.stderr) == (1, True), result
    fleet.cli.run("server", "drain", "r2s0", "--cancel")
    assert "of server r2s0 removed; the server still runs" in fleet.cli.run("server", "remove", "r2s0")
