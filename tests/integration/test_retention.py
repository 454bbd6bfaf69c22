"""`volume delete --retain` and `volume restore` with stock NBD clients."""

from collections.abc import Iterator

import nbd
import pytest

from harness.blocks import BLOCK_BYTES, count_versions, fill_range
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.nbd_clients import connect_libnbd, run_client
from harness.waiting import wait_until


@pytest.fixture
def uri(cluster: LocalCluster) -> Iterator[str]:
    """db/disk has version 2 in its 1024 blocks, and db/disk@first has version 1."""
    volume_uri = cluster.create_volume("db", "4MiB", iops=2000)
    with connect_libnbd(volume_uri) as handle:
        fill_range(handle, 1)
        cluster.cli.run("snapshot", "create", "db/disk@first")
        fill_range(handle, 2)
    yield volume_uri
    cluster.cli.run("pool", "delete", "db", "--force")


def test_retained_volume_keeps_its_name_space_and_snapshots(cluster: LocalCluster, uri: str) -> None:
    [original] = cluster.cli.run_json("volume", "list", "db")
    used_bytes = cluster.cli.run_json("volume", "show", "db/disk")["used_bytes"]
    snapshot_uri = make_nbd_uri(cluster.nbd_socket, "db/disk@first")
    assert "undoes that for 7d" in cluster.cli.run("volume", "delete", "db/disk", "--retain", "7d")
    assert cluster.cli.run_json("volume", "list")[0]["retention"]["remaining_s"] == 7 * 86400
    assert "deleted, retained for about 7d" in cluster.cli.run("volume", "list", "db")
    assert cluster.cli.run_json("volume", "usage", "db")[0]["used_bytes"] >= used_bytes >= 1024 * BLOCK_BYTES
    assert "db/disk" not in run_client("nbdinfo", "--list", make_nbd_uri(cluster.nbd_socket, ""))
    for refused_uri in (uri, snapshot_uri):
        assert "is deleted and retained" in run_client("qemu-img", "info", refused_uri, expects_success=False)
    for command, message in [
        ("volume create db/disk --size 4MiB", "is deleted and retained"),
        ("volume create db/other --size 4KiB", "has 0 B of its capacity"),
        ("volume resize db/disk --size 4MiB", "is deleted and retained"),
        ("volume set db/disk --max-iops 100", "is deleted and retained"),
        ("snapshot create db/disk@second", "is deleted and retained"),
        ("snapshot hold db/disk@first", "is deleted and retained"),
        ("pool delete db", "retains the deleted volume disk"),
        ("volume delete db/disk --retain 10ms", "--retain must be from 1s to 3650d"),
        ("volume restore db/other", "does not exist"),
    ]:
        result = cluster.cli.run_unchecked(*command.split())
        assert result.returncode != 0 and message in result.stderr, (command, result.stderr)

    assert cluster.cli.run_json("volume", "restore", "db/disk")["export"] == original["export"]
    assert cluster.cli.run_json("volume", "list", "db") == [original]
    with connect_libnbd(uri) as handle, connect_libnbd(snapshot_uri) as snapshot:
        assert count_versions(handle) == {2: 1024}
        fill_range(handle, 3)
        assert count_versions(snapshot) == {1: 1024}


def test_attached_volume_needs_force_and_then_refuses_its_client(cluster: LocalCluster, uri: str) -> None:
    with connect_libnbd(uri) as handle:
        handle.pread(BLOCK_BYTES, 0)
        assert "is attached" in cluster.cli.run_unchecked("volume", "delete", "db/disk", "--retain=1h").stderr
        cluster.cli.run("volume", "delete", "db/disk", "--retain=1h", "--force")
        with pytest.raises(nbd.Error):
            handle.pwrite(bytes(BLOCK_BYTES), 0)
        with pytest.raises(nbd.Error):
            handle.pread(BLOCK_BYTES, 0)
    cluster.cli.run("volume", "restore", "db/disk")
    with connect_libnbd(uri) as handle:
        assert count_versions(handle) == {2: 1024}


@pytest.mark.parametrize("flags", [(), ("--retain=1s",)])
def test_retention_ends_by_command_or_by_time(cluster: LocalCluster, uri: str, flags: tuple[str, ...]) -> None:
    cluster.cli.run("volume", "delete", "db/disk", "--retain=7 days")
    cluster.cli.run("volume", "delete", "db/disk", *flags)
    wait_until(lambda: not cluster.cli.run_json("volume", "list", "db"), "the deletion")
    assert "does not exist" in cluster.cli.run_unchecked("volume", "restore", "db/disk").stderr
    cluster.cli.run("volume", "create", "db/disk", "--size=4MiB")
    with connect_libnbd(uri) as handle:
        assert handle.pread(BLOCK_BYTES, 0) == bytes(BLOCK_BYTES)


def test_retained_clone_keeps_its_source_and_retained_volume_is_no_source(cluster: LocalCluster, uri: str) -> None:
    cluster.cli.run("pool", "set", "db", "--capacity=8MiB")
    cluster.cli.run("volume", "delete", "db/disk", "--retain=1h")
    assert "is deleted and retained" in cluster.cli.run_unchecked("volume", "clone", "db/disk@first", "db/copy").stderr
    cluster.cli.run("volume", "restore", "db/disk")
    cluster.cli.run("volume", "clone", "db/disk@first", "db/copy")
    cluster.cli.run("volume", "delete", "db/copy", "--retain=1h")
    for command, message in [
        ("volume delete db/disk --retain=1s", "is the source of"),
        ("snapshot delete db/disk@first", "is the source of"),
        ("volume flatten db/copy", "is deleted and retained"),
    ]:
        assert message in cluster.cli.run_unchecked(*command.split()).stderr, command
    cluster.cli.run("volume", "restore", "db/copy")
    with connect_libnbd(uri.replace("db/disk", "db/copy")) as handle:
        assert count_versions(handle) == {1: 1024}
