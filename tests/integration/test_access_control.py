"""Gateway credentials, rotation of the cluster secret, and the audit log."""

import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd
import pytest

from harness.cli import Cli, CommandError
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.logs import wait_for_log_text
from harness.nbd_clients import connect_libnbd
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


def test_attached_volume_is_deleted_only_by_force(cluster: LocalCluster) -> None:
    with connect_libnbd(cluster.create_volume("attached")):
        (attachment,) = cluster.cli.run_json("volume", "show", "attached/disk")["attachments"]
        assert (attachment["gateway"], attachment["connection_count"]) == (socket.gethostname(), 1)
        for command in ("volume delete attached/disk", "pool delete attached"):
            with pytest.raises(CommandError, match=f"exited 1.*attached on {socket.gethostname()}"):
                cluster.cli.run(*command.split())
        cluster.cli.run("pool", "delete", "attached", "--force")
