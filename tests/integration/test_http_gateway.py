"""The HTTP API of a gateway stays usable whatever its earlier clients have done."""

import time
from contextlib import closing, suppress

from harness.endpoints import add_http_gateway
from harness.fleet import Fleet
from harness.waiting import wait_until


def test_abandoned_changes_use_up_no_connection(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=3)
    loopback_fleet.create_volume("db", "1MiB")
    api = add_http_gateway(loopback_fleet, "api")
    for _ in range(600):
        with closing(api.open_connection()) as connection, suppress(ConnectionError):
            connection.request("PUT", "/api/v1/pools/db/volumes/disk", '{"size_bytes": 1048576}', api.headers)
        time.sleep(0.005)  # The gateway starts each change before the next client connects.

    def can_list_pools() -> bool:
        with suppress(ConnectionError):
            return api.send_request("GET", "pools")[0] == 200
        return False

    wait_until(can_list_pools, "an answer of the API", timeout_s=5)


def test_gateway_revokes_itself_only_if_it_reports_success(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=4)
    api = add_http_gateway(loopback_fleet, "api", name="host-7")
    assert api.send_request("GET", "servers")[0] == 200
    for _ in range(3):
        status_code, document = api.send_request("DELETE", "gateways/host-7/credential")
        if status_code != 503:
            break
    is_revoked = api.send_request("GET", "servers")[0] != 200
    assert is_revoked == (status_code == 200), document
