"""The HTTP API. Each response of a documented operation is validated against the OpenAPI document."""

import http.client
import json
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import jsonschema
import pytest
import yaml

from harness.fleet import DEFAULT_SERVER_FLAGS, format_flags
from harness.local_cluster import LocalCluster
from harness.ports import reserve_ports
from harness.waiting import wait_until

MIB = 1 << 20
TARGET = {"capacity_bytes": 64 * MIB, "iops": 300, "p99_ms": 500.5}


def convert_nullable_types(schema: dict[str, Any]) -> dict[str, Any]:
    return schema | {"type": [schema["type"], "null"]} if schema.get("nullable") else schema


class ApiClient:
    def __init__(self, cluster: LocalCluster) -> None:
        self.token = cluster.cli.run("secret", "token").strip()
        self.connection = http.client.HTTPConnection(cluster.http_address, timeout=60)
        self.connection.request("GET", "/openapi.yaml")
        self.document = json.loads(
            json.dumps(yaml.safe_load(self.connection.getresponse())), object_hook=convert_nullable_types
        )
        self.untested_operations = {
            (method, path) for path, item in self.document["paths"].items() for method in item.keys() - {"parameters"}
        }

    def send_request(self, method: str, path: str, body: Any = None, *, expected_status: int = 200) -> Any:
        path = path if path.startswith("/") else f"/api/v1/{path}"
        encoded_body = body if body is None or isinstance(body, bytes) else json.dumps(body)
        self.connection.request(method, path, encoded_body, {"Authorization": f"Bearer {self.token}"})
        response = self.connection.getresponse()
        self.headers = response.headers
        content, media_type = response.read().decode(), response.headers.get_content_type()
        assert response.status == expected_status, content
        content = json.loads(content) if media_type == "application/json" else content
        self._validate_response(method.lower(), path.split("?")[0], response.status, media_type, content)
        return content

    def get_next_query(self) -> str:
        """Return the query of the page after the last response, or an empty string."""
        return self.headers.get("Link", "").removeprefix("<").partition(">")[0]

    def _validate_response(self, method: str, path: str, status: int, media_type: str, content: Any) -> None:
        resolver = jsonschema.RefResolver.from_schema(self.document)
        for pattern, item in self.document["paths"].items():
            if method not in item or not re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", pattern), path):
                continue
            response = item[method]["responses"][str(status) if status < 300 else "default"]
            response = resolver.resolve(response["$ref"])[1] if "$ref" in response else response
            if status != 204:
                jsonschema.validate(content, response["content"][media_type]["schema"], resolver=resolver)
            if status < 300:
                self.untested_operations.discard((method, pattern))


@pytest.fixture
def api(cluster: LocalCluster) -> ApiClient:
    return ApiClient(cluster)


def connect_socket(api: ApiClient) -> socket.socket:
    return socket.create_connection((api.connection.host, api.connection.port), timeout=60)


@contextmanager
def run_server_with_host(cluster: LocalCluster, host: str) -> Iterator[subprocess.Popen[bytes]]:
    with reserve_ports(1) as port:
        flags = {"name": f"{host}-disk", "host": host, "rack": f"rack-of-{host}", "listen": f"127.0.0.1:{port}"}
        flags |= {"data_dir": cluster.directory / host, "host_record_dir": cluster.directory / "records"}
        log_path = cluster.directory / f"{host}.log"
        with cluster.cli.start_process(
            log_path, "server", "run", *format_flags(DEFAULT_SERVER_FLAGS | flags)
        ) as server:
            try:
                yield server
            finally:
                server.kill()


