"""Snapshots with stock NBD clients on a real cluster."""

import itertools
import os
import random
import re
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from background_load import repeat_in_background, run_background_load
from harness.blocks import BLOCK_BYTES, MIB, Outcome, count_versions, fill_range, make_block, read_blocks
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.nbd_clients import connect_libnbd, run_client
from harness.ports import reserve_ports
from harness.waiting import wait_for_listener, wait_until

MANUAL = (Path(__file__).parents[2] / "docs/snapshots.md").read_text()
DOCUMENTED_SOCKET = "/run/fedpool/nbd.sock"


def get_uri(cluster: LocalCluster, export_name: str) -> str:
    return make_nbd_uri(cluster.nbd_socket, export_name)


def read_export(cluster: LocalCluster, export_name: str) -> bytes:
    return subprocess.run(["nbdcopy", get_uri(cluster, export_name), "-"], capture_output=True, check=True).stdout


def list_states(cluster: LocalCluster, scope: str) -> dict[str, str]:
    return {snapshot["snapshot"]: snapshot["state"] for snapshot in cluster.cli.run_json("snapshot", "list", scope)}


def wait_for_used_bytes(cluster: LocalCluster, pool_name: str, byte_count: int) -> None:
    wait_until(lambda: cluster.cli.get_pool(pool_name)["snapshots"]["used_bytes"] == byte_count, f"{byte_count=}")


@pytest.fixture
def live(cluster: LocalCluster) -> Iterator[nbd.NBD]:
    """A connection to db/disk, whose 16 MiB have version 1."""
    with connect_libnbd(cluster.create_volume("db", "16MiB", iops=2000)) as handle:
        fill_range(handle, 1)
        yield handle
    cluster.cli.run("pool", "delete", "db", "--force")


def test_refused_commands_name_the_cause_and_change_nothing(cluster: LocalCluster, live: nbd.NBD) -> None:
    cluster.cli.run("snapshot", "create", "db/disk@first")
    cluster.cli.run("snapshot", "hold", "db/disk@first")
    [snapshot] = cluster.cli.run_json("snapshot", "list", "db")
    events = cluster.cli.run_json("pool", "events", "db")
    assert [event["kind"] for event in events[-2:]] == ["snapshot_created", "snapshot_held"]
    for command, exit_code, message in [
        ("snapshot create db/disk", 2, "does not have the form POOL/VOLUME@SNAPSHOT"),
        ("snapshot create db/disk@", 2, "'' is not a valid name"),
        ("snapshot create db/disk@a@b", 2, "'a@b' is not a valid name"),
        ("snapshot create db/disk@a/b", 2, "'b' is not an ID"),
        ("snapshot create db/disk@a/b-1", 2, "cannot have an ID"),
        ("snapshot create db/disk@a db/disk@b", 2, "names volume db/disk twice"),
        ("snapshot create db/disk@a other/disk@a", 2, "must be in one pool"),
        ("snapshot create db/disk@a db/other@a", 1, "volume db/other does not exist"),
        ("snapshot create other/disk@a", 1, "other"),
        ("snapshot create db/disk@first", 1, "snapshot db/disk@first already exists"),
        ("snapshot list db/other", 1, "volume db/other does not exist"),
        ("snapshot hold db/disk@other", 1, "snapshot db/disk@other does not exist"),
        ("snapshot delete db/disk@other", 1, "snapshot db/disk@other does not exist"),
        (f"snapshot release {snapshot['export']}0", 1, "does not exist"),
        ("snapshot delete db/disk@first", 1, "snapshot db/disk@first is held"),
        ("volume delete db/disk --force", 1, "snapshot db/disk@first is held"),
        ("pool delete db --force", 1, "snapshot db/disk@first is held"),
        ("volume delete db/disk@first", 2, "'disk@first' is not a valid name"),
    ]:
        result = cluster.cli.run_unchecked(*command.split())
        assert result.returncode == exit_code and message in result.stderr, (command, result.stderr)
    assert cluster.cli.run_json("snapshot", "list", "db/disk") == [snapshot]
    assert cluster.cli.run_json("pool", "events", "db") == events
    assert re.search(r"db/disk@first .* 16 MiB +ready,held ", cluster.cli.run("snapshot", "list", "db"))
    cluster.cli.run("snapshot", "release", snapshot["export"])


