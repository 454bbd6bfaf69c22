"""Every thread of a gateway learns that the version gate has opened."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from harness.blocks import BLOCK_BYTES
from harness.fleet import Fleet
from harness.waiting import wait_for_listener, wait_until
from vhost_front_end import DATA_ADDRESS, FrontEnd, Request

GATE_MESSAGE = "every server supports protocol_version=3"
# The main thread polls the cluster record every 5 s, and the others follow it within 2 s.
PROPAGATION_S = 15


def test_no_thread_repeats_a_write_after_the_servers_are_upgraded(
    fleet: Fleet, binary: Path, get_release_binary: Callable[[str], Path]
) -> None:
    fleet.define_racks(3)
    server_names = fleet.list_server_names()
    for name in server_names:
        fleet.nodes[name].binary = get_release_binary("0.5.0")
    fleet.start_cluster()
    fleet.cli.run("pool", "create", "db", "--capacity=32MiB", "--iops=300", "--p99=5s")
    # A gateway assigns its volumes to its threads in turn.
    paths = {f"db/{name}": fleet.directory / f"{name}.sock" for name in ("first", "second")}
    for export_name in paths:
        fleet.cli.run("volume", "create", export_name, "--size=4MiB")
    attachments = ",".join(f"{export_name}={path}" for export_name, path in paths.items())
    fleet.add_gateway("host", name="host", vhost_user=attachments, threads=2)
    with ExitStack() as stack:
        guests = {path: FrontEnd(stack) for path in paths.values()}

        def start_devices() -> None:
            for path, guest in guests.items():
                wait_for_listener(path)
                guest.start_device(path)

        def write_first_value() -> None:
            for guest in guests.values():
                guest.write_bytes(0, b"a" * BLOCK_BYTES)

        start_devices()
        write_first_value()
        for name in server_names:
            fleet.stop_processes(name)
            fleet.nodes[name].binary = binary
            fleet.start_processes(name)
            fleet.wait_for_servers(name)
        log_paths = [fleet.get_log_path(name) for name in server_names]
        wait_until(lambda: any(GATE_MESSAGE in path.read_text() for path in log_paths), "the version gate")
        time.sleep(PROPAGATION_S)
        write_first_value()

        # The servers store the writes of the guests, but the gateway dies before it completes them.
        fleet.pause_processes(*server_names)
        status_addresses = {}
        for guest in guests.values():
            guest.memory[DATA_ADDRESS : DATA_ADDRESS + BLOCK_BYTES] = b"b" * BLOCK_BYTES
            status_addresses[guest] = guest.start_request(Request.WRITE, 0, [(DATA_ADDRESS, BLOCK_BYTES)])
        time.sleep(0.5)
        fleet.pause_processes("host")
        fleet.resume_processes(*server_names)
        time.sleep(0.5)
        fleet.kill_processes("host")
        handles = [fleet.connect_volume(export_name) for export_name in paths]
        for handle in handles:
            wait_until(lambda handle=handle: handle.pread(1, 0) == b"b", "the write of the guest")
            handle.pwrite(b"c" * BLOCK_BYTES, 0)
        fleet.start_processes("host")
        start_devices()
        for guest, status_address in status_addresses.items():
            guest.wait_for_status(status_address)
        assert [handle.pread(1, 0) for handle in handles] == [b"c", b"c"]