def check_clone_operations(api: ApiClient, snapshot_path: str) -> None:
    path = "pools/db/volumes/copy"
    api.send_request("PUT", f"{snapshot_path}/clones/copy", {"size_bytes": 4096}, expected_status=400)
    api.send_request("PUT", f"{snapshot_path}/clones/copy", {"max_iops": 50}, expected_status=201)
    api.send_request("PUT", f"{snapshot_path}/clones/copy", expected_status=200)
    api.send_request("PUT", f"{snapshot_path}/clones/disk", expected_status=409)
    api.send_request("PUT", f"{snapshot_path}/clones/copy?pool=other", expected_status=404)
    clone = api.send_request("GET", path)
    assert (clone["source"], clone["source_state"], clone["max_iops"]) == ("db/disk@first", "linked", 50)
    api.send_request("DELETE", snapshot_path, expected_status=409)
    api.send_request("PUT", "pools/db/volumes/disk/flatten", expected_status=409)
    api.send_request("PUT", f"{path}/flatten", expected_status=204)
    wait_until(lambda: api.send_request("GET", path)["source_state"] == "flattened", "the end of the flattening")
    api.send_request("DELETE", path, expected_status=204)


def check_snapshot_operations(api: ApiClient) -> None:
    """Requires the volume db/disk."""
    path = "pools/db/volumes/disk/snapshots/first"
    assert api.send_request("PATCH", "pools/db", {"snapshot_limit_bytes": MIB})["snapshot_limit_bytes"] == MIB
    [snapshot] = api.send_request("PUT", f"{path}?expendable=true", expected_status=201)
    assert (snapshot["name"], snapshot["state"], snapshot["is_expendable"]) == ("db/disk@first", "ready", True)
    api.send_request("PUT", path, expected_status=409)
    api.send_request("PUT", f"{path}/hold", expected_status=204)
    assert api.send_request("GET", path) == snapshot | {"is_held": True}
    api.send_request("DELETE", path, expected_status=409)
    api.send_request("DELETE", f"{path}/hold", expected_status=204)
    check_clone_operations(api, path)
    api.send_request("DELETE", f"{path}/rollback", expected_status=409)
    rollback = api.send_request("POST", f"{path}/rollback?discard_newer=true")
    assert rollback["snapshot"] == "first"
    wait_until(
        lambda: api.send_request("GET", "pools/db/volumes/disk")["rollback"]["state"] == "finished", "the rollback"
    )
    assert api.send_request("DELETE", f"{path}/rollback")["state"] == "finished"
    api.send_request("DELETE", path, expected_status=204)
    api.send_request("DELETE", path, expected_status=404)

    api.send_request("PUT", "pools/db/volumes/log", {"size_bytes": MIB}, expected_status=201)
    for query, status in (("", 400), ("volumes=", 400), ("volumes=disk,a@b", 400), ("volumes=disk,other", 404)):
        api.send_request("PUT", f"pools/db/snapshots/both?{query}", expected_status=status)
    snapshots = api.send_request("PUT", "pools/db/snapshots/both?volumes=log%2Cdisk", expected_status=201)
    assert [snapshot["name"] for snapshot in snapshots] == ["db/disk@both", "db/log@both"]
    assert api.send_request("GET", "pools/db/snapshots") == snapshots
    assert api.send_request("GET", "pools/db/volumes/log/snapshots") == snapshots[1:]
    assert api.send_request("GET", "pools/db")["snapshots"]["count"] == 2


def check_exclusive_operations(api: ApiClient) -> None:
    """Requires the volume db/disk."""
    path = "pools/db/volumes/disk"
    api.send_request("PUT", f"{path}/releases/host-7", expected_status=409)
    api.send_request("PATCH", path, {"exclusive": 1}, expected_status=400)
    api.send_request("PATCH", path, {"exclusive": True}, expected_status=204)
    api.send_request("PUT", path, {"size_bytes": 2 * MIB, "exclusive": False}, expected_status=409)
    api.send_request("PUT", f"{path}/releases/host-7", expected_status=204)
    volume = api.send_request("GET", path)
    assert (volume["exclusive"], volume["holder"], volume["released_gateways"]) == (True, None, ["host-7"])
    api.send_request("DELETE", f"{path}/releases/host-7", expected_status=204)
    assert api.send_request("GET", path)["released_gateways"] == []