def test_export_is_read_only_and_its_id_is_never_reused(cluster: LocalCluster, live: nbd.NBD) -> None:
    [snapshot] = cluster.cli.run_json("snapshot", "create", "db/disk@first")
    fill_range(live, 2, 0, MIB)
    with connect_libnbd(get_uri(cluster, snapshot["export"])) as handle:
        assert handle.is_read_only()
        for send_request in (lambda: handle.pwrite(b"x" * 512, 0), lambda: handle.trim(MIB, 0)):
            with pytest.raises(nbd.Error, match="EPERM"):
                send_request()
        assert count_versions(handle) == {1: 4096}
        cluster.cli.run("snapshot", "delete", "db/disk@first")
        cluster.cli.run("snapshot", "create", "db/disk@first")
        wait_until(lambda: read_blocks(handle, [0])[0] != 1, "the end of the deleted snapshot")
        assert read_blocks(handle, [0]) == {0: "EIO"}
    assert "No such file" in run_client("nbdinfo", get_uri(cluster, snapshot["export"]), expects_success=False)
    with connect_libnbd(get_uri(cluster, "db/disk@first")) as handle:
        assert count_versions(handle) == {2: 256, 1: 3840}


def test_credential_admits_only_the_snapshots_of_its_pool(cluster: LocalCluster, live: nbd.NBD, tmp_path: Path) -> None:
    cluster.create_volume("foreign", "1MiB")
    cluster.cli.run("snapshot", "create", "foreign/disk@first")
    exports = [cluster.cli.run_json("snapshot", "create", f"db/disk@{name}")[0]["export"] for name in ("a", "b")]
    (tmp_path / "keys.psk").write_text(cluster.cli.run("credential", "issue", "db/backup"))
    with reserve_ports(1) as port:
        flags = (f"--nbd-listen=127.0.0.1:{port}", f"--nbd-socket={tmp_path}/nbd.sock", "--require-volume-id")
        gateway = cluster.cli.start_process(tmp_path / "gateway.log", "gateway", "run", "--threads=2", *flags)
        try:
            wait_for_listener(tmp_path / "nbd.sock")
            uri = f"nbds://db+backup@127.0.0.1:{port}/{{}}?tls-psk-file={tmp_path}/keys.psk"
            fill_range(live, 2)
            with connect_libnbd(uri.format(exports[0])) as handle:
                assert count_versions(handle) == {1: 4096}
            assert "qemu:dirty-bitmap:a" in run_client("nbdinfo", uri.format(exports[1]))
            for name in ("db/disk@a", cluster.cli.run_json("snapshot", "list", "foreign")[0]["export"]):
                run_client("nbdinfo", uri.format(name), expects_success=False)
        finally:
            gateway.kill()
            gateway.wait()


def list_changed_ranges(cluster: LocalCluster, export_name: str, base_name: str) -> list[tuple[int, int]]:
    output = run_client("nbdinfo", f"--map=qemu:dirty-bitmap:{base_name}", get_uri(cluster, export_name))
    rows = [line.split() for line in output.splitlines()]
    return [(int(offset), int(length)) for offset, length, flags, _ in rows if flags == "1"]


def test_dirty_contexts_list_the_changes_since_each_earlier_snapshot(cluster: LocalCluster, live: nbd.NBD) -> None:
    cluster.cli.run("snapshot", "create", "db/disk@a")
    live.pwrite(b"x" * 512, 5 * BLOCK_BYTES + 512)
    cluster.cli.run("snapshot", "create", "db/disk@b")
    live.trim(3 * MIB, 2 * MIB)
    cluster.cli.run("snapshot", "create", "db/disk@c")
    fill_range(live, 2)
    written, trimmed = (5 * BLOCK_BYTES, BLOCK_BYTES), (2 * MIB, 3 * MIB)
    assert list_changed_ranges(cluster, "db/disk@b", "a") == [written]
    assert list_changed_ranges(cluster, "db/disk@c", "b") == [trimmed]
    assert list_changed_ranges(cluster, "db/disk@c", "a") == [written, trimmed]
    for export_name, base_name in (("db/disk@a", "b"), ("db/disk@a", "a"), ("db/disk", "a")):
        flag = f"--map=qemu:dirty-bitmap:{base_name}"
        assert "does not support" in run_client("nbdinfo", flag, get_uri(cluster, export_name), expects_success=False)

    cluster.cli.run("snapshot", "delete", "db/disk@b")
    assert list_changed_ranges(cluster, "db/disk@c", "a") == [written, trimmed]
    # QEMU asks for one extent at a time, and shows a dirty one as lacking data.
    options = f"driver=nbd,path={cluster.nbd_socket},export=db/disk@c,x-dirty-bitmap=qemu:dirty-bitmap:a"
    output = run_client("qemu-img", "map", "--output=json", "--image-opts", options)
    ranges = re.findall(r'"start": (\d+), "length": (\d+),.*"data": false', output)
    assert [(int(offset), int(length)) for offset, length in ranges] == [written, trimmed]


