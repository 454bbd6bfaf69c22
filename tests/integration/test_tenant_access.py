"""The socket and the API token of one pool give access to nothing else."""

import grp
import json
import os
import re
import stat
from pathlib import Path

import nbd
import pytest
import yaml

from harness.blocks import MIB, count_versions, fill_range
from harness.endpoints import HttpClient, add_http_gateway
from harness.fleet import Fleet
from harness.load import make_nbd_uri
from harness.nbd_clients import connect_libnbd, run_client
from harness.waiting import wait_for_listener, wait_until

OPENAPI_PATHS = yaml.safe_load((Path(__file__).parents[2] / "src/admin/resources/openapi.yaml").read_text())["paths"]


@pytest.fixture
def fleet(loopback_fleet: Fleet) -> Fleet:
    """Has the volumes acme/disk and other/disk, each with the snapshot "first"."""
    loopback_fleet.start_cluster(3)
    for pool_name in ("acme", "other"):
        loopback_fleet.create_volume(pool_name, "4MiB", iops=300)
        loopback_fleet.cli.run("snapshot", "create", f"{pool_name}/disk@first")
    return loopback_fleet


def list_exports(socket_path: Path) -> list[str]:
    listing = json.loads(run_client("nbdinfo", "--list", "--json", make_nbd_uri(socket_path, "")))
    return [export["export-name"] for export in listing["exports"]]


def test_socket_of_a_pool_lists_and_opens_only_its_exports(fleet: Fleet) -> None:
    directory = fleet.directory / "pools"
    fleet.add_gateway("host", nbd_socket_dir=directory, threads=2)
    socket_path = directory / "acme.sock"
    wait_for_listener(socket_path)
    assert stat.S_IMODE(socket_path.stat().st_mode) == 0o600
    assert list_exports(socket_path) == ["acme/disk"]
    with connect_libnbd(make_nbd_uri(socket_path, "acme/disk")) as handle:
        fill_range(handle, 1)
        assert count_versions(handle) == {1: 1024}
    assert run_client("nbdinfo", "--size", make_nbd_uri(socket_path, "acme/disk@first")).strip() == str(4 * MIB)
    [volume] = fleet.cli.run_json("volume", "list", "other")
    for export_name in ("other/disk", volume["export"], "other/disk@first", "missing/disk"):
        message = run_client("qemu-img", "info", make_nbd_uri(socket_path, export_name), expects_success=False)
        assert "does not exist" in message
    wait_for_listener(directory / "other.sock")
    assert list_exports(directory / "other.sock") == ["other/disk"]

    fleet.stop_processes("host")
    assert not list(directory.iterdir())


def test_sockets_follow_the_pools_and_never_serve_a_later_pool_of_the_name(fleet: Fleet) -> None:
    directory = fleet.directory / "pools"
    group = grp.getgrgid(os.getgid())
    pool_name = group.gr_name[1:]
    fleet.add_gateway("host", nbd_socket_dir=directory, pool_group_prefix=group.gr_name[0])
    wait_until(lambda: "pool acme has no socket: the group" in fleet.read_log("host"), "the warning")
    fleet.create_volume(pool_name, "4MiB", iops=300)
    socket_path = directory / f"{pool_name}.sock"
    wait_until(lambda: socket_path.exists() and stat.S_IMODE(socket_path.stat().st_mode) == 0o660, "the socket")
    assert socket_path.stat().st_gid == group.gr_gid

    negotiating = nbd.NBD()
    negotiating.set_opt_mode(True)
    negotiating.connect_unix(str(socket_path))
    fleet.cli.run("pool", "delete", pool_name)
    wait_until(lambda: not socket_path.exists(), "the removal of the socket")
    fleet.create_volume(pool_name, "4MiB", iops=300)
    negotiating.set_export_name(f"{pool_name}/disk")
    with pytest.raises(nbd.Error):
        negotiating.opt_go()
    wait_for_listener(socket_path)
    assert list_exports(socket_path) == [f"{pool_name}/disk"]


