"""Gateways with an HTTP or a TLS listener, and their clients."""

import json
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import nbd

from harness.fleet import Fleet
from harness.waiting import wait_until


@dataclass
class HttpClient:
    address: str
    token: str

    @property
    def headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"}

    def open_connection(self) -> HTTPConnection:
        return HTTPConnection(self.address, timeout=90)

    def send_request(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        """Return the status code and the JSON document of /api/v1/`path`."""
        with closing(self.open_connection()) as connection:
            connection.request(method, f"/api/v1/{path}", body and json.dumps(body), self.headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")


@dataclass
class TlsClient:
    """key_directory/keys.psk must have the credential POOL/host."""

    host: str
    port: int
    key_directory: Path

    def connect_volume(self, export_name: str) -> nbd.NBD:
        """Dropping the last reference to the result closes its socket without NBD_CMD_DISC."""
        handle = nbd.NBD()
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_username(_get_identity(export_name))
        handle.set_tls_psk_file(str(self.key_directory / "keys.psk"))
        handle.set_export_name(export_name)
        handle.connect_tcp(self.host, str(self.port))
        return handle

    def make_qemu_io_command(self, export_name: str, *image_options: str, priority: str = "NORMAL") -> list[str]:
        """`priority` is the priority string of GnuTLS."""
        credentials = f"dir={self.key_directory},username={_get_identity(export_name)},priority={priority}"
        server = f"server.type=inet,server.host={self.host},server.port={self.port}"
        return [
            "qemu-io",
            f"--object=tls-creds-psk,id=tls0,endpoint=client,{credentials}",
            "--image-opts",
            ",".join([f"driver=nbd,{server},export={export_name},tls-creds=tls0", *image_options]),
        ]


def _get_identity(export_name: str) -> str:
    return f"{export_name.partition('/')[0]}+host"


def add_http_gateway(fleet: Fleet, node_name: str, **flags: Any) -> HttpClient:
    node = fleet.define_gateway(node_name, **flags)
    node.flags["http_listen"] = node.address
    fleet.start_processes(node_name)
    wait_until(lambda: "serving the dashboard" in fleet.read_log(node_name), f"the HTTP listener of {node_name}")
    return HttpClient(node.address, fleet.get_cli(node_name).run("secret", "token").strip())


def add_tls_gateway(fleet: Fleet, node_name: str, **flags: Any) -> TlsClient:
    node = fleet.define_gateway(node_name, **flags)
    node.flags["nbd_listen"] = node.address
    fleet.start_processes(node_name)
    return TlsClient(node.host.address, node.port, fleet.directory)


def issue_tls_credential(fleet: Fleet, pool_name: str) -> None:
    """Let every TlsClient of the fleet attach the volumes of the pool."""
    with (fleet.directory / "keys.psk").open("a") as key_file:
        key_file.write(fleet.cli.run("credential", "issue", f"{pool_name}/host"))