def check_retention_operations(api: ApiClient) -> None:
    """Requires the volume db/disk."""
    path = "pools/db/volumes/disk"
    api.send_request("DELETE", f"{path}?retain_s=0", expected_status=400)
    api.send_request("DELETE", f"{path}?retain_s=3600", expected_status=204)
    assert api.send_request("GET", path)["retention"]["remaining_s"] == 3600
    api.send_request("POST", f"{path}/restore", expected_status=204)
    assert "retention" not in api.send_request("GET", path)


def check_key_operations(api: ApiClient, cluster: LocalCluster) -> None:
    api.send_request("GET", "keys", expected_status=409)
    api.send_request("PUT", "pools/secret", TARGET | {"encrypt": 1}, expected_status=400)
    api.send_request("PUT", "pools/secret", TARGET | {"encrypt": True}, expected_status=201)
    assert api.send_request("GET", "pools/secret")["target"]["encrypt"] is True
    api.send_request("PATCH", "pools/secret", {"encrypt": False}, expected_status=400)
    api.send_request("DELETE", "pools/secret", expected_status=204)
    with reserve_ports(1) as port, ExitStack() as stack:
        log_path = cluster.directory / "keys.log"
        # The program `echo` lists one key, whose ID is "list".
        flags = [f"--http-listen=127.0.0.1:{port}", "--key-command=/bin/echo"]
        stack.callback(stack.enter_context(cluster.cli.start_process(log_path, "gateway", "run", *flags)).kill)
        wait_until(lambda: "serving the dashboard" in log_path.read_text(), "the gateway")
        stack.callback(setattr, api, "connection", api.connection)
        api.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        assert [(key["id"], key["state"]) for key in api.send_request("GET", "keys")] == [("list", "unknown")]
        assert api.send_request("POST", "keys/prune") == api.send_request("GET", "keys")


