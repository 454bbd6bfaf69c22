"""Authentication and isolation, as seen by stock clients and by processes with the wrong keys."""

import grp
import json
import os
import random
import socket
import stat
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

import nbd
import pytest

from harness.cli import Cli
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.logs import wait_for_log_text
from harness.nbd_clients import connect_libnbd, run_client
from harness.ports import reserve_ports
from harness.waiting import wait_until

MIB = 1 << 20


@dataclass
class Tenant:
    """A client of the TCP port of a gateway. Its key is in directory/keys.psk."""

    port: int
    directory: Path
    identity: str = ""

    def set_credential(self, psk_line: str) -> None:
        (self.directory / "keys.psk").write_text(psk_line)
        self.identity = psk_line.partition(":")[0]

    def make_uri(self, export_name: str = "") -> str:
        return (
            f"nbds://{quote(self.identity)}@127.0.0.1:{self.port}/{export_name}?tls-psk-file={self.directory}/keys.psk"
        )

    def make_qemu_io_command(self, export_name: str, priority: str = "NORMAL", size: str = "2M") -> list[str]:
        return [
            "qemu-io",
            f"--object=tls-creds-psk,id=tls,endpoint=client,dir={self.directory},username={self.identity},priority={priority}",
            f"--cmd=write -P 9 0 {size}",
            f"--cmd=read -P 9 0 {size}",
            "--image-opts",
            f"driver=nbd,host=127.0.0.1,port={self.port},export={export_name},tls-creds=tls",
        ]


@contextmanager
def run_process(cli: Cli, log_path: Path, *arguments: object) -> Iterator[None]:
    with cli.start_process(log_path, *arguments) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.fixture(scope="module")
def gateway_port(cluster: LocalCluster) -> Iterator[int]:
    cluster.create_volume("own")
    cluster.create_volume("other")
    log_path = cluster.directory / "logs/tcp-gateway.log"
    with (
        reserve_ports(1) as port,
        run_process(cluster.cli, log_path, "gateway", "run", f"--nbd-listen=127.0.0.1:{port}", "--threads=2"),
    ):
        wait_for_log_text(log_path, "serving NBD")
        yield port


@pytest.fixture
def tenant(cluster: LocalCluster, gateway_port: int, tmp_path: Path) -> Tenant:
    result = Tenant(gateway_port, tmp_path)
    result.set_credential(cluster.cli.run("credential", "issue", "own/host"))
    return result


def test_qemu_attaches_over_tls(tenant: Tenant) -> None:
    assert "read 2097152/2097152" in run_client(*tenant.make_qemu_io_command("own/disk", "NORMAL"))


def test_tls_1_2_is_refused_with_the_cause(cluster: LocalCluster, tenant: Tenant) -> None:
    command = tenant.make_qemu_io_command("own/disk", "NORMAL:-VERS-TLS1.3")
    assert subprocess.run(command, capture_output=True, timeout=60, check=False).returncode != 0
    wait_for_log_text(cluster.directory / "logs/tcp-gateway.log", "unsupported protocol")


@contextmanager
def take_over_shards(cluster: LocalCluster) -> Iterator[None]:
    """Keep taking the shards of own/disk through another gateway."""
    is_finished = threading.Event()

    def query_extents() -> None:
        with connect_libnbd(make_nbd_uri(cluster.nbd_socket, "own/disk")) as handle:
            while not is_finished.wait(0.005):
                handle.block_status(handle.get_size(), 0, lambda *_: 0)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(query_extents)
        try:
            yield
        finally:
            is_finished.set()
        future.result()


# After each takeover, the gateway probes the connection with a fragment of the next reply.
def test_qemu_writes_over_tls_during_takeovers(cluster: LocalCluster, tenant: Tenant) -> None:
    with take_over_shards(cluster):
        output = run_client(*tenant.make_qemu_io_command("own/disk", "NORMAL", "16M"))
    assert "failed" not in output


@pytest.mark.parametrize("has_structured_replies", [False, True])
def test_libnbd_writes_over_tls_during_takeovers(
    cluster: LocalCluster, tenant: Tenant, has_structured_replies: bool
) -> None:
    data = random.Random(has_structured_replies).randbytes(16 * MIB)
    uri = tenant.make_uri("own/disk")
    with take_over_shards(cluster), connect_libnbd(uri, request_structured_replies=has_structured_replies) as handle:
        handle.pwrite(data, 0)
        assert handle.pread(len(data), 0) == data


def test_client_without_tls_is_refused(gateway_port: int) -> None:
    uri = f"nbd://127.0.0.1:{gateway_port}/own/disk"
    assert "TLS" in run_client("qemu-img", "info", uri, expects_success=False)
    assert "Operation not supported" in run_client("nbdinfo", uri, expects_success=False)


def test_wrong_key_and_key_of_another_pool_are_refused(cluster: LocalCluster, tenant: Tenant) -> None:
    other_key = cluster.cli.run("credential", "issue", "other/host").partition(":")[2]
    for psk_line in (f"own+host:{'00' * 32}\n", f"own+host:{other_key}", f"missing+host:{other_key}"):
        tenant.set_credential(psk_line)
        assert "handshake" in run_client("nbdinfo", tenant.make_uri("own/disk"), expects_success=False)
        assert "handshake" in run_client(*tenant.make_qemu_io_command("own/disk"), expects_success=False)