def run_documented_commands(cluster: LocalCluster, directory: Path, commands: str) -> None:
    environment = cluster.cli.environment | {"PATH": f"{cluster.cli.binary.parent}:{os.environ['PATH']}"}
    commands = commands.replace(DOCUMENTED_SOCKET, str(cluster.nbd_socket))
    subprocess.run(["bash", "-ec", commands], cwd=directory, env=environment, check=True, timeout=300)


def test_documented_backup_restores_every_night(cluster: LocalCluster, live: nbd.NBD, tmp_path: Path) -> None:
    script = re.findall(r"```bash\n(.*?)```", MANUAL, re.DOTALL)[0]
    (tmp_path / "backup.sh").write_text(script.replace(DOCUMENTED_SOCKET, str(cluster.nbd_socket)))
    (tmp_path / "backup.sh").chmod(0o755)
    first_command, second_command, restore_command = re.findall(r"```sh\n(\./backup.*?)```", MANUAL, re.DOTALL)[
        0
    ].splitlines()
    cluster.cli.run("pool", "set", "db", "--capacity=160MiB")
    generator = random.Random(1)
    expected_contents = {}
    for night, command in [
        ("2027-01-04", first_command),
        ("2027-01-05", second_command),
        ("2027-01-06", "./backup.sh db/disk 2027-01-06 2027-01-05"),
        ("2027-01-07", "./backup.sh db/disk 2027-01-07 2027-01-06"),
    ]:
        if night == "2027-01-06":
            cluster.cli.run("volume", "resize", "db/disk", "--size=64MiB")
        with connect_libnbd(get_uri(cluster, "db/disk")) as handle:
            for _ in range(0 if night == "2027-01-07" else 10):
                handle.pwrite(generator.randbytes(5000), generator.randrange(handle.get_size() - 5000))
                handle.zero(70000, generator.randrange(handle.get_size() - 70000))
        expected_contents[night] = read_export(cluster, "db/disk")
        run_documented_commands(cluster, tmp_path, command)
    for names in ("2027-01-04 2027-01-07", "2027-01-04", "2027-01-08 2027-01-03"):
        with pytest.raises(subprocess.CalledProcessError):
            run_documented_commands(cluster, tmp_path, f"./backup.sh db/disk {names}")
    assert list_states(cluster, "db") == {"2027-01-07": "ready"}
    assert (tmp_path / "2027-01-05.qcow2").stat().st_size < 3 * MIB
    assert (tmp_path / "2027-01-07.qcow2").stat().st_size < MIB

    for night, expected in expected_contents.items():
        cluster.cli.run("volume", "create", "db/restored", f"--size={len(expected)}B")
        run_documented_commands(cluster, tmp_path, restore_command.replace("2027-01-05", night))
        assert read_export(cluster, "db/restored") == expected, night
        cluster.cli.run("volume", "delete", "db/restored", "--force")


def test_documented_copy_undoes_a_mistake(cluster: LocalCluster, live: nbd.NBD, tmp_path: Path) -> None:
    live.trim(MIB, MIB)
    expected = read_export(cluster, "db/disk")
    cluster.cli.run("snapshot", "create", "db/disk@monday")
    fill_range(live, 2)
    run_documented_commands(cluster, tmp_path, re.findall(r"^nbdcopy .*", MANUAL, re.MULTILINE)[0])
    assert read_export(cluster, "db/disk") == read_export(cluster, "db/disk@monday") == expected


def test_limit_expires_only_expendable_snapshots_and_then_refuses(cluster: LocalCluster, live: nbd.NBD) -> None:
    cluster.cli.run("pool", "set", "db", "--snapshot-limit=20MiB")
    cluster.cli.run("snapshot", "create", "db/disk@expendable", "--expendable")
    fill_range(live, 2)
    wait_for_used_bytes(cluster, "db", 16 * MIB)
    pool = cluster.cli.get_pool("db")
    assert pool["used_bytes"] <= 17 * MIB and pool["snapshots"]["granted_bytes"] > 16 * MIB
    assert any("snapshots use 16 MiB" in warning for warning in pool["warnings"])
    assert re.search(r"Snapshots +1; 16 MiB used, .* granted, limit 20 MiB", cluster.cli.run("pool", "show", "db"))
    sample = f'fedpool_pool_snapshot_used_bytes{{pool="db"}} {16 * MIB}'
    wait_until(lambda: sample in cluster.fetch_text("/metrics"), sample)

    for version, name in enumerate(["first", "second"], start=3):
        cluster.cli.run("snapshot", "create", f"db/disk@{name}")
        fill_range(live, version)
        wait_until(lambda: list_states(cluster, "db")["expendable"] == "expired", "the expiry")
        wait_for_used_bytes(cluster, "db", (version - 2) * 16 * MIB)
    assert "snapshot_expired" in cluster.cli.run("pool", "events", "db")
    run_client("nbdinfo", get_uri(cluster, "db/disk@expendable"), expects_success=False)
    # The refusal counts the smallest report of the replicas, which may lag behind the status.
    refusal = "use 32 MiB, and its limit is 20 MiB"
    wait_until(lambda: refusal in cluster.cli.run_unchecked("snapshot", "create", "db/disk@third").stderr, refusal)
    assert list_states(cluster, "db") == {"expendable": "expired", "first": "ready", "second": "ready"}
    with connect_libnbd(get_uri(cluster, "db/disk@first")) as handle:
        assert count_versions(handle) == {2: 4096}

    for name in ("second", "expendable", "first"):
        cluster.cli.run("snapshot", "delete", f"db/disk@{name}")
    expected = {"count": 0, "used_bytes": 0, "granted_bytes": 0, "limit_bytes": 20 * MIB}
    wait_until(lambda: cluster.cli.get_pool("db")["snapshots"] == expected, "the release of the space")


