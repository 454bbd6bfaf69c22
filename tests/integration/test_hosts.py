"""The operations on all servers of a host."""

from background_load import run_background_load
from harness.fleet import Fleet
from harness.waiting import wait_until


def start_hosts(fleet: Fleet) -> None:
    """Each of four racks has the hosts rNa and rNb, with two disks each."""
    for disk_index in range(2):
        for host in (f"r{rack_index}{letter}" for letter in "ab" for rack_index in range(4)):
            fleet.define_server(f"{host}-{disk_index}", host[:2]).flags["host"] = host
    fleet.start_cluster()


def test_host_is_maintained_drained_and_removed_under_load(loopback_fleet: Fleet) -> None:
    fleet, cli = loopback_fleet, loopback_fleet.cli
    start_hosts(fleet)
    export_name = fleet.create_volume("db")
    host = cli.list_servers()[fleet.wait_for_healthy_pool("db")["members"][0]]["host"]
    names = {f"{host}-0", f"{host}-1"}
    with run_background_load(fleet.get_uri(export_name)):
        cli.run("server", "maintenance", "--host", host, "--duration=10min")
        wait_until(
            lambda: {name for name, row in cli.list_servers().items() if row["maintenance_ms"]} == names, "the window"
        )
        cli.run("server", "maintenance", "--host", host, "--cancel")
        assert "not drained" in cli.run_unchecked("server", "remove", "--host", host).stderr
        cli.run("server", "drain", "--host", host, "--wait", timeout_s=180)
        assert set(cli.run("server", "remove", "--host", host).splitlines()) == {
            f"Server {name} removed" for name in names
        }
        fleet.wait_for_healthy_pool("db", *names)
    wait_until(lambda: cli.list_servers().keys() == set(fleet.list_server_names()) - names, "the removal")


def test_host_name_in_two_racks_needs_the_rack(loopback_fleet: Fleet) -> None:
    fleet, cli = loopback_fleet, loopback_fleet.cli
    fleet.define_racks(4, 2)
    for name in ("r0s0", "r1s0"):
        fleet.nodes[name].flags["host"] = "localhost"
    fleet.start_cluster()
    assert cli.list_servers()["r0s1"]["host"] is None
    assert "host 'other' does not exist" in cli.run_unchecked("server", "drain", "--host=other").stderr
    assert "racks r0, r1 declare the host" in cli.run_unchecked("server", "drain", "--host=localhost").stderr
    assert cli.run("server", "drain", "--host=localhost", "--rack=r1").splitlines() == ["Server r1s0 is draining"]
