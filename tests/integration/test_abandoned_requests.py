"""An HTTP change whose client has given up spares the next object of that name, also if the FIN is lost."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from harness.endpoints import HttpClient, add_http_gateway
from harness.fleet import Fleet
from harness.network import ROUTER_ADDRESS
from harness.waiting import wait_until


@contextmanager
def abandon_deletion(fleet: Fleet, api: HttpClient, path: str) -> Iterator[None]:
    """The gateway "api" reaches the servers only after the block, and never gets the client's FIN."""
    host, port = api.address.split(":")
    # Resets still pass, as they do after any partition.
    rule = f"ip saddr {ROUTER_ADDRESS} ip daddr {host} tcp dport {port} tcp flags & fin == fin drop"
    with fleet.network.filter_packets(rule):
        with fleet.partition_hosts(["api"], fleet.list_server_names()):
            connection = api.open_connection()
            connection.request("DELETE", f"/api/v1/{path}", headers=api.headers)
            connection.close()
            yield
        wait_until(lambda: "requests: DELETE" in fleet.read_log("api"), "the end of the request")


@pytest.mark.parametrize("suffix", ["", "/snapshots/daily"])
def test_deletion_whose_fin_is_lost_spares_a_later_namesake(fleet: Fleet, suffix: str) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("db", "4MiB")
    api = add_http_gateway(fleet, "api")
    assert api.send_request("PUT", "pools/db/volumes/disk/snapshots/daily")[0] == 201
    with abandon_deletion(fleet, api, f"pools/db/volumes/disk{suffix}"):
        fleet.cli.run("volume", "delete", "db/disk")
        fleet.cli.run("volume", "create", "db/disk", "--size=4MiB")
        fleet.cli.run("snapshot", "create", "db/disk@daily")
    assert len(fleet.cli.run_json("snapshot", "list", "db")) == 1


def test_revocation_whose_fin_is_lost_spares_a_later_credential(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    api = add_http_gateway(fleet, "api")
    credential_path = fleet.directory / "credential"
    credential_path.touch(0o600)
    with abandon_deletion(fleet, api, "gateways/host/credential"):
        fleet.cli.run("gateway", "revoke", "host")
        credential_path.write_text(fleet.cli.run("gateway", "credential", "host"))
    fleet.cli.run("server", "list", f"--secret-file={credential_path}")
