"""The faults of harness.fleet have the effects on which the other tests rely."""

import socket

import pytest

from harness.blocks import count_versions, fill_range, read_blocks, write_blocks
from harness.fleet import Fleet
from harness.hosts import Host

IDENTITY_COMMAND = "hostname; cat /etc/machine-id; cat /proc/sys/kernel/random/boot_id; ls /dev/shm | grep -c marker"


def read_identity(host: Host) -> list[str]:
    return host.run_command("sh", "-c", f"({IDENTITY_COMMAND}) 2>&1 || true").splitlines()


def test_reboot_keeps_the_machine_and_discards_its_memory(fleet: Fleet) -> None:
    host, other_host = fleet.add_host(), fleet.add_host()
    host.run_command("touch", "/dev/shm/marker")
    name, machine_id, boot_id, marker_count = read_identity(host)
    assert marker_count == "1"
    assert not {name, boot_id, marker_count} & set(read_identity(other_host))

    host.cut_power()
    new_name, new_machine_id, new_boot_id, new_marker_count = read_identity(host)
    assert (new_name, new_machine_id, new_marker_count) == (name, machine_id, "0")
    assert new_boot_id != boot_id


def test_power_loss_closes_no_connection(fleet: Fleet) -> None:
    fleet.define_racks(1)
    fleet.start_processes("r0s0")
    fleet.pause_processes("r0s0")
    node = fleet.nodes["r0s0"]
    with socket.create_connection((node.host.address, node.port), timeout=1) as connection:
        assert fleet.cut_power("r0s0") == ["r0s0"]
        with pytest.raises(TimeoutError):
            connection.recv(1)


def test_partition_reboot_and_restored_disk(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=4)
    handle = fleet.connect_volume(fleet.create_volume("db", "4MiB"))
    fill_range(handle, 1)
    fleet.pause_processes("r1s0")
    copy = fleet.copy_disk("r1s0")
    fleet.resume_processes("r1s0")

    with fleet.isolate_hosts("r0s0"):
        fleet.wait_for_servers("r0s0", state="down")
        assert write_blocks(handle, 2, [0, 4096]) == {0: 2, 4096: 2}
    fleet.wait_for_servers("r0s0")
    fleet.wait_for_healthy_pool("db")

    fleet.cut_power("r1s0")
    fleet.restore_disk("r1s0", copy)
    fleet.reboot_hosts("r1s0", "r2s0")
    assert read_blocks(handle, [0, 8192]) == {0: 2, 8192: 1}
    assert count_versions(handle) == {1: 1022, 2: 2}


def test_loopback_fleet_survives_restart(loopback_fleet: Fleet) -> None:
    loopback_fleet.start_cluster(rack_count=3)
    export_name = loopback_fleet.create_volume("db", "1MiB")
    fill_range(loopback_fleet.connect_volume(export_name), 1)
    loopback_fleet.restart_processes(*loopback_fleet.nodes)
    assert count_versions(loopback_fleet.connect_volume(export_name)) == {1: 256}
