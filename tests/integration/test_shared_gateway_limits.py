"""One pool takes neither a gateway's HTTP connections nor its thread, and gains nothing by new volumes."""

import grp
import os
import stat
import time
from contextlib import ExitStack, closing

from harness.blocks import MIB
from harness.endpoints import HttpClient, add_http_gateway
from harness.fleet import Fleet
from harness.waiting import wait_for_listener, wait_until


def test_busy_token_leaves_http_connections_to_the_others(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.create_volume("busy", "1MiB", iops=100)
    operator = add_http_gateway(fleet, "api")
    tenant = HttpClient(operator.address, fleet.cli.run("secret", "token", "--pool", "busy").strip())
    fleet.pause_processes(*fleet.list_server_names())
    with ExitStack() as stack:
        for index in range(300):
            connection = stack.enter_context(closing(tenant.open_connection()))
            connection.request("PUT", f"/api/v1/pools/busy/volumes/v{index}", '{"size_bytes": 4096}', tenant.headers)
            if index in (112, 299):
                response = connection.getresponse()
                assert (response.status, b"too many requests" in response.read()) == (503, True)
        assert operator.send_request("GET", "unknown")[0] == 404


def test_socket_path_in_use_does_not_stop_the_thread(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    directory = fleet.directory / "pools"
    directory.mkdir()
    names = [f"taken-{index}" for index in range(10)]
    for name in names:
        (directory / f"{name}.sock").touch()
        fleet.cli.run("pool", "create", name, "--capacity=1MiB", "--iops=10", "--p99=5s")
    fleet.add_gateway("host", nbd_socket_dir=directory, threads=1)
    # A blocking listen() would take 2 s for each of them.
    wait_until(lambda: fleet.read_log("host").count("has no socket") == len(names), "the warnings", timeout_s=15)
    (directory / "taken-0.sock").unlink()
    wait_for_listener(directory / "taken-0.sock")


def test_groups_can_enter_a_new_socket_directory(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(1)
    directory = loopback_fleet.directory / "pools"
    group_name = grp.getgrgid(os.getegid()).gr_name
    node = loopback_fleet.define_gateway("host", nbd_socket_dir=directory, nbd_socket_group=group_name)
    node.command_prefix = ["sh", "-c", 'umask 077 && exec "$@"', "sh"]
    loopback_fleet.start_processes("host")
    wait_until(lambda: "POOL.sock" in loopback_fleet.read_log("host"), "the directory")
    assert stat.S_IMODE(directory.stat().st_mode) == 0o711


def test_new_volumes_stay_within_the_bandwidth_of_their_pool(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.cli.run("pool", "create", "db", "--capacity=8MiB", "--iops=1000", "--p99=5s", "--max-bandwidth=1MiB/s")
    for length in (64 * 1024, 64 * 1024, 2 * MIB):
        fleet.cli.run("volume", "create", "db/job", "--size=2MiB")
        start_time = time.monotonic()
        fleet.connect_volume("db/job").pwrite(b"x" * length, 0)
        assert time.monotonic() - start_time > 0.7 * length / MIB
        fleet.cli.run("volume", "delete", "db/job", "--force")
