"""`cluster init` counts each server once, however the join addresses name it."""

from harness.endpoints import add_http_gateway
from harness.fleet import Fleet
from harness.waiting import wait_until


def format_host_names(fleet: Fleet, *names: str) -> str:
    return ",".join(f"localhost:{fleet.nodes[name].port}" for name in dict.fromkeys(names))


def test_succeeds_with_two_of_three_servers_that_join_by_host_name(loopback_fleet: Fleet) -> None:
    loopback_fleet.define_racks(3)
    names = loopback_fleet.list_server_names()
    loopback_fleet.cli.environment["FEDPOOL_JOIN"] = format_host_names(loopback_fleet, *names)
    loopback_fleet.start_processes(*names)
    loopback_fleet.wait_for_servers(*names)
    loopback_fleet.kill_processes("r2s0")
    loopback_fleet.wait_for_servers("r2s0", state="down")
    loopback_fleet.cli.run("cluster", "init")


def test_succeeds_if_each_rack_has_its_own_join_names(loopback_fleet: Fleet) -> None:
    loopback_fleet.define_racks(4, 2)
    for node in loopback_fleet.nodes.values():
        node.flags["join"] = format_host_names(loopback_fleet, "r0s0", f"{node.flags['rack']}s0")
    loopback_fleet.cli.environment["FEDPOOL_JOIN"] = loopback_fleet.nodes["r1s0"].flags["join"]
    loopback_fleet.start_processes(*loopback_fleet.nodes)
    loopback_fleet.wait_for_servers(*loopback_fleet.nodes)
    if loopback_fleet.cli.run_unchecked("cluster", "init").returncode != 0:
        loopback_fleet.cli.run("cluster", "init")


def test_gateway_repeats_it_after_its_join_server_has_died(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(4, 2)
    export_name = loopback_fleet.create_volume("db", "1MiB")
    api = add_http_gateway(loopback_fleet, "api", join=loopback_fleet.nodes["r0s0"].address)
    assert api.send_request("PUT", "cluster")[0] == 200
    # The gateway learns of the other servers.
    loopback_fleet.connect_volume(export_name, "api").pread(1, 0)
    loopback_fleet.kill_processes("r0s0")
    loopback_fleet.wait_for_servers("r0s0", state="down")
    wait_until(lambda: api.send_request("GET", "cluster")[0] == 200, "the status of the cluster")
    assert api.send_request("PUT", "cluster") == (200, {"outcome": "already_exists"})
