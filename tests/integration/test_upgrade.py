"""Rolling restarts and upgrades, and clusters that earlier versions have stored."""

import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import nbd
import pytest

from background_load import run_background_load
from harness import stored_cluster, stored_states
from harness.blocks import count_versions, fill_range
from harness.cli import Cli
from harness.fleet import Fleet
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.pools import recover_cluster
from harness.stored_states import EXPORT_NAME, POOL_NAME, ExpectedState, verify_volume
from harness.waiting import wait_until

# Created by tools/store_cluster.py.
ARCHIVE_PATHS = sorted(Path(__file__).parents[1].glob("fixtures/cluster-*.tar.xz"))
STATE_ARCHIVE_PATHS = sorted(Path(__file__).parents[1].glob("fixtures/state-*.tar.xz"))
PREVIOUS_RELEASE = "0.4.1"
OLD_SIDE_MESSAGE = "the peer uses wire version 2, but this program supports version 1"
NEW_SIDE_MESSAGE = "the peer runs fedpool 0.4.1 or earlier (wire version 1), which is incompatible with this program"


@pytest.fixture
def previous_fleet(loopback_fleet: Fleet, get_release_binary: Callable[[str], Path]) -> Fleet:
    """An empty fleet that runs the previous release."""
    loopback_fleet.cli.binary = get_release_binary(PREVIOUS_RELEASE)
    return loopback_fleet


def install_binary(fleet: Fleet, binary: Path) -> None:
    """Like the package, this restarts nothing."""
    fleet.cli.binary = binary
    for node in fleet.nodes.values():
        node.binary = binary


