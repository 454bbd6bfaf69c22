"""Servers that return with another name, an old disk or a missed change serve no earlier state."""

from contextlib import suppress

import nbd

from harness.blocks import read_blocks, write_blocks
from harness.fleet import Fleet
from harness.waiting import assert_throughout, wait_until


def test_earlier_change_of_a_host_name_blocks_no_disk_replacement(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3, capacity="128MiB")
    handle = fleet.connect_volume(fleet.create_volume("db", "1MiB", iops=100, p99="60s"))
    assert write_blocks(handle, 1, [0]) == {0: 1}
    names = fleet.list_server_names()
    manager = fleet.cli.get_pool("db")["manager"]  # A new term would refresh the member list.
    renamed = next(name for name in names if name != manager)
    fleet.nodes[renamed].host.name = "renamed"
    fleet.restart_processes(renamed)
    # No command shows whether the groups have recorded the host.
    assert_throughout(lambda: fleet.nodes[renamed].is_running, f"{renamed} runs", 8)
    fleet.wait_for_healthy_pool("db")

    fleet.cut_power(*names)
    fleet.destroy_disks(renamed)
    fleet.start_processes(*names)
    assert any(read_blocks(handle, [0]) == {0: 1} for _ in range(2))


def test_new_server_with_the_name_of_a_stopped_voter_lets_no_old_disk_fork_the_group(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=3, capacity="8GiB")
    fleet.cli.run("pool", "create", "db", "--capacity=32MiB", "--iops=100", "--p99=5s", "--copies=2")
    wait_until(lambda: len(fleet.cli.get_pool("db")["voters"]) == 3, "three voters")
    restored, absent = fleet.wait_for_healthy_pool("db")["members"]
    (outdated,) = set(fleet.list_server_names()) - {restored, absent}
    fleet.stop_processes(outdated)
    fleet.stop_processes(restored)
    backup = fleet.copy_disk(restored)
    fleet.start_processes(restored)
    wait_until(lambda: fleet.cli.run("volume", "create", "db/first", "--size=4MiB"), "the first volume")
    assert write_blocks(fleet.connect_volume("db/first"), 1, [0]) == {0: 1}

    fleet.kill_processes("gateway", restored, absent)
    # On another host, nothing shows that the disk is old.
    fleet.nodes[restored].flags["data_dir"] = backup
    fleet.nodes[restored].host = fleet.add_host()
    fleet.define_server("replacement", fleet.nodes[absent].flags["rack"], name=absent)
    fleet.start_processes(restored, "replacement", outdated)
    with suppress(TimeoutError):
        wait_until(lambda: fleet.cli.run("volume", "create", "db/second", "--size=4MiB"), "a forked manager", 25)
    fleet.kill_processes("replacement")
    fleet.start_processes(absent, "gateway")
    assert read_blocks(fleet.connect_volume("db/first"), [0]) == {0: 1}


def test_replicas_that_missed_a_deletion_do_not_serve_the_deleted_volume(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=8)
    export_name = fleet.create_volume("db", "1MiB", iops=100)
    assert write_blocks(fleet.connect_volume(export_name), 1, [0]) == {0: 1}
    wait_until(lambda: len(fleet.cli.get_pool("db")["voters"]) == 6, "six voters")
    outdated_names = fleet.cli.get_pool("db")["members"][:2]
    fleet.kill_processes("gateway", *outdated_names)
    creation = ("volume", "create", export_name, "--size=1MiB")
    for command in (("volume", "delete", export_name, "--force"), creation):
        assert "recorded but not confirmed" in fleet.cli.run_unchecked(*command).stderr
    fleet.start_processes(outdated_names[0])
    wait_until(lambda: fleet.cli.run(*creation), "the confirmation of the new volume")

    fleet.kill_processes(*fleet.list_server_names())
    fleet.set_join_addresses(*outdated_names)
    fleet.start_processes(*outdated_names, "gateway")
    with suppress(nbd.Error):
        assert read_blocks(fleet.connect_volume(export_name), [0]) in ({0: 0}, {0: "EIO"})
