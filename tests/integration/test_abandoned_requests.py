"""An HTTP change whose client has given up spares the next object of that name, also if the FIN is lost."""

from contextlib import ExitStack

import pytest

from harness.endpoints import add_http_gateway
from harness.fleet import Fleet
from harness.network import ROUTER_ADDRESS
from harness.waiting import wait_until


@pytest.mark.parametrize("suffix", ["", "/snapshots/daily"])
def test_deletion_whose_fin_is_lost_spares_a_later_namesake(fleet: Fleet, suffix: str) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "4MiB")
    api = add_http_gateway(fleet, "api")
    assert api.send_request("PUT", "pools/db/volumes/disk/snapshots/daily")[0] == 201
    host, port = api.address.split(":")
    with ExitStack() as stack:
        # Resets still pass, as they do after any partition.
        rule = f"ip saddr {ROUTER_ADDRESS} ip daddr {host} tcp dport {port} tcp flags & fin == fin drop"
        stack.enter_context(fleet.network.filter_packets(rule))
        with fleet.partition_hosts(["api"], fleet.list_server_names()):
            connection = api.open_connection()
            connection.request("DELETE", f"/api/v1/pools/db/volumes/disk{suffix}", headers=api.headers)
            connection.close()
            fleet.cli.run("volume", "delete", "db/disk")
            fleet.cli.run("volume", "create", "db/disk", "--size=4MiB")
            fleet.cli.run("snapshot", "create", "db/disk@daily")
        wait_until(lambda: "requests: DELETE" in fleet.read_log("api"), "the end of the request")
    assert len(fleet.cli.run_json("snapshot", "list", "db")) == 1