class OrderedWriter:
    """Write number N has version N, and starts once its predecessor is acknowledged. The volumes take turns."""

    BLOCK_COUNT = 1024

    def __init__(self, handles: list[nbd.NBD]) -> None:
        self._handles = handles
        self.acknowledged_count = 0

    def locate_write(self, number: int) -> tuple[int, int]:
        return number % len(self._handles), random.Random(number).randrange(self.BLOCK_COUNT) * BLOCK_BYTES

    def send_write(self) -> None:
        number = self.acknowledged_count + 1
        volume_index, offset = self.locate_write(number)
        self._handles[volume_index].pwrite(make_block(number, offset), offset)
        self.acknowledged_count = number

    def check_prefix(self, uris: list[str]) -> int:
        """Require that the exports have exactly the first N writes, and return N."""
        offsets = range(0, self.BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES)
        versions: dict[tuple[int, int], Outcome] = {}
        for volume_index, uri in enumerate(uris):
            with connect_libnbd(uri) as handle:
                versions |= {(volume_index, key): value for key, value in read_blocks(handle, offsets).items() if value}
        write_count = max(map(int, versions.values()), default=0)
        assert versions == {self.locate_write(number): number for number in range(1, write_count + 1)}
        return write_count


def test_snapshots_under_load_survive_killed_servers(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(8, 4)
    cluster.cli.run("pool", "create", "db", "--capacity=24MiB", "--iops=3000", "--p99=5s", "--snapshot-limit=1GiB")
    for name, size in (("data", "4MiB"), ("log", "4MiB"), ("fio", "16MiB")):
        cluster.cli.run("volume", "create", f"db/{name}", f"--size={size}")
    generator = random.Random(1)
    numbers = itertools.count()
    write_counts: dict[int, int] = {}

    def check_snapshot(number: int) -> int:
        return writer.check_prefix([get_uri(cluster, f"db/{name}@{number}") for name in ("data", "log")])

    def take_snapshot() -> None:
        number, min_count = next(numbers), writer.acknowledged_count
        cluster.cli.run("snapshot", "create", *(f"db/{name}@{number}" for name in ("data", "log", "fio")))
        max_count = writer.acknowledged_count + 1
        write_counts[number] = check_snapshot(number)
        assert min_count <= write_counts[number] <= max_count
        if len(write_counts) > 4:
            deleted_number = generator.choice(list(write_counts))
            del write_counts[deleted_number]
            for name in ("data", "log", "fio"):
                cluster.cli.run("snapshot", "delete", f"db/{name}@{deleted_number}")

    with ExitStack() as stack:
        handles = [stack.enter_context(connect_libnbd(get_uri(cluster, f"db/{name}"))) for name in ("data", "log")]
        writer = OrderedWriter(handles)
        stack.enter_context(run_background_load(get_uri(cluster, "db/fio")))
        stack.enter_context(repeat_in_background(writer.send_write))
        stack.enter_context(repeat_in_background(take_snapshot, 0.3))
        for role in ("member", "manager", "member"):
            pool = cluster.wait_for_healthy_pool("db")
            others = sorted(set(pool["members"]) - {pool["manager"]})
            failed_server = pool["manager"] if role == "manager" else generator.choice(others)
            cluster.kill_processes(failed_server)
            cluster.wait_for_healthy_pool("db", failed_server)
            cluster.start_processes()
    assert len(set(write_counts.values())) == 4

    cluster.kill_processes("gateway", *cluster.server_names)
    cluster.start_processes()
    assert {number: check_snapshot(number) for number in write_counts} == write_counts
