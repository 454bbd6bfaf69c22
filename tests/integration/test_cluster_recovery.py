"""`server remove` changes no quorum, and `cluster recover` continues from a minority."""

from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet
from harness.pools import recover_cluster
from harness.waiting import wait_until


def remove_servers(fleet: Fleet, *names: str) -> None:
    wait_until(lambda: fleet.cli.run("server", "remove", *names), f"the removal of {names}")


def test_unrelated_dead_server_does_not_block_a_recovery(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=8, servers_per_rack=3)
    export_name = fleet.create_volume("small", "1MiB", iops=100)
    fill_range(fleet.connect_volume(export_name), 1)
    pool = fleet.wait_for_healthy_pool("small")
    holders = {*pool["members"], *pool["standbys"]}
    lost_names = sorted(pool["voters"], key=lambda name: (name in holders, name not in pool["members"]))[:4]
    unrelated_name = max(set(fleet.list_server_names()) - holders - set(pool["voters"]))
    fleet.kill_processes(unrelated_name, *lost_names)
    fleet.set_join_addresses(*[name for name in fleet.list_server_names() if fleet.nodes[name].is_running][:3])
    remove_servers(fleet, *lost_names)
    wait_until(lambda: "fedpool cluster recover" in fleet.cli.run("pool", "show", "small"), "the remedy in the status")

    plan = recover_cluster(fleet.cli)
    assert {server["name"] for server in plan["lost_servers"]} == set(lost_names)
    assert [server["name"] for server in plan["silent_servers"]] == [unrelated_name]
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
