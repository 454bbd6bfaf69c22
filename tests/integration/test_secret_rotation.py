"""`secret rotate` fails no request, and leaves no process behind. test_access_control.py covers gateway credentials."""

import shutil
from contextlib import ExitStack
from functools import partial

import pytest

from background_load import repeat_in_background, run_background_load
from harness.blocks import MIB, fill_range
from harness.endpoints import HttpClient, add_http_gateway
from harness.fleet import Fleet
from harness.waiting import assert_throughout, wait_until

STEP_COUNT = 3


def run_rotation_step(fleet: Fleet) -> None:
    wait_until(lambda: fleet.cli.run_unchecked("secret", "rotate").returncode == 0, "the next step", interval_s=0.05)


@pytest.mark.parametrize("rotation_count", [3, pytest.param(12, marks=pytest.mark.slow)])
def test_fails_no_http_request(loopback_fleet: Fleet, rotation_count: int) -> None:
    loopback_fleet.start_cluster(rack_count=4)
    loopback_fleet.create_volume("db", "16MiB")
    api = add_http_gateway(loopback_fleet, "api")

    def check_response(path: str) -> None:
        status_code, document = api.send_request("GET", path)
        assert status_code == 200, document
        assert path != "pools/db" or document["manager"], document

    def is_token_accepted(token: str) -> bool:
        return HttpClient(api.address, token).send_request("GET", "pools")[0] == 200

    with ExitStack() as clients:
        for path in 4 * ["servers/r1s0/drain", "pools/db", "pools/db"]:
            clients.enter_context(repeat_in_background(partial(check_response, path)))
        for _ in range(rotation_count * STEP_COUNT):
            run_rotation_step(loopback_fleet)
            token = loopback_fleet.cli.run("secret", "token").strip()
            wait_until(partial(is_token_accepted, token), "the gateway to load the step")
            api.token = token


@pytest.mark.parametrize("round_index", [0, *(pytest.param(index, marks=pytest.mark.slow) for index in range(1, 10))])
def test_reaches_every_thread_of_an_idle_gateway(loopback_fleet: Fleet, round_index: int) -> None:
    """The outcome depends on the random phases in which the threads poll the secret file."""
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    clients = {name: add_http_gateway(fleet, name, threads=4) for name in ("g0", "g1", "g2")}
    for _ in range(STEP_COUNT):
        run_rotation_step(fleet)
    wait_until(lambda: fleet.cli.run_unchecked("pool", "list").returncode == 0, "the servers to load the last step")
    export_names = [fleet.create_volume(f"pool-{index}", "4MiB", iops=100) for index in range(4)]
    for name, api in clients.items():
        api.token = fleet.cli.run("secret", "token").strip()
        wait_until(lambda api=api: api.send_request("GET", "pools")[0] == 200, f"{name} to accept the token", 10)
        for export_name in export_names:
            fleet.connect_volume(export_name, name).pwrite(b"a", 0)


def test_ends_while_a_manager_rolls_a_volume_back(fleet: Fleet) -> None:
    """The manager's server runs that task through links of its own."""
    fleet.start_cluster(rack_count=3)
    handle = fleet.connect_volume(fleet.create_volume("db", "4MiB", iops=1000))
    fill_range(handle, 1)
    fleet.cli.run("volume", "set", "db/disk", "--max-iops=1")
    fleet.cli.run("snapshot", "create", "db/disk@old")
    handle.trim(4 * MIB, 0)
    handle.shutdown()
    command = fleet.cli.start_process(fleet.directory / "rollback.log", "volume", "rollback", "db/disk@old")
    fleet.cleanup.callback(command.kill)
    wait_until(lambda: "rollback" in fleet.cli.run_json("volume", "show", "db/disk"), "the start of the rollback")
    for _ in range(STEP_COUNT):
        run_rotation_step(fleet)
    volume = wait_until(lambda: fleet.cli.run_json("volume", "show", "db/disk"), "the servers to load the last step")
    assert volume["rollback"]["state"] == "copying"


def test_is_refused_while_a_server_that_the_operator_cannot_reach_lacks_a_step(fleet: Fleet) -> None:
    fleet.define_racks(3)
    fleet.nodes["r2s0"].flags["secret_file"] = shutil.copy(fleet.secret_file, fleet.directory / "outdated-secret")
    fleet.start_cluster()
    uri = fleet.get_uri(fleet.create_volume("db", "16MiB"))
    fleet.drop_operator_packets("r2s0")
    with run_background_load(uri):
        fleet.cli.run_unchecked("secret", "rotate")
        assert_throughout(lambda: fleet.cli.run_unchecked("secret", "rotate").returncode == 1, "a refusal", 10)
