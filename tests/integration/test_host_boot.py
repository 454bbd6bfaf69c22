"""Hosts whose addresses, names, devices and peers are late, wrong or gone."""

import signal
from pathlib import Path

import nbd
import pytest

from harness.fleet import Fleet, Node
from harness.hosts import SimulatedHost
from harness.waiting import wait_until

STORAGE_PEER = "192.0.2.200:7100"


def wait_for_log(fleet: Fleet, name: str, text: str) -> None:
    wait_until(lambda: text in fleet.read_log(name), f"{text!r} in the log of {name}", 60)


def run_ip(node: Node, *commands: str) -> None:
    for command in commands:
        node.host.run_command("ip", *command.split())


def set_hosts_file(node: Node, text: str) -> None:
    assert isinstance(node.host, SimulatedHost)
    for name, contents in {"hosts": text, "host.conf": "multi on\n", "nsswitch.conf": "hosts: files\n"}.items():
        (node.host.system_directory / name).write_text(contents)
        node.host.mounts[Path("/etc", name)] = node.host.system_directory / name


def define_wildcard_server(fleet: Fleet, join: str = STORAGE_PEER, listen: str = "0.0.0.0:7100") -> Node:
    """The host has a default route on eth0, and the interface "storage" without an address."""
    node = fleet.define_server("server", "a", listen=listen, join=join)
    run_ip(node, "link add storage type veth peer name switch", "link set storage up", "link set switch up")
    return node


def test_server_moves_to_a_late_storage_address_and_follows_its_replacement(fleet: Fleet) -> None:
    node = define_wildcard_server(fleet)
    fleet.start_processes("server")
    assert f"at {node.host.address}:7100" in fleet.read_log("server")
    run_ip(node, "address add 192.0.2.1/24 dev storage")
    wait_for_log(fleet, "server", "at 192.0.2.1:7100")
    run_ip(node, "address flush dev storage", "address add 192.0.2.2/24 dev storage")
    wait_for_log(fleet, "server", "at 192.0.2.2:7100")
    servers = fleet.get_cli("server").run_json("server", "list", "--join=127.0.0.1:7100")
    assert [server["address"] for server in servers] == ["192.0.2.2:7100"]
    fleet.stop_processes("server")
    assert node.process and node.process.returncode == 0


def test_restarted_server_prefers_its_last_address_to_the_default_route(fleet: Fleet) -> None:
    node = define_wildcard_server(fleet)
    run_ip(node, "address add 192.0.2.1/24 dev storage")
    fleet.start_processes("server")
    fleet.stop_processes("server")
    run_ip(node, "address flush dev storage")
    fleet.spawn_processes("server")
    wait_for_log(fleet, "server", "this host has the address 192.0.2.1 again")
    # Without the subnet, only the default route leads to the join address.
    run_ip(node, "address add 192.0.2.1/32 dev storage")
    wait_for_log(fleet, "server", "at 192.0.2.1:7100")


def test_dual_stack_host_waits_for_its_ipv4_address(fleet: Fleet) -> None:
    node = define_wildcard_server(fleet, join="peer:7100")
    set_hosts_file(node, "192.0.2.200 peer\n2001:db8::200 peer\n")
    run_ip(node, "route delete default", "address add 2001:db8::1/64 dev storage nodad")
    fleet.spawn_processes("server")
    wait_for_log(fleet, "server", "waiting until")
    run_ip(node, "address add 192.0.2.1/24 dev storage")
    wait_for_log(fleet, "server", "at 192.0.2.1:7100")


def test_temporary_ipv6_address_is_not_advertised(fleet: Fleet) -> None:
    node = define_wildcard_server(fleet, join="[2001:db8::200]:7100", listen="[::]:7100")
    settings = "/proc/sys/net/ipv6/conf/storage"
    node.host.run_command("sh", "-c", f"echo 2 > {settings}/use_tempaddr && echo 0 > {settings}/accept_dad")
    run_ip(node, "address add 2001:db8::1/64 dev storage mngtmpaddr nodad")
    wait_until(lambda: "src 2001:db8::1 " not in node.host.run_command("ip", "route", "get", "2001:db8::200"), "source")
    fleet.start_processes("server")
    assert "at [2001:db8::1]:7100" in fleet.read_log("server")