def test_every_documented_operation(api: ApiClient, cluster: LocalCluster) -> None:
    assert api.send_request("PUT", "cluster") == {"outcome": "already_exists"}
    assert api.send_request("DELETE", "gateways/host-1/credential") == {"closed_link_count": 0, "silent_servers": []}
    assert api.send_request("PUT", "gateways/host-1/credential")["credential"].startswith("gateway:host-1:2:")
    for path in ("servers/server-1", "racks/rack-1"):
        assert api.send_request("PUT", f"{path}/maintenance", {"duration_ms": 60_000}) == {"effects": []}
        wait_until(lambda: api.send_request("GET", "servers/server-1")["maintenance_ms"] > 0, "the maintenance")
        api.send_request("DELETE", f"{path}/maintenance", expected_status=204)
    api.send_request("PUT", "servers/server-1/confirmation", expected_status=204)
    api.send_request("PUT", "cluster/confirmation", expected_status=204)
    api.send_request("PUT", "racks/rack-1/drain", expected_status=204)
    assert api.send_request("GET", "servers/server-5/drain")["draining"]
    api.send_request("DELETE", "racks/rack-1/drain", expected_status=204)
    wait_until(lambda: api.send_request("GET", "cluster")["server_counts"]["up"] == 8, "the end of the drains")
    assert api.send_request("PUT", "pools/db?dry_run=true", TARGET) == {
        "outcome": "would_fit",
        "fitting_count": pytest.approx(19, abs=2),
        "fitting_count_with_headroom": pytest.approx(13, abs=2),
    }
    assert api.send_request("PUT", "pools/db", TARGET, expected_status=201) == {"outcome": "created"}
    assert api.send_request("PUT", "pools/db", TARGET) == {"outcome": "already_exists"}
    assert api.send_request("GET", "cluster/recovery?pool=db")["plan_id"] is None
    api.send_request("POST", "cluster/recovery/0123456789abcdef", expected_status=409)
    api.send_request("PUT", "pools/db", TARGET | {"iops": 1}, expected_status=409)
    assert api.send_request("PATCH", "pools/db", {"iops": 400}) == TARGET | {
        "iops": 400,
        "copies": 3,
        "write_percent": 50,
        "request_bytes": 16384,
    }
    assert api.send_request("GET", "pools/db")["target"] == cluster.cli.get_pool("db")["target"]
    assert api.send_request("GET", "pools/db/events")[0]["kind"] == "pool_created"

    api.send_request("PUT", "pools/db/volumes/disk", {"size_bytes": MIB}, expected_status=201)
    api.send_request("PUT", "pools/db/volumes/disk", {"size_bytes": MIB})
    assert api.send_request("GET", "pools/db/volumes/disk")["attachments"] == []
    assert api.send_request("GET", "pools/db/slo?since_s=60")["attainment"] is None
    api.send_request("PATCH", "pools/db/volumes/disk", {"size_bytes": 2 * MIB}, expected_status=204)
    assert api.send_request("GET", "pools/db/volumes")[0]["size_bytes"] == 2 * MIB
    api.send_request("PATCH", "pools/db/volumes/disk", {"max_iops": 50}, expected_status=204)
    assert api.send_request("GET", "pools/db/volumes/disk")["max_iops"] == 50
    api.send_request("PUT", "pools/db/volumes/disk", {"size_bytes": 2 * MIB, "max_iops": 60}, expected_status=409)
    api.send_request("PATCH", "pools/db/volumes/disk", {"max_bandwidth": 1}, expected_status=400)
    assert api.send_request("PATCH", "pools/db", {"max_bandwidth": MIB})["max_bandwidth"] == MIB
    api.send_request("PATCH", "pools/db/volumes/disk", {"labels": {"a": "1", "b": "2"}}, expected_status=204)
    api.send_request("PATCH", "pools/db/volumes/disk", {"labels": {"a": None}}, expected_status=204)
    for labels in (["a"], {"a": 1}, {"a b": "1"}, {"a": "\n"}):
        api.send_request("PATCH", "pools/db/volumes/disk", {"labels": labels}, expected_status=400)
    [usage] = api.send_request("GET", "pools/db/usage")
    assert (usage["labels"], usage["used_bytes"], usage["read_count"]) == ({"b": "2"}, 0, 0)
    check_snapshot_operations(api)
    check_exclusive_operations(api)
    check_retention_operations(api)
    check_key_operations(api, cluster)
    api.send_request("DELETE", "pools/db/volumes/disk", expected_status=204)
    assert api.send_request("PATCH", "pools/db?dry_run=true", {"iops": 500, "labels": {"a": "1"}})["iops"] == 500
    api.send_request("PATCH", "pools/db?dry_run=true", {"copies": 5}, expected_status=409)
    api.send_request("PATCH", "pools/db", {"labels": {"b": "2"}})
    assert api.send_request("GET", "pools/db")["labels"] == {"b": "2"}
    assert api.send_request("PUT", "racks/rack-1/drain?dry_run=true")["servers"] == ["server-1", "server-5"]
    assert not api.send_request("GET", "servers/server-1/drain")["draining"]
    wait_until(lambda: api.send_request("GET", "gateways"), "the gateway's contact with a server")

    assert api.send_request("PUT", "pools/db/credentials/host")["identity"] == "db+host"
    assert api.send_request("GET", "pools/db/credentials") == ["host"]
    api.send_request("DELETE", "pools/db/credentials/host", expected_status=204)

    assert len(api.send_request("GET", "cluster")["racks"]) == 4
    assert 'fedpool_pool_target_iops{pool="db"} 400' in api.send_request("GET", "/metrics")
    assert 'server="server-7"' in api.send_request("GET", "/metrics/servers")
    assert isinstance(api.send_request("GET", "gateway/stages"), list)
    api.send_request("GET", "/metrics/gateway")
    api.send_request("DELETE", "pools/db", expected_status=204)
    assert api.send_request("GET", "pools") == []

    assert len(api.send_request("GET", "servers")) == 8
    for method, is_draining in (("PUT", True), ("DELETE", False)):
        api.send_request(method, "servers/server-7/drain", expected_status=204)
        assert api.send_request("GET", "servers/server-7/drain")["draining"] == is_draining
    cluster.kill_processes("server-7")
    api.send_request("DELETE", "servers/server-7", expected_status=204)

    with run_server_with_host(cluster, "host-1") as server:
        assert wait_until(lambda: cluster.cli.list_servers().get("host-1-disk"), "the server")["host"] == "host-1"
        assert api.send_request("PUT", "hosts/host-1/maintenance", {"duration_ms": 60_000}) == {"effects": []}
        api.send_request("DELETE", "hosts/host-1/maintenance", expected_status=204)
        api.send_request("DELETE", "hosts/host-1", expected_status=409)
        for method in ("PUT", "DELETE", "PUT"):
            api.send_request(method, "hosts/host-1/drain", expected_status=204)
        wait_until(lambda: api.send_request("GET", "servers/host-1-disk/drain")["drained"], "the drain")
        api.send_request("DELETE", "hosts/host-1", expected_status=204)
        server.wait(timeout=60)
    with run_server_with_host(cluster, "host-2"):
        wait_until(lambda: "host-2-disk" in cluster.cli.list_servers(), "the server")
    api.send_request("DELETE", "racks/rack-of-host-2", expected_status=204)
    wait_until(lambda: len(cluster.cli.list_servers()) == 7, "the removals")

    cluster.create_volume("single", "1MiB", copies=1)
    [member] = cluster.wait_for_healthy_pool("single")["members"]
    cluster.kill_processes(member)
    wait_until(lambda: cluster.cli.run("server", "remove", member), f"the removal of {member}")
    api.connection.close()  # The commands may have taken longer than the gateway keeps an idle connection.
    plan_id = wait_until(lambda: api.send_request("GET", "cluster/recovery")["plan_id"], "a plan")
    [pool] = api.send_request("POST", f"cluster/recovery/{plan_id}")["pools"]
    assert pool["shards"][0]["may_lack_writes"]
    assert not api.untested_operations


