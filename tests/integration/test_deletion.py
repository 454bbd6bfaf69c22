"""Deletions beside absent replicas, and clients of a name that is reused."""

import subprocess

import nbd
import pytest

from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet
from harness.network import format_address_set
from harness.pools import wait_for_pool_state
from harness.waiting import wait_until


def start_pool_with_six_voters(fleet: Fleet) -> list[str]:
    """Return the two replicas of the pool "db", which has one shard."""
    fleet.start_cluster(rack_count=6)
    fleet.create_volume("db", "1MiB", iops=100, copies=2)
    wait_until(lambda: len(fleet.cli.get_pool("db")["voters"]) == 6, "six voters")
    replicas = fleet.cli.get_pool("db")["members"]
    assert len(replicas) == 2
    return replicas


def test_rejecting_firewall_does_not_pass_for_stopped_replicas(fleet: Fleet) -> None:
    replicas = start_pool_with_six_voters(fleet)
    side = format_address_set({fleet.nodes[name].host.address for name in ("gateway", *replicas)})
    fleet.network.filter_packets(
        f"ip saddr != {side} ip daddr {side} ip protocol tcp reject with tcp reset",
        f"ip saddr != {side} ip daddr {side} drop",
    )
    wait_for_pool_state(fleet.cli, "db", "unavailable")
    handle = fleet.connect_volume("db/disk")
    fill_range(handle, 1)
    result = fleet.cli.run_unchecked("pool", "delete", "db")
    assert (result.returncode, "does not answer" in result.stderr) == (1, True), result.stderr
    assert [volume["name"] for volume in fleet.cli.get_pool("db")["volumes"]] == ["db/disk"]
    assert set(count_versions(handle)) == {1}


def test_pool_keeps_its_name_until_its_stopped_replicas_return(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    replicas = start_pool_with_six_voters(fleet)
    fill_range(fleet.connect_volume("db/disk"), 1)
    fleet.kill_processes("gateway", *replicas)
    assert "recorded but not confirmed" in fleet.cli.run_unchecked("pool", "delete", "db", "--force").stderr
    creation = ("pool", "create", "db", "--capacity=1MiB", "--iops=100", "--p99=5s", "--copies=2")
    assert "still holds the name" in fleet.cli.run_unchecked(*creation).stderr
    fleet.start_processes(*replicas, "gateway")
    wait_until(lambda: fleet.cli.run(*creation), "the name to be free")
    fleet.cli.run("volume", "create", "db/disk", "--size=1MiB")
    assert set(count_versions(fleet.connect_volume("db/disk"))) == {0}


def test_required_volume_id_protects_a_recreated_volume(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3)
    fleet.add_gateway("strict", require_volume_id=True)
    short_name = fleet.create_volume("db", "2MiB")
    former_name = fleet.cli.run_json("volume", "show", short_name)["export"]
    fill_range(fleet.connect_volume(former_name, "strict"), 1)
    fleet.cli.run("volume", "delete", former_name, "--force")
    export_name = fleet.cli.run("volume", "create", short_name, "--size=1MiB").split("Export: ")[1].strip()
    assert f"Export: {export_name}" in fleet.cli.run("volume", "resize", short_name, "--size=1536KiB")
    assert f"Export: {export_name}" in fleet.cli.run("volume", "resize", export_name, "--size=2MiB")
    for stale_name in (former_name, f"{short_name}/{'0' * 16}-{export_name.rsplit('-')[-1]}", f"{short_name}/other"):
        for arguments in (["show"], ["resize", "--size=2MiB"], ["delete", "--force"]):
            result = fleet.cli.run_unchecked("volume", *arguments, stale_name)
            assert (result.returncode, "does not exist" in result.stderr) == (1, True), result.stderr
    assert fleet.cli.run_json("volume", "show", export_name)["export"] == export_name

    with pytest.raises(nbd.Error, match="no export named"):
        fleet.connect_volume(former_name, "strict")
    refusal = subprocess.run(
        ["qemu-img", "info", fleet.get_uri(short_name, "strict")], capture_output=True, text=True, check=False
    )
    assert "requires the export name db/disk/ID" in refusal.stderr
    listing = subprocess.run(["nbdinfo", "--list", fleet.get_uri("", "strict")], stdout=subprocess.PIPE, check=True)
    assert f'export="{export_name}"' in listing.stdout.decode()
    fill_range(fleet.connect_volume(export_name, "strict"), 2)
    assert set(count_versions(fleet.connect_volume(short_name))) == {2}