def test_another_pool_is_indistinguishable_from_a_missing_one(tenant: Tenant) -> None:
    exports = json.loads(run_client("nbdinfo", "--json", "--list", tenant.make_uri()))["exports"]
    assert [export["export-name"] for export in exports] == ["own/disk"]
    other_error, missing_error = (
        run_client(*tenant.make_qemu_io_command(f"{name}/disk"), expects_success=False) for name in ("other", "missing")
    )
    assert other_error.replace("other/", "missing/") == missing_error


def test_revocation_ends_only_the_connections_of_that_credential(cluster: LocalCluster, tenant: Tenant) -> None:
    with connect_libnbd(tenant.make_uri("own/disk")) as kept:
        tenant.set_credential(cluster.cli.run("credential", "issue", "own/revoked"))
        with connect_libnbd(tenant.make_uri("own/disk")) as revoked:
            revoked.pwrite(b"data", 0)
            cluster.cli.run("credential", "revoke", "own/revoked")
            with pytest.raises(nbd.Error):
                wait_until(lambda: not revoked.pread(512, 0), "the connection to be closed")
        assert "handshake" in run_client("nbdinfo", tenant.make_uri("own/disk"), expects_success=False)
        assert kept.pread(4, 0) == b"data"


def test_stalled_and_malformed_handshakes_are_closed_and_disturb_no_tenant(
    cluster: LocalCluster, tenant: Tenant
) -> None:
    generator = random.Random(1)
    with ExitStack() as stack:
        attached = stack.enter_context(connect_libnbd(tenant.make_uri("own/disk")))
        connections = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=60))
            for port in [tenant.port] * 400 + [cluster.base_port] * 100
        ]
        for connection in connections[::4]:
            with suppress(ConnectionError):
                connection.sendall(generator.randbytes(1000))
        run_client(*tenant.make_qemu_io_command("own/disk"))
        assert attached.pread(1, 0) == bytes([9])
        for connection in connections:
            with suppress(ConnectionError), connection.makefile("rb") as replies:
                assert len(replies.read()) < 1000


def test_new_pool_never_shows_freed_blocks(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, 3, "--uncapped", "--capacity=64MiB")
    with connect_libnbd(cluster.create_volume("first", "32MiB")) as handle:
        handle.pwrite(b"s" * 32 * MIB, 0)
    cluster.cli.run("volume", "delete", "first/disk")
    cluster.cli.run("pool", "delete", "first")
    expected = bytearray(32 * MIB)
    with connect_libnbd(wait_until(lambda: cluster.create_volume("second", "32MiB"), "free capacity")) as handle:
        for offset in range(100, len(expected), MIB // 8):
            handle.pwrite(b"\1", offset)
            expected[offset] = 1
        assert handle.pread(len(expected), 0) == expected


def make_server_arguments(directory: Path, port: int) -> list[str]:
    flags = "server run --name=outsider --rack=rack-0 --capacity=64MiB --iops=1000 --bandwidth=24MiB/s --latency=1ms"
    return [*flags.split(), f"--data-dir={directory}/data", f"--listen=127.0.0.1:{port}"]


def test_process_with_another_secret_gets_nothing(binary: Path, cluster: LocalCluster, tmp_path: Path) -> None:
    outsider = Cli(binary, f"127.0.0.1:{cluster.base_port}", tmp_path / "secret")
    outsider.run("secret", "create", tmp_path / "secret")
    result = outsider.run_unchecked("server", "list")
    assert (result.returncode, result.stdout) == (1, "")
    assert "secret" in result.stderr
    with reserve_ports(1) as port, run_process(outsider, tmp_path / "log", *make_server_arguments(tmp_path, port)):
        local_cli = Cli(binary, f"127.0.0.1:{port}", tmp_path / "secret")
        wait_until(local_cli.list_servers, "the outsider to listen")
        wait_for_log_text(cluster.directory / "logs/server-0.log", "wrong cluster secret")
        assert "outsider" not in cluster.cli.list_servers()
        assert list(local_cli.list_servers()) == ["outsider"]


def test_server_of_another_cluster_with_the_same_secret_is_ignored(
    binary: Path, start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3, 3)
    with reserve_ports(1) as port:
        outsider = Cli(binary, f"127.0.0.1:{port}", cluster.directory / "secret")
        with run_process(outsider, tmp_path / "log", *make_server_arguments(tmp_path, port)):
            wait_until(lambda: outsider.run("cluster", "init"), "cluster init")
        with run_process(cluster.cli, tmp_path / "log", *make_server_arguments(tmp_path, port)):
            wait_for_log_text(cluster.directory / "logs/server-1.log", "cluster_id=")
            assert "outsider" not in cluster.cli.list_servers()
            assert list(outsider.list_servers()) == ["outsider"]


def test_socket_group_gets_access_to_the_socket_only(cluster: LocalCluster, tmp_path: Path) -> None:
    group = grp.getgrnam("nogroup") if os.geteuid() == 0 else grp.getgrgid(os.getegid())
    path = tmp_path / "nbd.sock"
    flags = (f"--nbd-socket={path}", f"--nbd-socket-group={group.gr_name}")
    with cluster.cli.start_process(tmp_path / "gateway.log", "gateway", "run", *flags) as gateway:
        try:
            wait_until(lambda: path.exists() and stat.S_IMODE(path.stat().st_mode) == 0o660, "the socket's mode")
            assert path.stat().st_gid == group.gr_gid
        finally:
            gateway.terminate()
    result = cluster.cli.run_unchecked("gateway", "run", flags[0], "--nbd-socket-group=missing-group")
    assert (result.returncode, "'missing-group' does not exist" in result.stderr) == (2, True)
