"""`server remove` changes no quorum, and `cluster recover` continues from a minority."""

import time

import pytest

from harness.blocks import count_versions, fill_range, read_blocks, write_blocks
from harness.fleet import Fleet
from harness.pools import recover_cluster
from harness.waiting import wait_until


def remove_servers(fleet: Fleet, *names: str) -> None:
    wait_until(lambda: fleet.cli.run("server", "remove", *names), f"the removal of {names}")


@pytest.mark.parametrize("loses_shard_majority", [False, True])
def test_unrelated_dead_server_blocks_a_recovery_only_if_a_shard_may_have_moved(
    loopback_fleet: Fleet, loses_shard_majority: bool
) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=8, servers_per_rack=3)
    export_name = fleet.create_volume("small", "1MiB", iops=100)
    fill_range(fleet.connect_volume(export_name), 1)
    pool = fleet.wait_for_healthy_pool("small")
    lost_names = pool["members"][:2] if loses_shard_majority else []
    while len(set(lost_names) & set(pool["voters"])) < 4:
        lost_names.append(min(set(pool["voters"]) - set(lost_names), key=lambda name: name in pool["members"]))
    # It joins after the directory has its voters, whose quorum a recovery needs.
    unrelated_name = fleet.add_server("unrelated", "r7").name
    fleet.kill_processes(unrelated_name, *lost_names)
    fleet.set_join_addresses(*[name for name in fleet.list_server_names() if fleet.nodes[name].is_running][:3])
    remove_servers(fleet, *lost_names)
    wait_until(lambda: "fedpool cluster recover" in fleet.cli.run("pool", "show", "small"), "the remedy in the status")
    if loses_shard_majority:
        result = fleet.cli.run_unchecked("cluster", "recover")
        assert (result.returncode, f"restart or remove {unrelated_name}" in result.stderr) == (1, True), result.stderr
        fleet.start_processes(unrelated_name)

    plan = recover_cluster(fleet.cli)
    assert {server["name"] for server in plan["lost_servers"]} == set(lost_names)
    assert [server["name"] for server in plan["silent_servers"]] == ([] if loses_shard_majority else [unrelated_name])
    assert "Nothing to recover" in fleet.cli.run("cluster", "recover")
    fleet.wait_for_healthy_pool("small", *lost_names)
    fleet.restart_processes("gateway")
    handle = fleet.connect_volume(export_name)
    assert set(count_versions(handle)) == {1}
    fill_range(handle, 2)


def test_removed_majority_returns_with_its_writes(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=6)
    export_name = fleet.create_volume("db", "1MiB", copies=2)
    fill_range(fleet.connect_volume(export_name), 1)
    members = fleet.wait_for_healthy_pool("db")["members"]
    fleet.kill_processes(*members)
    remove_servers(fleet, *members)
    plan_id = wait_until(lambda: fleet.cli.run_json("cluster", "recover")["plan_id"], "a plan")

    fleet.spawn_processes(*members)
    wait_until(lambda: not any(fleet.nodes[name].is_running for name in members), "the removed servers to exit")
    result = fleet.cli.run_unchecked("cluster", "recover", "--confirm", plan_id)
    assert (result.returncode, "does not match" in result.stderr) == (1, True), result.stderr
    fleet.wait_for_healthy_pool("db", *members)
    assert set(count_versions(fleet.connect_volume(export_name))) == {1}


@pytest.mark.parametrize("unseen_change", ["removed_holder", "raised_copies"])
def test_recovery_keeps_the_writes_of_a_stopped_holder(loopback_fleet: Fleet, unseen_change: str) -> None:
    """The pool repairs onto r3s0 while the later survivor is down. Two racks are then destroyed, and r3s0 stops."""
    fleet, cli = loopback_fleet, loopback_fleet.cli
    # No command shows that a change has reached the gossip and the disks of all servers.
    propagation_s = 12
    fleet.start_cluster(3)
    fleet.add_server("r3s0", "r3")
    cli.run("server", "drain", "r3s0")
    [holder_id] = [server["id"] for server in cli.run_json("server", "list") if server["name"] == "r3s0"]
    time.sleep(propagation_s)
    export_name = fleet.create_volume("db", "1MiB", iops=100, copies=2 if unseen_change == "raised_copies" else 3)
    assert write_blocks(fleet.connect_volume(export_name), 1, [0]) == {0: 1}
    time.sleep(propagation_s)
    survivor = cli.get_pool("db")["members"][0]
    destroyed = sorted({"r0s0", "r1s0", "r2s0"} - {survivor})
    fleet.kill_processes(survivor)
    fleet.wait_for_servers(survivor, state="down")
    cli.run("server", "drain", "r3s0", "--cancel")
    wait_until(lambda: cli.run("pool", "set", "db", "--copies=3"), "the target of three copies")
    wait_until(lambda: set(cli.get_pool("db")["members"]) == {*destroyed, "r3s0"}, "the repair")
    fleet.wait_for_healthy_pool("db", survivor)
    assert write_blocks(fleet.connect_volume(export_name), 2, [0]) == {0: 2}

    fleet.kill_processes("gateway", *destroyed, "r3s0")
    fleet.start_processes(survivor)
    time.sleep(propagation_s)
    if unseen_change == "removed_holder":
        remove_servers(fleet, *destroyed, "r3s0")
        plan = cli.run_json("cluster", "recover")
        assert holder_id in [server["id"] for server in plan["lost_servers"]]
        assert plan["pools"][0]["shards"][0]["may_lack_writes"]
        assert "ACKNOWLEDGED WRITES MAY BE LOST" in cli.run("cluster", "recover")
    else:
        remove_servers(fleet, *destroyed)
        result = cli.run_unchecked("cluster", "recover")
        assert (result.returncode, "restart or remove r3s0" in result.stderr) == (1, True), result.stderr

    fleet.start_processes("r3s0")
    fleet.wait_for_servers("r3s0", state="draining" if unseen_change == "removed_holder" else "up")
    recover_cluster(cli)
    fleet.start_processes("gateway")
    assert read_blocks(fleet.connect_volume(export_name), [0]) == {0: 2}