def test_every_operation_requires_a_sufficient_token(api: ApiClient, cluster: LocalCluster) -> None:
    read_only_token = cluster.get_read_only_token()
    for method, pattern in sorted(api.untested_operations):
        path = re.sub(r"\{\w+\}", "name", pattern)
        for api.token in ("", read_only_token[:-1]):
            api.send_request(method.upper(), path, expected_status=401)
        api.token = read_only_token
        if method != "get":
            api.send_request(method.upper(), path, expected_status=403)
    api.send_request("GET", "cluster")


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status", "expected_message"),
    [
        ("GET", "pools/missing", None, 404, "missing"),
        ("GET", "nothing", None, 404, "unknown path"),
        ("POST", "pools", None, 405, "POST"),
        ("PUT", "pools/a%20b", TARGET, 400, "not a valid name"),
        ("PUT", "pools/bad?dryrun=true", TARGET, 400, "unknown query parameter 'dryrun'"),
        ("PUT", "pools/bad", {"iops": 5}, 400, "missing field 'capacity_bytes'"),
        ("PUT", "pools/bad", TARGET | {"copys": 2}, 400, "unknown field 'copys'"),
        ("PUT", "pools/bad", TARGET | {"iops": "300"}, 400, "'iops' must be an integer"),
        ("PUT", "pools/bad", TARGET | {"iops": -1}, 400, "'iops' must be an integer"),
        ("PUT", "pools/bad", TARGET | {"copies": 2**32 + 3}, 400, "copies"),
        ("PUT", "pools/bad", TARGET | {"capacity_bytes": 10**12}, 409, "capacity"),
        ("PUT", "pools/bad", b"{\xff", 400, "not JSON"),
        pytest.param("PUT", "pools/bad", b"[" * 30000 + b"]" * 30000, 400, "not a JSON object", id="nested"),
        pytest.param("PUT", "pools/bad", b" " * 100000, 413, "body limit", id="oversized"),
    ],
)
def test_bad_request_names_its_cause(
    api: ApiClient,
    cluster: LocalCluster,
    method: str,
    path: str,
    body: Any,
    expected_status: int,
    expected_message: str,
) -> None:
    assert expected_message in api.send_request(method, path, body, expected_status=expected_status)["error"]["message"]
    assert "bad" not in cluster.cli.list_pools()


