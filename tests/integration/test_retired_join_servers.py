"""The cluster works after the servers at its join addresses have been retired."""

from contextlib import suppress
from pathlib import Path

import nbd

from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet
from harness.waiting import wait_until


def test_servers_restart_after_their_join_names_are_deleted(fleet: Fleet, tmp_path: Path) -> None:
    fleet.define_racks(7)
    names = fleet.list_server_names()
    retired_names, restarted_names = names[:3], names[3:6]
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    (tmp_path / "hosts").write_text("".join(f"{fleet.nodes[name].host.address} {name}\n" for name in retired_names))
    for node in fleet.nodes.values():
        node.host.mounts |= {Path("/etc", name): tmp_path / name for name in ("hosts", "nsswitch.conf")}
        node.flags["listen"] = f"0.0.0.0:{node.port}"
        node.flags["join"] = ",".join(f"{name}:{fleet.nodes[name].port}" for name in retired_names)
    fleet.set_join_addresses(names[-1])
    fleet.cli.command_prefix = fleet.nodes[names[-1]].host.get_command_prefix()
    fleet.start_cluster()
    handle = fleet.connect_volume(fleet.create_volume("db", "16MiB"))
    fill_range(handle, 1)

    fleet.cli.run("server", "drain", *retired_names, "--wait", timeout_s=120)
    fleet.cli.run("server", "remove", *retired_names)
    fleet.kill_processes(*retired_names)
    (tmp_path / "hosts").write_text("")
    fleet.stop_processes(*restarted_names)
    fleet.start_processes(*restarted_names, timeout_s=45)
    fleet.wait_for_servers(*restarted_names)
    assert count_versions(handle) == {1: 4096}


def test_server_that_has_not_joined_does_not_answer_for_the_cluster(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=5)
    fleet.add_gateway("host-7", name="host-7")
    handle = fleet.connect_volume(fleet.create_volume("db", "16MiB"), "host-7")
    fleet.cli.run("server", "drain", "r0s0", "--wait", timeout_s=120)
    fleet.cli.run("server", "remove", "r0s0")
    wait_until(lambda: not fleet.nodes["r0s0"].is_running, "the exit of r0s0")
    # The host is reinstalled, and its firewall admits only TCP.
    fleet.destroy_disks("r0s0")
    fleet.drop_datagrams("r0s0")
    fleet.start_processes("r0s0")

    def can_write() -> bool:
        with suppress(nbd.Error):
            handle.pwrite(b"a", 0)
            return True
        return False

    assert can_write()
    assert "r1s0" in fleet.cli.list_servers()
    fleet.cli.run("gateway", "revoke", "host-7")
    assert not can_write()
