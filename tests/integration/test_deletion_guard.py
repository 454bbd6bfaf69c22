"""A deletion without --force spares an attached volume."""

import threading

import pytest

from harness.fleet import Fleet
from harness.waiting import wait_until

GATEWAY_DELAY_S = 15


@pytest.mark.parametrize(
    ("server_count", "restarts_manager"), [(6, False), (5, True)], ids=["no manager", "manager restarts"]
)
def test_new_manager_spares_a_volume_that_was_attached_in_a_partition(
    fleet: Fleet, server_count: int, restarts_manager: bool
) -> None:
    fleet.start_cluster(rack_count=server_count, capacity="256MiB")
    export_name = fleet.create_volume("db", "256MiB", iops=8000)
    wait_until(lambda: len(fleet.cli.get_pool("db")["voters"]) == server_count, "every server to vote")
    wait_until(lambda: fleet.cli.run_json("volume", "show", export_name)["attachments"] == [], "no attachment")
    pool = fleet.cli.get_pool("db")
    names = [name for name in pool["members"] if name != pool["manager"]][-(server_count // 2) :]

    with fleet.isolate_hosts("gateway", *names):
        wait_until(lambda: "no read quorum" in str(fleet.cli.get_pool("db")), "a shard without a majority")
        handle = fleet.connect_volume(export_name)
        assert fleet.cli.run_unchecked("volume", "delete", export_name).returncode == 1
        if restarts_manager:
            fleet.restart_processes(pool["manager"])
        gateway_partition = fleet.isolate_hosts("gateway")
    timer = threading.Timer(GATEWAY_DELAY_S, gateway_partition.remove_rules)
    timer.start()

    def is_refused_as_attached() -> bool:
        result = fleet.cli.run_unchecked("volume", "delete", export_name)
        assert result.returncode == 1
        return "is attached" in result.stderr

    try:
        wait_until(is_refused_as_attached, "the report of the gateway")
    finally:
        timer.join()
    assert handle.pread(1, 0) == b"\0"
