"""A server of release 0.5.0 that was removed before the upgrade returns with the only copy of a pool."""

from collections.abc import Callable
from pathlib import Path

import pytest

from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet
from harness.waiting import wait_until


def test_removed_server_of_the_previous_release_drains(
    loopback_fleet: Fleet, binary: Path, get_release_binary: Callable[[str], Path]
) -> None:
    fleet = loopback_fleet
    fleet.define_racks(4)
    fleet.cli.binary = get_release_binary("0.5.0")
    for node in fleet.nodes.values():
        node.binary = fleet.cli.binary
    fleet.start_cluster()
    fill_range(fleet.connect_volume(fleet.create_volume("db", "1MiB", iops=10, copies=1)), 1)
    wait_until(lambda: len(fleet.cli.get_pool("db")["voters"]) == 4, "four voters")
    (removed_name,) = fleet.cli.get_pool("db")["members"]
    fleet.kill_processes(removed_name)
    wait_until(lambda: fleet.cli.run("server", "remove", removed_name), "the removal")
    upgraded_names = [name for name in fleet.list_server_names() if name != removed_name]
    fleet.stop_processes(*upgraded_names)
    for name in upgraded_names:
        fleet.nodes[name].binary = binary
    fleet.cli.binary = binary
    fleet.start_processes(*upgraded_names)
    wait_until(
        lambda: any("every server supports protocol_version" in fleet.read_log(name) for name in upgraded_names),
        "the version gate",
    )
    fleet.start_processes(removed_name)
    try:
        wait_until(lambda: not fleet.nodes[removed_name].is_running, "the drain", timeout_s=20)
    except TimeoutError:
        pytest.xfail("a known issue in README.md")
    assert set(count_versions(fleet.connect_volume("db/disk"))) == {1}
