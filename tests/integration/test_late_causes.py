"""The cause that the operator sees for each injected delay."""

import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from harness.cli import JsonObject
from harness.fleet import Fleet
from harness.waiting import wait_for_manager, wait_until

REQUEST_BYTES = 16 << 10


@contextmanager
def run_writer(fleet: Fleet) -> Iterator[None]:
    """The pool has a copy on each of the three servers, so no hedge avoids a slow one."""
    handle = fleet.connect_volume(fleet.create_volume("db", "16MiB", iops=300, p99="100ms"))
    stopping = threading.Event()

    def write_blocks() -> None:
        while not stopping.wait(0.02):
            handle.pwrite(b"x" * REQUEST_BYTES, 0)

    thread = threading.Thread(target=write_blocks)
    thread.start()
    try:
        time.sleep(3)
        yield
    finally:
        stopping.set()
        thread.join()


def wait_for_cause(fleet: Fleet, cause: str, min_count: int = 10) -> JsonObject:
    """Return the entry of `pool show`, once `pool slo` also has the cause first."""

    def find_entry(*command: str) -> JsonObject | None:
        entries = fleet.cli.run_json("pool", *command, "db")["late_requests"]
        return entries[0] if entries and entries[0]["cause"] == cause and entries[0]["count"] >= min_count else None

    entry = wait_until(lambda: find_entry("show"), f"the cause {cause} in pool show")
    assert f"by {cause} (" in fleet.cli.run("pool", "show", "db")
    wait_until(lambda: find_entry("slo"), f"the cause {cause} in pool slo")
    assert f"by {cause}" in fleet.cli.run("pool", "slo", "db")
    return entry


def get_names(entry: JsonObject) -> list[str | None]:
    return [entry[kind][0]["name"] if entry[kind] else None for kind in ("servers", "gateways", "volumes")]


def start_cluster(fleet: Fleet, **flags: object) -> str:
    """Return the name of one server."""
    fleet.gateway_flags["name"] = "host-1"
    fleet.start_cluster(rack_count=3, **flags)
    return fleet.list_server_names()[1]


def test_slow_disk(loopback_fleet: Fleet) -> None:
    server = start_cluster(loopback_fleet, emulate_device=True, latency="2ms")
    with run_writer(loopback_fleet):
        loopback_fleet.set_disk_slowdown(server, 100)
        assert get_names(wait_for_cause(loopback_fleet, "device_queue")) == [server, "host-1", "disk"]


@pytest.mark.parametrize("is_manager", [False, True])
def test_slow_link(fleet: Fleet, is_manager: bool) -> None:
    start_cluster(fleet)
    with run_writer(fleet):
        manager = wait_for_manager(fleet.cli, "db")
        server = manager if is_manager else min(set(fleet.list_server_names()) - {manager})
        link = fleet.network.get_link_name(fleet.nodes[server].host.address)
        subprocess.run(f"tc qdisc replace dev {link} root tbf rate 600kbit burst 2k latency 2s".split(), check=True)
        assert get_names(wait_for_cause(fleet, "link")) == [server, "host-1", "disk"]


def test_paused_gateway(loopback_fleet: Fleet) -> None:
    start_cluster(loopback_fleet)
    with run_writer(loopback_fleet):
        loopback_fleet.pause_processes("gateway")
        time.sleep(3)
        loopback_fleet.resume_processes("gateway")
        assert get_names(wait_for_cause(loopback_fleet, "gateway"))[:2] == [None, "host-1"]


def test_restarted_server(loopback_fleet: Fleet) -> None:
    server = start_cluster(loopback_fleet)
    with run_writer(loopback_fleet):
        for _ in range(3):
            loopback_fleet.kill_processes(server)
            time.sleep(2)
            loopback_fleet.start_processes(server)
            time.sleep(2)
        assert get_names(wait_for_cause(loopback_fleet, "failover", min_count=2)) == [server, "host-1", "disk"]