@pytest.mark.parametrize(
    ("request_bytes", "expected_statuses"),
    [
        pytest.param(b"\x16\x03\x01 not HTTP\r\n\r\n", [b"400"], id="malformed"),
        pytest.param(b"GET / HTTP/1.1\r\nX: " + b"x" * 40000 + b"\r\n\r\n", [b"431"], id="oversized_header"),
        pytest.param(b"HEAD / HTTP/1.1\r\n\r\nGET /metrics HTTP/1.0\r\n\r\n", [b"200", b"401"], id="pipelined"),
        pytest.param(
            b"PUT /x HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
            [b"100", b"401"],
            id="chunked",
        ),
    ],
)
def test_http_framing(api: ApiClient, request_bytes: bytes, expected_statuses: list[bytes]) -> None:
    with connect_socket(api) as connection:
        connection.sendall(request_bytes)
        connection.shutdown(socket.SHUT_WR)
        assert re.findall(rb"HTTP/1.1 (\d+)", connection.makefile("rb").read()) == expected_statuses


def test_idle_connections_do_not_exclude_a_client(api: ApiClient, cluster: LocalCluster) -> None:
    with ExitStack() as connections:
        for _ in range(300):
            connections.enter_context(connect_socket(api))
        assert ApiClient(cluster).send_request("GET", "servers")


def test_pages_cover_the_list_once(api: ApiClient, cluster: LocalCluster) -> None:
    pages, query = [], "?limit=3"
    while query:
        pages.append([server["name"] for server in api.send_request("GET", f"servers{query}")])
        query = api.get_next_query()
    names = sorted(cluster.cli.list_servers())  # Another test may have removed one.
    assert pages == [names[start : start + 3] for start in range(0, len(names), 3)]
    api.send_request("GET", "servers?limit=0", expected_status=400)


def test_pages_of_the_cluster_summary_have_all_totals(api: ApiClient) -> None:
    names = [f"paged-{index}" for index in range(3)]
    for name in names:
        api.send_request("PUT", f"pools/{name}", TARGET | {"copies": 1}, expected_status=201)
        assert name in [pool["name"] for pool in api.send_request("GET", "pools")]
    full = api.send_request("GET", "cluster")
    assert all("members" in pool and "volumes" in pool for pool in full["pools"])
    pools, query = [], "?limit=2&summary=true"
    while query:
        page = api.send_request("GET", f"cluster{query}")
        assert sum(page["pool_counts"].values()) == len(full["pools"])
        assert 0 < len(page["pools"]) <= 2 and int(api.headers["Age"]) >= 0
        pools += page["pools"]
        query = api.get_next_query()
    assert [pool["name"] for pool in pools] == [pool["name"] for pool in full["pools"]]
    assert not any("members" in pool or "volumes" in pool for pool in pools)
    for name in names:
        api.send_request("DELETE", f"pools/{name}", expected_status=204)


def test_errors_name_fields_instead_of_flags(api: ApiClient) -> None:
    error = api.send_request("PUT", "pools/invalid", TARGET | {"write_percent": 101}, expected_status=400)
    assert error["error"]["message"].startswith("write_percent must")


def test_dry_run_of_a_maintenance_validates_the_duration(cluster: LocalCluster) -> None:
    body = {"duration_ms": 48 * 3_600_000}
    ApiClient(cluster).send_request("PUT", "servers/server-0/maintenance?dry_run=true", body, expected_status=400)
