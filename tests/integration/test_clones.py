"""Clones with real clients on two gateways."""

import random
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from background_load import repeat_in_background
from harness.blocks import BLOCK_BYTES, MIB, count_versions, fill_range, make_block
from harness.fleet import Fleet
from harness.nbd_clients import run_client
from vhost_front_end import FrontEnd

IMAGE_BYTES = 16 * MIB
DATA_BYTES = 12 * MIB


@pytest.fixture
def fleet(fleet: Fleet) -> Fleet:
    """db/image@base has DATA_BYTES of version 1, which the live volume has replaced."""
    fleet.start_cluster(rack_count=4, capacity="512MiB")
    fleet.cli.run("pool", "create", "db", "--capacity=96MiB", "--iops=2000", "--p99=5s")
    fleet.cli.run("volume", "create", "db/image", f"--size={IMAGE_BYTES}")
    image = fleet.connect_volume("db/image")
    fill_range(image, 1, 0, DATA_BYTES)
    fleet.cli.run("snapshot", "create", "db/image@base")
    fill_range(image, 2, 0, DATA_BYTES // 2)
    image.shutdown()
    assert "16 MiB, a clone of db/image@base" in fleet.cli.run("volume", "clone", "db/image@base", "db/a")
    return fleet


def read_all(handle: nbd.NBD) -> bytearray:
    return bytearray().join(handle.pread(MIB, offset) for offset in range(0, handle.get_size(), MIB))


def test_clones_serve_nbd_and_vhost_user_at_once(fleet: Fleet, tmp_path: Path) -> None:
    fleet.cli.run("volume", "clone", "db/image@base", "db/b", "--size=20MiB")
    fleet.add_gateway("second", name="second", vhost_user=f"db/b={fleet.directory}/vhost.sock")
    run_client("qemu-img", "compare", fleet.get_uri("db/image@base"), fleet.get_uri("db/b", "second"))
    assert run_client("nbdinfo", "--map", fleet.get_uri("db/a")) == run_client(
        "nbdinfo", "--map", fleet.get_uri("db/image@base")
    )
    assert fleet.cli.run_json("volume", "show", "db/a")["used_bytes"] == 0

    reference = tmp_path / "reference.raw"
    run_client("nbdcopy", fleet.get_uri("db/image@base"), str(reference))
    for target in (str(reference), fleet.get_uri("db/a")):
        run_client("qemu-io", "-f", "raw", "-c", "write 100 5000", "-c", "write -z -u 1000000 3000000", target)
    run_client("qemu-img", "compare", "-f", "raw", "-F", "raw", str(reference), fleet.get_uri("db/a", "second"))

    with ExitStack() as stack:
        guest = FrontEnd(stack)
        guest.start_device(fleet.directory / "vhost.sock")
        assert guest.read_bytes(0, BLOCK_BYTES) == make_block(1, 0)
        guest.write_bytes(512, b"x" * 512)
        assert guest.read_bytes(0, BLOCK_BYTES) == make_block(1, 0)[:512] + b"x" * 512 + make_block(1, 0)[1024:]
    assert count_versions(fleet.connect_volume("db/b"), BLOCK_BYTES) == {1: 3071, 0: 2048}


def test_flattening_under_writes_frees_the_source(fleet: Fleet) -> None:
    clone = fleet.connect_volume("db/a")
    expected = read_all(clone)
    generator = random.Random(1)

    def send_write() -> None:
        length = generator.choice([1, 512, 4096, 20000])
        offset = generator.randrange(IMAGE_BYTES - length)
        data = generator.choice([bytes(length), generator.randbytes(length)])
        if any(data):
            clone.pwrite(data, offset)
        else:
            clone.zero(length, offset)
        expected[offset : offset + length] = data

    with repeat_in_background(send_write):
        fleet.cli.run("volume", "flatten", "db/a", "--wait")
        fleet.cli.run("volume", "delete", "db/image", "--force")
    assert read_all(clone) == expected
    assert "db/image@base (flattened)" in fleet.cli.run("volume", "show", "db/a")
    kinds = [event["kind"] for event in fleet.cli.run_json("pool", "events", "db")]
    assert [kind for kind in kinds if kind.startswith("flatten")] == ["flatten_started", "flatten_completed"]
    fleet.restart_processes("gateway")
    assert read_all(fleet.connect_volume("db/a")) == expected


def test_clone_in_another_pool_outlives_the_pool_of_its_source(fleet: Fleet) -> None:
    fleet.cli.run("pool", "create", "vms", "--capacity=16MiB", "--iops=500", "--p99=5s")
    fleet.cli.run("volume", "clone", "db/image@base", "vms/b")
    clone = fleet.connect_volume("vms/b")
    fill_range(clone, 3, DATA_BYTES - MIB, DATA_BYTES)
    assert count_versions(clone) == {1: 2816, 3: 256, 0: 1024}
    fleet.cli.run("volume", "flatten", "vms/b", "--wait")
    fleet.cli.run("pool", "delete", "db", "--force")
    assert fleet.cli.run_json("volume", "show", "vms/b")["source"] == "db/image@base"
    fleet.restart_processes("gateway")
    assert count_versions(fleet.connect_volume("vms/b")) == {1: 2816, 3: 256, 0: 1024}


def test_refused_commands_name_the_cause_and_change_nothing(fleet: Fleet) -> None:
    volumes = fleet.cli.run_json("volume", "list", "db")
    for command, exit_code, message in [
        ("volume clone db/image db/b", 2, "does not have the form POOL/VOLUME@SNAPSHOT"),
        ("volume clone db/image@base db/b@c", 2, "is not a valid name"),
        ("volume clone db/image@other db/b", 1, "snapshot db/image@other does not exist"),
        ("volume clone db/image@base db/image", 1, "already exists, and is no clone"),
        ("volume clone db/image@base db/b --size=1MiB", 2, "--size must be at least the 16 MiB"),
        ("volume clone db/image@base db/b --size=1GiB", 1, "raise the pool's --capacity"),
        ("volume clone db/image@base other/b", 1, "pool 'other'"),
        ("volume flatten db/image", 1, "volume db/image is no clone"),
        ("volume flatten db/b", 1, "volume db/b does not exist"),
        ("snapshot delete db/image@base", 1, "is the source of a"),
        ("volume delete db/image --force", 1, "is the source of a"),
    ]:
        result = fleet.cli.run_unchecked(*command.split())
        assert result.returncode == exit_code and message in result.stderr, (command, result.stderr)
    assert fleet.cli.run_json("volume", "list", "db") == volumes
    fleet.cli.run("pool", "delete", "db", "--force")
