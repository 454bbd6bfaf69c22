"""Where replicas and standbys go when servers arrive, targets change and metadata space runs out."""

import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import read_blocks, write_blocks
from harness.endpoints import add_http_gateway
from harness.fleet import Fleet
from harness.waiting import assert_throughout, wait_until

MAX_OBJECT_COUNT = 1000


def wait_for_grants(fleet: Fleet, *names: str) -> None:
    def have_grants() -> bool:
        servers = fleet.cli.list_servers()
        return all(servers[name]["granted"]["capacity_bytes"] for name in names)

    wait_until(have_grants, f"replicas on {names}", timeout_s=90)


def test_new_server_with_a_measured_disk_attracts_replicas(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=3, capacity="256MiB")
    for index in range(6):
        loopback_fleet.create_volume(f"pool-{index}", "32MiB", iops=500)
    loopback_fleet.add_server("new", "r0", iops=None, bandwidth=None, latency=None)

    def has_moved_replica() -> bool:
        pools = map(loopback_fleet.cli.get_pool, loopback_fleet.cli.list_pools())
        return any("new" in pool["members"] and pool["counters"]["started_move_count"] for pool in pools)

    wait_until(has_moved_replica, "a move to the new server", timeout_s=90)


def test_servers_that_join_through_an_empty_one_attract_replicas(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(4, 2, capacity="256MiB", iops=5000)
    for index in range(3):
        loopback_fleet.create_volume(f"pool-{index}", "170MiB", iops=500)
    empty_server = loopback_fleet.add_server("r0s2", "r0")
    for name in ("r0s3", "r0s4"):
        loopback_fleet.add_server(name, "r0", join=empty_server.address)
    wait_for_grants(loopback_fleet, "r0s3", "r0s4")


def test_capacity_grows_on_servers_without_iops_after_the_iops_were_raised(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=3, capacity="1GiB")
    cli, pool_names = loopback_fleet.cli, (f"filler-{index}" for index in itertools.count())

    def create_pools_until_refused(size_mib: int, iops: int) -> None:
        flags = (f"--capacity={size_mib}MiB", f"--iops={iops}", "--p99=500ms")
        while cli.run_unchecked("pool", "create", next(pool_names), *flags).returncode == 0:
            pass

    def get_granted_amount(resource: str) -> int:
        return sum(server["granted"][resource] for server in cli.list_servers().values())

    def raise_target(flag: str, resource: str, min_increase: int) -> None:
        expected_amount = get_granted_amount(resource) + min_increase
        cli.run("pool", "set", "db", flag)
        wait_until(lambda: get_granted_amount(resource) >= expected_amount, f"grants for {flag}")
        loopback_fleet.wait_for_healthy_pool("db")

    cli.run("pool", "create", "db", "--capacity=64MiB", "--iops=100", "--p99=500ms")
    cli.run("volume", "create", "db/disk", "--size=4MiB")
    for size_mib in (512, 128, 32, 8, 2, 1):
        create_pools_until_refused(size_mib, 20)
    raise_target("--iops=12000", "iops", 12000)
    granted_bytes = get_granted_amount("capacity_bytes")
    cli.run("pool", "delete", "filler-0")
    wait_until(lambda: get_granted_amount("capacity_bytes") <= granted_bytes - (3 * 512 << 20), "the released grants")
    for iops in (8000, 2000, 500, 100):
        create_pools_until_refused(8, iops)
    raise_target("--capacity=400MiB", "capacity_bytes", 3 * 300 << 20)


def fill_metadata_space(fleet: Fleet) -> None:
    """Volumes would exhaust the index space first."""
    api = add_http_gateway(fleet, "api")
    pool_names = [f"filler-{index}" for index in range(48)]
    for name in pool_names:
        fleet.cli.run("pool", "create", name, "--capacity=1MiB", "--iops=10", "--p99=500ms")

    def issue_credentials(pool_name: str) -> bool:
        """Return whether a credential was refused for lack of metadata space."""
        for _ in range(MAX_OBJECT_COUNT):
            status_code, document = api.send_request("PUT", f"pools/{pool_name}/credentials/host-{uuid.uuid4()}")
            if status_code >= 300:
                return "metadata" in str(document)
        return False

    with ThreadPoolExecutor(8) as executor:
        for _ in range(6):  # Log compaction frees space after each round.
            assert any(list(executor.map(issue_credentials, pool_names)))


def test_volume_creation_keeps_the_vote_of_a_standby_without_metadata_space(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.define_racks(3, capacity="4GiB")
    fleet.nodes["r2s0"].flags["capacity"] = "64MiB"
    fleet.start_cluster()
    fleet.cli.run("pool", "create", "db", "--capacity=1GiB", "--iops=4000", "--p99=10ms", "--copies=2")
    fleet.cli.run("volume", "create", "db/disk", "--size=8MiB")
    handle = fleet.connect_volume("db/disk")
    assert write_blocks(handle, 1, [0]) == {0: 1}
    fill_metadata_space(fleet)
    # The only other server of the standby's rack stalls. It detects that once the new pool uses its disk.
    fleet.add_server("r2s1", "r2", emulate_device=True)
    fleet.set_disk_slowdown("r2s1", 100_000)
    fleet.cli.run_unchecked("pool", "create", "probe", "--capacity=8MiB", "--iops=10", "--p99=500ms")
    fleet.wait_for_servers("r2s1", state="stalled")

    def has_standby() -> bool:
        return "r2s0" in fleet.cli.get_pool("db")["standbys"]

    for index in range(MAX_OBJECT_COUNT):
        if (
            fleet.cli.run_unchecked("volume", "create", f"db/new-{index}", "--size=64KiB").returncode
            or not has_standby()
        ):
            break
    assert_throughout(has_standby, "r2s0 stays the standby", 10)
    fleet.kill_processes("r0s0")
    fleet.wait_for_servers("r0s0", state="down")
    assert read_blocks(handle, [0]) == {0: 1}