def test_gateway_that_starts_without_a_directory_has_its_sockets(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3)
    fleet.create_volume("acme", "4MiB", iops=300, copies=1)
    [member] = fleet.wait_for_healthy_pool("acme")["members"]
    fleet.kill_processes(*set(fleet.list_server_names()) - {member})
    directory = fleet.directory / "pools"
    fleet.add_gateway("host", nbd_socket_dir=directory)
    wait_for_listener(directory / "acme.sock")


def test_token_of_a_pool_permits_only_its_volumes_and_snapshots(fleet: Fleet) -> None:
    address = add_http_gateway(fleet, "api").address
    tenant = HttpClient(address, fleet.cli.run("secret", "token", "--pool", "acme").strip())
    for pattern, item in OPENAPI_PATHS.items():
        is_permitted = re.match(r"/api/v1/pools/\{pool\}/(usage|volumes|snapshots)", pattern)
        for method in item.keys() - {"parameters"}:
            for pool_name in ("other", "missing") if is_permitted else ("other", "acme"):
                path = re.sub(r"\{\w+\}", "disk", pattern.replace("{pool}", pool_name))
                connection = tenant.open_connection()
                connection.request(method.upper(), path, headers=tenant.headers)
                assert connection.getresponse().status == 403, (method, path)

    assert tenant.send_request("DELETE", "pools/acme/volumes/disk?retain_s=60")[0] == 204
    assert tenant.send_request("POST", "pools/acme/volumes/disk/restore")[0] == 204
    assert tenant.send_request("DELETE", "pools/acme/volumes/disk")[0] == 204
    assert tenant.send_request("PUT", "pools/acme/volumes/new", {"size_bytes": 5 * MIB})[0] == 409
    assert tenant.send_request("PUT", "pools/acme/volumes/new", {"size_bytes": MIB})[0] == 201
    assert tenant.send_request("PATCH", "pools/acme/volumes/new", {"size_bytes": 2 * MIB})[0] == 204
    assert tenant.send_request("PUT", "pools/acme/volumes/new/snapshots/daily")[0] == 201
    assert [entry["name"] for entry in tenant.send_request("GET", "pools/acme/snapshots")[1]] == ["acme/new@daily"]
    assert [entry["size_bytes"] for entry in tenant.send_request("GET", "pools/acme/usage")[1]] == [2 * MIB]
    assert tenant.send_request("PUT", "pools/acme/volumes/new/snapshots/daily/clones/copy")[0] == 201
    assert tenant.send_request("PUT", "pools/acme/volumes/new/snapshots/daily/clones/copy?pool=other")[0] == 403
    assert "copy" not in [volume["volume"] for volume in fleet.cli.run_json("volume", "list", "other")]

    reader = HttpClient(address, fleet.cli.run("secret", "token", "--pool", "acme", "--read-only").strip())
    assert reader.send_request("GET", "pools/acme/volumes")[0] == 200
    assert reader.send_request("DELETE", "pools/acme/volumes/new")[0] == 403
    assert reader.send_request("GET", "pools")[0] == 403

    mac = tenant.token.split("~")[2]
    other_prefix = fleet.cli.run("secret", "token", "--pool", "other").rpartition("~")[0]
    for token in (mac, f"{other_prefix}~{mac}", tenant.token[:-1], "~~"):
        assert HttpClient(address, token).send_request("GET", "pools/other/volumes")[0] == 401
    assert "does not exist" in fleet.cli.run_unchecked("secret", "token", "--pool", "missing").stderr


