"""A pool holds a snapshot only for the clones in other pools that need it."""

import time

from harness.fleet import Fleet
from harness.waiting import wait_until


def test_local_clone_with_the_volume_id_of_a_slow_hold_keeps_no_snapshot(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=7)
    cli = fleet.cli
    for name in ("images", "vms"):
        fleet.create_volume(name, "1MiB", iops=100)
        cli.run("pool", "set", name, "--capacity=16MiB")
        cli.run("snapshot", "create", f"{name}/disk@v1")
    time.sleep(3)
    images = cli.get_pool("images")
    manager_names = (images["manager"], cli.get_pool("vms")["manager"])
    paused_names = [name for name in images["members"] if name not in manager_names][:2]
    fleet.set_join_addresses(*manager_names)
    fleet.pause_processes(*paused_names)
    log_path = fleet.directory / "commands.log"
    with cli.start_process(log_path, "volume", "clone", "images/disk@v1", "vms/foreign") as foreign:
        time.sleep(0.8)
        with cli.start_process(log_path, "volume", "clone", "vms/disk@v1", "vms/local") as local:
            time.sleep(3)
            fleet.resume_processes(*paused_names)
            assert (foreign.wait(), local.wait()) == (0, 0), log_path.read_text()
    cli.run("volume", "delete", "vms/foreign")
    wait_until(lambda: cli.run("snapshot", "delete", "images/disk@v1"), "the deletion of the snapshot")
