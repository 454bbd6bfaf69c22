"""Gateway credentials, rotation of the cluster secret, and the audit log."""

import http.client
import signal
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import nbd
import pytest

from harness.cli import Cli, CommandError
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.logs import wait_for_log_text
from harness.nbd_clients import connect_libnbd
from harness.ports import reserve_ports
from harness.waiting import wait_until

BLOCK_BYTES = 4096


def issue_credential(cluster: LocalCluster, name: str, path: Path) -> Cli:
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(cluster.cli.run("gateway", "credential", name))
    temporary_path.replace(path)
    return Cli(cluster.cli.binary, cluster.cli.environment["FEDPOOL_JOIN"], path)


@contextmanager
def run_gateway(cli: Cli, directory: Path, *flags: str) -> Iterator[Path]:
    """Yield the path of the NBD socket."""
    socket_path = directory / "nbd.sock"
    with cli.start_process(directory / "gateway.log", "gateway", "run", "--nbd-socket", socket_path, *flags) as gateway:
        try:
            wait_until(socket_path.exists, "the gateway to listen")
            yield socket_path
        finally:
            gateway.kill()


def test_gateway_credential_permits_io_and_queries_only(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.create_volume("limited")
    cli = issue_credential(cluster, "host-1", tmp_path / "credential")
    with run_gateway(cli, tmp_path) as path, connect_libnbd(make_nbd_uri(path, "limited/disk")) as handle:
        handle.pwrite(b"a" * BLOCK_BYTES, 0)
        assert handle.pread(BLOCK_BYTES, 0) == b"a" * BLOCK_BYTES
    assert cli.get_pool("limited")["state"] == "healthy"
    for command in (
        "pool delete limited",
        "pool create other --capacity=1MiB --iops=1 --p99=1s",
        "volume delete limited/disk",
        "server drain server-0",
        "gateway credential host-2",
        "gateway revoke host-2",
    ):
        with pytest.raises(CommandError, match=r"exited 1.*needs the cluster secret"):
            cli.run(*command.split())
    with pytest.raises(CommandError, match=r"exited 2.*gateway credential"):
        cli.run("server", "run", "--rack=a", "--listen=127.0.0.1:1", "--data-dir", tmp_path, "--capacity=64MiB")


@pytest.mark.parametrize("has_credential", [True, False])
def test_revoked_gateway_cannot_write(cluster: LocalCluster, tmp_path: Path, has_credential: bool) -> None:
    name = f"revoked-{has_credential}"
    uri = cluster.create_volume(name)
    cli = issue_credential(cluster, name, tmp_path / "credential") if has_credential else cluster.cli
    with run_gateway(cli, tmp_path, f"--name={name}") as path, connect_libnbd(uri) as other_handle:
        handle = nbd.NBD()
        handle.connect_uri(make_nbd_uri(path, f"{name}/disk"))
        handle.pwrite(b"a" * BLOCK_BYTES, 0)
        assert "Warning" not in cluster.cli.run("gateway", "revoke", name)

        buffer = nbd.Buffer.from_bytearray(bytearray(b"b" * BLOCK_BYTES))
        handle.aio_pwrite(buffer, 0)
        handle.poll(1000)
        assert other_handle.pread(BLOCK_BYTES, 0) == b"a" * BLOCK_BYTES


def test_new_credential_readmits_the_name_but_not_the_revoked_credential(cluster: LocalCluster, tmp_path: Path) -> None:
    revoked_cli = issue_credential(cluster, "host-3", tmp_path / "first")
    cluster.cli.run("gateway", "revoke", "host-3")
    assert issue_credential(cluster, "host-3", tmp_path / "second").list_servers()
    with pytest.raises(CommandError, match="'host-3' is revoked"):
        revoked_cli.list_servers()

    (tmp_path / "first").write_text((tmp_path / "first").read_text().replace(":0:", ":2:"))
    with pytest.raises(CommandError, match="different cluster secret"):
        revoked_cli.list_servers()


def test_changes_are_logged_with_their_caller(cluster: LocalCluster) -> None:
    cluster.create_volume("audited")
    cli = Cli(cluster.cli.binary, cluster.cli.environment["FEDPOOL_JOIN"], cluster.directory / "secret")
    cli.environment["SUDO_USER"] = "alice"
    cli.run("volume", "delete", "audited/disk")
    lines = [line for path in (cluster.directory / "logs").iterdir() for line in path.read_text().splitlines()]
    assert any("audit: caller=alice@" in line and "volume delete" in line and "pool=audited" in line for line in lines)


def test_secret_rotation_fails_no_request(start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = start_cluster(4, 4)
    uri = cluster.create_volume("db")
    (tmp_path / "old-secret").write_text((cluster.directory / "secret").read_text())
    old_cli = Cli(cluster.cli.binary, cluster.cli.environment["FEDPOOL_JOIN"], tmp_path / "old-secret")
    gateway_cli = issue_credential(cluster, "host-1", tmp_path / "credential")
    with (
        run_gateway(gateway_cli, tmp_path) as path,
        connect_libnbd(make_nbd_uri(path, "db/disk")) as writer,
        connect_libnbd(uri) as reader,
    ):
        write_count = 0

        def run_command_between_requests(cli: Cli, *arguments: str) -> str:
            nonlocal write_count
            write_count += 1
            block = write_count.to_bytes(BLOCK_BYTES, "little")
            writer.pwrite(block, 0)
            assert reader.pread(BLOCK_BYTES, 0) == block
            result = cli.run_unchecked(*arguments)
            return result.stdout + result.stderr

        def rotate_until_output(text: str) -> None:
            wait_until(lambda: text in run_command_between_requests(cluster.cli, "secret", "rotate"), text)

        rotate_until_output("Step 1 of 3")
        rotate_until_output("Step 2 of 3")
        rotate_until_output("a credential from it: host-1")
        issue_credential(cluster, "host-1", tmp_path / "credential")
        wait_for_log_text(tmp_path / "gateway.log", "loaded the changed secret file")
        rotate_until_output("Step 3 of 3")
        wait_until(
            lambda: "different cluster secret" in run_command_between_requests(old_cli, "server", "list"),
            "the old secret to be refused",
        )
    assert cluster.wait_for_healthy_pool("db")["counters"]["started_move_count"] == 0


def test_token_of_a_replaced_credential_is_valid_until_the_rotation_ends(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3, 3)
    cli = issue_credential(cluster, "host-1", tmp_path / "credential")
    with reserve_ports(1) as port, run_gateway(cli, tmp_path, f"--http-listen=127.0.0.1:{port}"):
        wait_for_log_text(tmp_path / "gateway.log", "serving the dashboard")

        def get_status_code(token: str) -> int:
            with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
                connection.request("GET", "/api/v1/servers", headers={"Authorization": f"Bearer {token}"})
                return connection.getresponse().status

        def rotate_secret() -> None:
            wait_until(lambda: cluster.cli.run_unchecked("secret", "rotate").returncode == 0, "the next step")

        previous_token = cli.run("secret", "token").strip()
        rotate_secret()
        rotate_secret()
        issue_credential(cluster, "host-1", tmp_path / "credential")
        token = cli.run("secret", "token").strip()
        wait_until(lambda: get_status_code(token) == 200, "the new token to be accepted")
        time.sleep(3)  # Three polls of the servers' secrets.
        assert get_status_code(previous_token) == 200
        rotate_secret()
        wait_until(lambda: get_status_code(previous_token) == 401, "the previous token to be refused")
        assert get_status_code(token) == 200


def test_paused_processes_load_the_secret_after_missing_every_step(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(4, 4)
    uri = cluster.create_volume("db")
    paused_names = ("server-3", "gateway")
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    for _ in range(3):
        cluster.cli.run("secret", "rotate", "--force")
        wait_until(lambda: cluster.cli.run_unchecked("pool", "list").returncode == 0, "the servers to load the step")
    for name in paused_names:
        cluster.send_signal(name, signal.SIGCONT)
        wait_for_log_text(cluster.directory / f"logs/{name}.log", "loaded the changed secret file")
    wait_until(lambda: cluster.cli.list_servers()["server-3"]["state"] == "up", "server-3 to rejoin")
    with connect_libnbd(uri) as handle:
        handle.pwrite(b"a", 0)


@pytest.mark.parametrize("is_listed", [True, False])
def test_revocation_covers_a_credential_that_only_silent_servers_know(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, is_listed: bool
) -> None:
    cluster = start_cluster(3, 3)
    if is_listed:
        cluster.kill_processes("server-2")
    else:
        cluster.cli.run("gateway", "revoke", "host-6")
    # A server of another cluster with the same secret issues the credential that server-2 could have issued.
    with reserve_ports(1) as port:
        other_cli = Cli(cluster.cli.binary, f"127.0.0.1:{port}", cluster.directory / "secret")
        command = f"server run --rack=a --listen=127.0.0.1:{port} --data-dir={tmp_path}/data --capacity=64MiB"
        command += " --iops=100 --bandwidth=10MB/s --latency=1ms"
        with other_cli.start_process(tmp_path / "log", *command.split()) as server:
            try:
                wait_until(lambda: other_cli.run_unchecked("gateway", "revoke", "host-6").returncode == 0, "the server")
                (tmp_path / "credential").write_text(other_cli.run("gateway", "credential", "host-6"))
            finally:
                server.kill()
    cli = Cli(cluster.cli.binary, cluster.cli.environment["FEDPOOL_JOIN"], tmp_path / "credential")
    assert cli.list_servers()
    cluster.cli.run("gateway", "revoke", "host-6")
    with pytest.raises(CommandError, match="'host-6' is revoked"):
        cli.list_servers()


def test_revocation_cuts_off_the_http_api_and_refusals_are_audited(cluster: LocalCluster, tmp_path: Path) -> None:
    token = cluster.cli.run("secret", "token").strip()
    with (
        reserve_ports(1) as port,
        run_gateway(cluster.cli, tmp_path, "--name=host-4", f"--http-listen=127.0.0.1:{port}"),
    ):
        wait_for_log_text(tmp_path / "gateway.log", "serving the dashboard")
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)

        def request_credential(token: str) -> int:
            connection.request(
                "PUT", "/api/v1/gateways/host-5/credential", headers={"Authorization": f"Bearer {token}"}
            )
            response = connection.getresponse()
            response.read()
            return response.status

        assert request_credential(token) == 200
        assert any("gateway credential name=host-5" in path.read_text() for path in cluster.directory.glob("logs/*"))
        assert request_credential("wrong") == 401
        wait_for_log_text(tmp_path / "gateway.log", "PUT /api/v1/gateways/host-5/credential: status_code=401")
        cluster.cli.run("gateway", "revoke", "host-4")
        assert request_credential(token) == 403


def test_attached_volume_is_deleted_only_by_force(cluster: LocalCluster) -> None:
    with connect_libnbd(cluster.create_volume("attached")):
        (attachment,) = cluster.cli.run_json("volume", "show", "attached/disk")["attachments"]
        assert (attachment["gateway"], attachment["connection_count"]) == (socket.gethostname(), 1)
        for command in ("volume delete attached/disk", "pool delete attached"):
            with pytest.raises(CommandError, match=f"exited 1.*attached on {socket.gethostname()}"):
                cluster.cli.run(*command.split())
        cluster.cli.run("pool", "delete", "attached", "--force")