def test_join_name_with_silent_addresses(fleet: Fleet) -> None:
    fleet.define_racks(1)
    fleet.start_processes("r0s0")
    silent_addresses = [fleet.network.allocate_address() for _ in range(5)]
    first = fleet.nodes["r0s0"]
    join = f"storage:{first.port}"
    node = fleet.define_server("new", "r1", join=join)
    set_hosts_file(node, "".join(f"{address} storage\n" for address in [*silent_addresses, first.host.address]))
    with fleet.network.drop_packets((node.host.address, address) for address in silent_addresses):
        assert "r0s0" in fleet.get_cli("new").run("server", "list", f"--join={join}")
        fleet.start_processes("new")
        fleet.wait_for_servers("r0s0", "new")


def test_isolated_server_names_the_cause(fleet: Fleet) -> None:
    node = fleet.define_server("server", "a", listen="storage-1:7100", join=STORAGE_PEER)
    set_hosts_file(node, "127.0.1.1 storage-1\n")
    fleet.start_processes("server")
    assert "storage-1:7100 is the loopback address 127.0.1.1" in fleet.read_log("server")
    wait_for_log(fleet, "server", f"no other server answers (join={STORAGE_PEER})")


def test_restarted_gateway_attaches_without_its_join_server(loopback_fleet: Fleet, tmp_path: Path) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=4)
    export_name = fleet.create_volume("db", "4MiB")
    fleet.connect_volume(export_name).pwrite(b"a" * 4096, 0)
    node = fleet.define_gateway("cached", join=fleet.nodes["r0s0"].address)
    node.environment["XDG_CACHE_HOME"] = str(tmp_path)
    fleet.start_processes("cached")
    wait_until(
        lambda: any(path.read_text().count("\n") >= 3 for path in tmp_path.glob("fedpool/peers-????????")), "cache"
    )
    fleet.kill_processes("r0s0")
    fleet.restart_processes("cached")
    assert fleet.connect_volume(export_name, "cached").pread(4096, 0) == b"a" * 4096

    # Other join addresses may belong to another cluster.
    node.flags["join"] = f"127.0.0.1:{fleet.allocate_port()}"
    fleet.restart_processes("cached")
    wait_for_log(fleet, "cached", f"cannot use the cluster: no server answered at {node.flags['join']}")


def test_revoked_gateway_names_the_cause(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    export_name = fleet.create_volume("db", "4MiB")
    fleet.cli.run("gateway", "revoke", "compute-1")
    fleet.add_gateway("revoked", name="compute-1")
    wait_for_log(fleet, "revoked", "'compute-1' is revoked")
    assert "no server answered" not in fleet.read_log("revoked")
    with pytest.raises(nbd.Error, match="policy"):
        fleet.connect_volume(export_name, "revoked")


def test_sighup_ends_no_process(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=1)
    fleet.send_signal(signal.SIGHUP, *fleet.nodes)
    fleet.stop_processes(*fleet.nodes)
    assert [node.process.returncode for node in fleet.nodes.values() if node.process] == [0, 0]


def test_openssl_max_protocol_does_not_affect_links(fleet: Fleet, tmp_path: Path) -> None:
    fleet.define_racks(1)
    fleet.start_processes("r0s0")
    path = tmp_path / "openssl.cnf"
    path.write_text("openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\nMaxProtocol = TLSv1.2\n")
    fleet.cli.environment["OPENSSL_CONF"] = str(path)
    assert "r0s0" in fleet.cli.run("server", "list")


def test_measured_profiles_follow_swapped_devices(loopback_fleet: Fleet, tmp_path: Path) -> None:
    fleet = loopback_fleet
    host = fleet.add_host()
    for name in ("a", "b"):
        with (tmp_path / name).open("wb") as file:
            file.truncate(64 << 20)
        fleet.define_server(name, name, host, device=tmp_path / name, capacity=None, iops=None)
    fleet.start_processes("a", "b")
    fleet.stop_processes("a", "b")
    paths = [fleet.get_data_directory(name) / "measured-profile" for name in ("a", "b")]
    profiles = [path.read_text() for path in paths]
    fleet.nodes["a"].flags["device"], fleet.nodes["b"].flags["device"] = tmp_path / "b", tmp_path / "a"
    fleet.start_processes("a", "b")
    assert "measuring" not in fleet.read_log("a") + fleet.read_log("b")
    assert [path.read_text() for path in paths] == profiles[::-1]
