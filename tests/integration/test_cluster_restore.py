"""The procedure of docs/operations.md that returns a whole cluster to a backup of its disks."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet, copy_directory
from harness.waiting import wait_until

POOL_NAMES = ["deleted-pool", "deleted-volume", "overwritten"]


def create_later_volume(fleet: Fleet) -> str:
    """Return its full export name."""
    fleet.cli.run("pool", "set", "overwritten", "--capacity=2MiB")
    wait_until(lambda: fleet.cli.run("volume", "create", "overwritten/later", "--size=1MiB"), "the creation")
    return next(row["export"] for row in fleet.cli.run_json("volume", "list") if "/later/" in row["export"])


def restore_disks(fleet: Fleet, backup: dict[str, Path]) -> None:
    """Also empty the host records."""
    for name, disk_copy in backup.items():
        fleet.restore_disk(name, disk_copy)
        directory = fleet.nodes[name].host.host_record_directory
        shutil.rmtree(directory)
        directory.mkdir()


def test_server_and_gateway_from_after_the_backup_have_no_effect(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=4)
    cli = fleet.cli
    for name in POOL_NAMES:
        fill_range(fleet.connect_volume(fleet.create_volume(name, "1MiB", iops=100)), 1)
    names = fleet.list_server_names()
    fleet.stop_processes("gateway")
    fleet.stop_processes(*names)
    backup = {name: fleet.copy_disk(name) for name in names}
    fleet.start_processes(*names)

    # The operator forgets these two, so they keep the former secret.
    former_secret_file = shutil.copy(fleet.secret_file, fleet.directory / "former-secret")
    fleet.add_server("newer", "r4", secret_file=former_secret_file)
    fleet.add_gateway("forgotten", secret_file=former_secret_file)
    wait_until(lambda: all("newer" in pool["voters"] for pool in cli.list_pools().values()), "the new voter")
    # Each restart raises the config numbers that the gateway relays.
    for name in names * 2:
        fleet.stop_processes(name)
        fleet.start_processes(name)
        fleet.wait_for_healthy_pool("overwritten")
    handle = fleet.connect_volume("overwritten/disk", "forgotten")
    fill_range(handle, 2)
    later_export_name = create_later_volume(fleet)
    cli.run("volume", "delete", "deleted-volume/disk", "--force")
    cli.run("pool", "delete", "deleted-pool", "--force")

    fleet.cut_power(*names, "newer")
    restore_disks(fleet, backup)
    fleet.secret_file.unlink()
    cli.run("secret", "create", fleet.secret_file)
    fleet.start_processes("newer", *names, "gateway")
    with suppress(nbd.Error):
        handle.aio_pread(nbd.Buffer(4096), 0)
    wait_until(lambda: "different cluster secret" in fleet.read_log("newer"), "the refusal of the newer server")
    time.sleep(10)

    for name in POOL_NAMES:
        assert "newer" not in fleet.wait_for_healthy_pool(name)["voters"]
        assert count_versions(fleet.connect_volume(f"{name}/disk")) == {1: 256}
    assert create_later_volume(fleet) != later_export_name


def test_running_gateway_with_the_same_secret_blocks_no_pool(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    fill_range(fleet.connect_volume(fleet.create_volume("db", "1MiB", iops=100)), 1)
    names = fleet.list_server_names()
    fleet.stop_processes("gateway", *names)
    backup = {name: fleet.copy_disk(name) for name in names}
    fleet.start_processes(*names, "gateway")
    for name in names * 3:
        fleet.stop_processes(name)
        fleet.start_processes(name)
        fleet.wait_for_healthy_pool("db")
    handle = fleet.connect_volume("db/disk")
    fill_range(handle, 2)
    fleet.cut_power(*names)
    # This read makes the gateway relay its config as soon as a server listens.
    handle.aio_pread(nbd.Buffer(4096), 0)
    restore_disks(fleet, backup)
    fleet.start_processes(*names)
    time.sleep(5)
    fleet.add_gateway("later")
    assert count_versions(fleet.connect_volume("db/disk", "later")) == {1: 256}


@pytest.mark.xfail(raises=nbd.Error, reason="only a new secret excludes a newer server; an election decides otherwise")
def test_newer_server_with_the_same_secret_repeats_no_deletion(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=4)
    fleet.create_volume("db", "1MiB", iops=100)
    names = fleet.list_server_names()
    fleet.stop_processes("gateway", *names)
    backup = {name: fleet.copy_disk(name) for name in names}
    fleet.start_processes(*names)
    fleet.add_server("newer", "r4")
    wait_until(lambda: "newer" in fleet.cli.get_pool("db")["voters"], "the new voter")
    fleet.cli.run("pool", "delete", "db", "--force")
    time.sleep(3)
    fleet.cut_power(*names, "newer")
    restore_disks(fleet, backup)
    fleet.start_processes("newer", *names, "gateway")
    time.sleep(15)
    fleet.connect_volume("db/disk").pread(1, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore with the host records looks like a reboot")
def test_export_name_does_not_repeat_after_a_restore_with_the_host_records(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.create_volume("overwritten", "1MiB", iops=100)
    names = fleet.list_server_names()
    fleet.stop_processes(*names)
    backup = {name: fleet.copy_disk(name) for name in names}
    for name in names:
        copy_directory(fleet.nodes[name].host.host_record_directory, fleet.directory / f"{name}-record")
    fleet.start_processes(*names)
    fleet.wait_for_healthy_pool("overwritten")
    export_name = create_later_volume(fleet)
    fleet.cut_power(*names)
    for name in names:
        fleet.restore_disk(name, backup[name])
        copy_directory(fleet.directory / f"{name}-record", fleet.nodes[name].host.host_record_directory)
    fleet.start_processes(*names)
    fleet.wait_for_healthy_pool("overwritten")
    assert create_later_volume(fleet) != export_name