def test_token_of_a_deleted_pool_is_refused_in_a_later_pool_of_the_name(fleet: Fleet) -> None:
    tenant = HttpClient(add_http_gateway(fleet, "api").address, fleet.cli.run("secret", "token", "--pool=acme").strip())
    assert tenant.send_request("GET", "pools/acme/volumes")[0] == 200
    fleet.cli.run("pool", "delete", "acme")
    fleet.create_volume("acme", "4MiB", iops=300)
    fleet.cli.run("snapshot", "create", "acme/disk@first")
    for method, path, body in [
        ("GET", "usage", None),
        ("GET", "volumes", None),
        ("GET", "volumes/disk", None),
        ("GET", "snapshots", None),
        ("PUT", "volumes/new", {"size_bytes": MIB}),
        ("PATCH", "volumes/disk", {"max_iops": 100}),
        ("PUT", "volumes/disk/snapshots/second", None),
        ("DELETE", "volumes/disk/snapshots/first", None),
        ("DELETE", "volumes/disk?force=true", None),
    ]:
        status, document = tenant.send_request(method, f"pools/acme/{path}", body)
        assert (status, "deleted pool" in str(document)) == (403, True), (method, path, document)
    assert len(fleet.cli.run_json("snapshot", "list", "acme")) == 1


def test_token_of_a_pool_sees_no_name_in_another_pool(fleet: Fleet) -> None:
    address = add_http_gateway(fleet, "api").address
    acme, other = (
        HttpClient(address, fleet.cli.run("secret", "token", "--pool", name).strip()) for name in ("acme", "other")
    )
    for pool_name in ("acme", "other"):
        fleet.cli.run("pool", "set", pool_name, "--capacity=80MiB")
    fleet.cli.run("volume", "resize", "acme/disk", "--size=64MiB")
    fill_range(fleet.connect_volume("acme/disk"), 1)
    fleet.cli.run("snapshot", "create", "acme/disk@base")
    # The limit slows the flattening to 2 minutes. The snapshot precedes its end, and so needs the source for good.
    fleet.cli.run("volume", "set", "acme/disk", "--max-bandwidth=512KiB/s")
    fleet.cli.run("volume", "clone", "acme/disk@base", "other/project")
    fleet.cli.run("snapshot", "create", "other/project@early")
    assert "other/project" in fleet.cli.run_unchecked("snapshot", "delete", "acme/disk@base").stderr
    for path in ("pools/acme/volumes/disk/snapshots/base", "pools/acme/volumes/disk?force=true"):
        status_code, document = acme.send_request("DELETE", path)
        assert (status_code, "source of a clone in another pool;" in str(document)) == (409, True), document
    assert fleet.cli.run_json("volume", "show", "other/project")["source"] == "acme/disk@base"
    for method, path in (
        ("GET", "volumes"),
        ("GET", "usage"),
        ("GET", "volumes/project"),
        ("PUT", "volumes/project/snapshots/early/clones/copy"),
    ):
        assert "acme" not in str(other.send_request(method, f"pools/other/{path}")), path


def test_socket_of_a_pool_does_not_show_the_errors_of_the_key_program(fleet: Fleet) -> None:
    key_program = fleet.directory / "key-program"
    key_program.write_text("#!/bin/sh\necho vault.example >&2\nexit 1\n")
    key_program.chmod(0o700)
    fleet.cli.run("pool", "create", "secret", "--capacity=8MiB", "--iops=100", "--p99=5s", "--encrypt")
    fleet.cli.run("volume", "create", "secret/disk", "--size=1MiB")
    fleet.add_gateway("host", nbd_socket_dir=fleet.directory / "pools", key_command=key_program)
    socket_path = fleet.directory / "pools/secret.sock"
    wait_for_listener(socket_path)
    message = run_client("qemu-img", "info", make_nbd_uri(socket_path, "secret/disk"), expects_success=False)
    assert "the key service has failed" in message and "vault" not in message and "key-program" not in message
    assert re.search("refusing an attachment.*vault.example", fleet.read_log("host"))


def test_label_with_a_c1_control_character_is_refused(fleet: Fleet) -> None:
    for character in "\u009b\u0085\u2028":
        assert (
            "control characters"
            in fleet.cli.run_unchecked("volume", "set", "acme/disk", f"--label=a=b{character}c").stderr
        )
    fleet.cli.run("volume", "set", "acme/disk", "--label=a=\u00e9\u00a0z")
    assert "a=\u00e9\u00a0z" in fleet.cli.run("volume", "show", "acme/disk")
