"""Every administrative change, and every HTTP request other than GET, has a line in a log."""

import time
from contextlib import closing
from dataclasses import replace

import pytest

from harness.endpoints import HttpClient, add_http_gateway
from harness.fleet import Fleet
from harness.waiting import wait_until

KIB = 1024


@pytest.fixture
def api(loopback_fleet: Fleet) -> HttpClient:
    loopback_fleet.start_cluster(rack_count=3)
    return add_http_gateway(loopback_fleet, "api")


def wait_for_audit_line(fleet: Fleet, text: str, *names: str) -> None:
    wait_until(
        lambda: any("audit:" in line and text in line for name in names for line in fleet.read_log(name).splitlines()),
        f"an audit line with {text!r} from one of {names}",
    )


def test_refused_requests_are_logged(loopback_fleet: Fleet, api: HttpClient) -> None:
    read_only_token = loopback_fleet.cli.run("secret", "token", "--read-only").strip()
    for token, expected_status in ((read_only_token, 403), ("0" * 64, 401)):
        path = f"pools/pool-{expected_status}"
        assert replace(api, token=token).send_request("DELETE", path)[0] == expected_status
        wait_for_audit_line(loopback_fleet, f"DELETE /api/v1/{path}", "api")


def test_oversized_requests_are_logged(loopback_fleet: Fleet, api: HttpClient) -> None:
    for method, body, cookie, expected_status in (
        ("PUT", " " * 65 * KIB, "x", 413),
        ("DELETE", None, "x" * 33 * KIB, 431),
    ):
        with closing(api.open_connection()) as connection:
            connection.request(method, "/api/v1/pools/db", body, api.headers | {"Cookie": cookie})
            assert connection.getresponse().status == expected_status
        wait_for_audit_line(loopback_fleet, f"{method} /api/v1/pools/db", "api")


def test_first_credential_of_a_gateway_is_logged(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=3)
    loopback_fleet.cli.run("gateway", "credential", "host-7")
    wait_for_audit_line(loopback_fleet, "host-7", *loopback_fleet.list_server_names())


def test_change_whose_client_has_disconnected_is_logged(loopback_fleet: Fleet, api: HttpClient) -> None:
    loopback_fleet.cli.run("pool", "create", "db", "--capacity=128MiB", "--iops=4000", "--p99=5s")
    paths = [f"pools/db/volumes/v{index}" for index in range(60)]
    for index, path in enumerate(paths):
        assert api.send_request("PUT", path, {"size_bytes": 4096})[0] == 201
        with closing(api.open_connection()) as connection:
            connection.request("DELETE", f"/api/v1/{path}?force=true", headers=api.headers)
            time.sleep(0.0001 * 1.12**index)  # The close arrives at each phase of the change, up to 80 ms.
    # The manager commits in order, so this change ends after every deletion that it has received.
    assert api.send_request("PUT", "pools/db/volumes/last", {"size_bytes": 4096})[0] == 201
    deleted_paths = [path for path in paths if api.send_request("GET", path)[0] == 404]
    assert deleted_paths
    for path in deleted_paths:
        wait_for_audit_line(loopback_fleet, f"DELETE /api/v1/{path}?", "api")