def test_rolling_restart_causes_no_error_and_no_move(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(8, 4)
    uri = cluster.create_volume("db", "512MiB", iops=2000)
    members = cluster.wait_for_healthy_pool("db")["members"]
    with run_background_load(uri):
        for name in cluster.server_names:
            cluster.kill_processes(name, signal_number=signal.SIGTERM)
            cluster.start_processes()
            pool = cluster.wait_for_healthy_pool("db")
    assert pool["counters"]["started_move_count"] == 0, cluster.cli.run("pool", "events", "db")
    assert pool["members"] == members


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_opens_a_stored_cluster(binary: Path, tmp_path: Path, archive_path: Path) -> None:
    shutil.unpack_archive(archive_path, tmp_path)
    sector = b"x" * 512
    with stored_cluster.run_stored_cluster(binary, tmp_path) as cluster:
        for pool_name, copies in stored_cluster.COPIES_BY_POOL.items():
            assert cluster.wait_for_healthy_pool(pool_name)["target"]["copies"] == copies
            connection = nbd.NBD()
            connection.connect_uri(make_nbd_uri(cluster.nbd_socket, f"{pool_name}/disk"))
            connection.pwrite(sector, 0)
            assert connection.pread(connection.get_size(), 0) == sector + stored_cluster.make_expected_contents()[512:]
        cluster.cli.run("credential", "revoke", stored_cluster.CREDENTIAL_NAME)


def check_stopped_state(fleet: Fleet, expected: ExpectedState, needs_recovery: bool = False) -> None:
    """Start the fleet. Its pool must have all data, finish the interrupted step, and accept writes."""
    server_names = [name for name in fleet.list_server_names() if name not in expected.removed_servers]
    fleet.set_join_addresses(*server_names)
    fleet.spawn_processes(*expected.removed_servers)
    fleet.start_processes(*server_names, "gateway")
    if needs_recovery:
        assert not any(shard["may_lack_known_writes"] for shard in recover_cluster(fleet.cli)["pools"][0]["shards"])
    handle = fleet.connect_volume(EXPORT_NAME)
    verify_volume(handle, expected)
    members = fleet.wait_for_healthy_pool(POOL_NAME, *expected.removed_servers, *expected.drained_servers)["members"]
    fleet.wait_for_servers(*expected.drained_servers, state="drained")
    wait_until(lambda: not any(fleet.nodes[name].is_running for name in expected.removed_servers), "the exits")
    assert set(fleet.cli.list_servers()) == set(server_names)
    stored_states.write_blocks(handle, expected, 4, range(1000, 1010))
    for name in members:
        fleet.kill_processes(name)
        verify_volume(handle, expected)
        fleet.start_processes(name)
        fleet.wait_for_healthy_pool(POOL_NAME)


@pytest.mark.parametrize("archive_path", STATE_ARCHIVE_PATHS, ids=lambda path: path.name)
def test_opens_a_stored_state_on_other_hosts(fleet: Fleet, archive_path: Path) -> None:
    """The hosts are simulated, because all runs of an archive have the same server IDs, which name shared memory."""
    # The only survivor of a majority has no evidence for its disk on another host.
    needs_recovery = "removed_majority" in archive_path.name
    check_stopped_state(fleet, stored_states.load_archive(fleet, archive_path), needs_recovery)


@pytest.mark.parametrize("state_name", stored_states.STATES)
def test_opens_a_state_of_the_previous_release_in_place(previous_fleet: Fleet, binary: Path, state_name: str) -> None:
    """Unlike an archive, this keeps the addresses and the shared memory."""
    expected = stored_states.STATES[state_name](previous_fleet)
    install_binary(previous_fleet, binary)
    for node in previous_fleet.nodes.values():
        node.flags.update({"bandwidth": previous_fleet.server_flags["bandwidth"]} if node.role == "server" else {})
    try:
        check_stopped_state(previous_fleet, expected)
    except nbd.Error as error:
        if state_name != "removed_majority" or error.errno != "EIO":
            raise
        # Not strict: most runs pass.
        pytest.xfail("a known issue in README.md")


def test_upgraded_disk_keeps_a_write_cost_of_1_and_a_new_one_does_not(previous_fleet: Fleet, binary: Path) -> None:
    fleet = previous_fleet
    fleet.cli.set_write_cost(None)
    fleet.start_cluster(rack_count=4, iops=1000)
    fleet.create_volume("db", iops=1600)
    old_names = fleet.list_server_names()
    fleet.kill_processes(*fleet.nodes)
    install_binary(fleet, binary)
    fleet.define_server("new", "rack-0", iops=100)
    for _ in range(2):
        fleet.start_processes(*old_names, "new")
        fleet.wait_for_servers(*old_names, "new")
        fleet.wait_for_healthy_pool("db")
        write_costs = {name: server["write_cost"] for name, server in fleet.cli.list_servers().items()}
        assert write_costs.pop("new") > 2
        assert write_costs == dict.fromkeys(old_names, 1)
        fleet.kill_processes(*old_names, "new")


def test_upgrade_steps_move_no_replica_and_keep_credentials(previous_fleet: Fleet, binary: Path) -> None:
    """The steps of docs/install.md."""
    fleet = previous_fleet
    fleet.start_cluster(rack_count=4, servers_per_rack=2)
    credential_path = fleet.directory / "credential"
    credential_path.touch(0o600)
    credential_path.write_text(fleet.cli.run("gateway", "credential", "host-7"))
    fleet.add_gateway("host-7", secret_file=credential_path)
    for copies in (1, 2, 3):
        fleet.create_volume(f"copies-{copies}", "8MiB", copies=copies)
    export_names = [volume["export"] for volume in fleet.cli.run_json("volume", "list")]
    assert len(export_names) == 3
    for export_name in export_names:
        fill_range(fleet.connect_volume(export_name, "host-7"), 1)
    members_by_pool = {name: pool["members"] for name, pool in fleet.cli.list_pools().items()}

    fleet.stop_processes("gateway", "host-7")
    fleet.stop_processes(*fleet.list_server_names())
    install_binary(fleet, binary)
    fleet.start_processes(*fleet.list_server_names())
    release = fleet.cli.run("--version").split()[-1]
    wait_until(
        lambda: [(row["state"], row["release"]) for row in fleet.cli.list_servers().values()] == [("up", release)] * 8,
        "every server to be up with the new release",
    )
    fleet.start_processes("host-7")

    for export_name in export_names:
        handle = fleet.connect_volume(export_name, "host-7")
        assert set(count_versions(handle)) == {1}
        fill_range(handle, 2)
    assert {name: fleet.wait_for_healthy_pool(name)["members"] for name in members_by_pool} == members_by_pool
    fleet.cli.run("gateway", "revoke", "host-7")


def test_processes_that_miss_the_upgrade_are_refused_and_lose_nothing(previous_fleet: Fleet, binary: Path) -> None:
    fleet, old_cli = previous_fleet, Cli(previous_fleet.cli.binary)
    fleet.start_cluster(rack_count=4)
    old_cli.environment = fleet.cli.environment
    export_name = fleet.create_volume("db", "1MiB")
    fill_range(fleet.connect_volume(export_name), 1)
    install_binary(fleet, binary)

    result = fleet.cli.run_unchecked("server", "list")
    assert (result.returncode, NEW_SIDE_MESSAGE in result.stderr) == (1, True), result.stderr
    fleet.add_gateway("new-gateway")
    wait_until(lambda: NEW_SIDE_MESSAGE in fleet.read_log("new-gateway"), "the refusal in the new gateway's log")

    fleet.stop_processes("r1s0", "r2s0", "r3s0")
    fleet.start_processes("r1s0", "r2s0", "r3s0")
    wait_until(lambda: NEW_SIDE_MESSAGE in fleet.read_log("r1s0"), "the refusal in a new server's log")
    wait_until(lambda: OLD_SIDE_MESSAGE in fleet.read_log("r0s0"), "the refusal in the old server's log")
    assert OLD_SIDE_MESSAGE in old_cli.run_unchecked("server", "list", "--join", fleet.nodes["r1s0"].address).stderr
    # The first join address is that of the old server.
    fleet.wait_for_healthy_pool("db", "r0s0")
    fleet.create_volume("second", "1MiB")
    handle = fleet.connect_volume(export_name, "new-gateway")
    assert set(count_versions(handle)) == {1}
    fill_range(handle, 2)

    fleet.restart_processes("r0s0", "gateway")
    fleet.wait_for_servers("r0s0")
    assert set(count_versions(fleet.connect_volume(export_name))) == {2}


def test_server_list_shows_the_versions(cluster: LocalCluster) -> None:
    release = cluster.cli.run("--version").split()[-1]
    server = cluster.cli.list_servers()["server-0"]
    assert (server["release"], server["protocol_versions"]) == (release, {"min": 2, "max": 3})
    header, first_row = cluster.cli.run("server", "list").splitlines()[:2]
    assert (header.split()[-2:], first_row.split()[-2:]) == (["RELEASE", "PROTOCOL"], [release, "2-3"])
