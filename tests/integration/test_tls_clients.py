"""Clients over TLS, on slow links and through failures of the gateway."""

import random
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from harness.blocks import BLOCK_BYTES, MIB, make_block, poll_requests, write_blocks
from harness.endpoints import add_tls_gateway, issue_tls_credential
from harness.fleet import Fleet
from harness.waiting import wait_until


@pytest.mark.parametrize("competitor", ["attaches", "writes nearby", "reads through another gateway"])
def test_largest_write_over_tls_succeeds_beside_other_clients(fleet: Fleet, competitor: str) -> None:
    fleet.start_cluster(rack_count=4)
    export_name = fleet.create_volume("db", "128MiB", iops=6000)
    issue_tls_credential(fleet, "db")
    client = add_tls_gateway(fleet, "tls")
    fleet.limit_link_rate("tls", 50)
    writers = [fleet.connect_volume(export_name, "tls") for _ in range(2)]
    reader = fleet.connect_volume(export_name)
    command = client.make_qemu_io_command(export_name)
    with subprocess.Popen([*command, "-c", "write -q -P 7 0 32M"]) as process:
        while process.poll() is None:
            if competitor == "attaches":
                fleet.connect_volume(export_name, "tls")
                time.sleep(0.02)
            elif competitor == "writes nearby":
                random.choice(writers).pwrite(bytes(BLOCK_BYTES), random.randrange(32 * MIB, 48 * MIB, BLOCK_BYTES))
            else:
                reader.pread(BLOCK_BYTES, random.randrange(0, 128 * MIB, BLOCK_BYTES))
    assert process.returncode == 0
    assert reader.pread(32 * MIB, 0) == b"\7" * (32 * MIB)


@pytest.mark.parametrize("round_count", [1, pytest.param(4, marks=pytest.mark.slow)])
def test_qemu_with_keepalive_resumes_after_a_power_loss_of_the_gateway(
    fleet: Fleet, tmp_path: Path, round_count: int
) -> None:
    """The gateway has acknowledged all bytes, so only the keepalive of docs/clients.md reveals the loss."""
    fleet.start_cluster(rack_count=4, iops=3000, bandwidth="40MiB/s", emulate_device=True)
    export_name = fleet.create_volume("db", iops=1000)
    issue_tls_credential(fleet, "db")
    client = add_tls_gateway(fleet, "tls")
    guest_host = fleet.add_host()
    guest_host.run_command("sh", "-c", "echo 10 >/proc/sys/net/ipv4/tcp_keepalive_time")
    command = client.make_qemu_io_command(export_name, "reconnect-delay=120", "server.keep-alive=on")
    input_path, output_path = tmp_path / "commands", tmp_path / "output"
    input_path.write_text("write 0 1M\n" * 100_000)

    def wait_for_progress() -> None:
        initial_size = output_path.stat().st_size
        wait_until(lambda: output_path.stat().st_size > initial_size, "a further write of qemu-io")

    with (
        input_path.open() as commands,
        output_path.open("w") as output,
        subprocess.Popen([*guest_host.get_command_prefix(), *command], stdin=commands, stdout=output) as writer,
    ):
        try:
            wait_for_progress()
            for _ in range(round_count):
                fleet.pause_processes(*fleet.list_server_names())
                wait_until(lambda: "timer:(keepalive" in guest_host.run_command("ss", "-Htno"), "an idle socket")
                fleet.reboot_hosts("tls")
                fleet.resume_processes(*fleet.list_server_names())
                wait_for_progress()
                wait_for_progress()
        finally:
            writer.kill()
    assert "failed" not in output_path.read_text()


def find_readable_offsets(handle: nbd.NBD, offsets: range) -> list[int]:
    cookies = {offset: handle.aio_pread(bytearray(BLOCK_BYTES), offset) for offset in offsets}
    poll_requests(handle, 4)
    readable_offsets = []
    for offset, cookie in cookies.items():
        with suppress(nbd.Error):
            readable_offsets += [offset] * handle.aio_command_completed(cookie)
    return readable_offsets


@pytest.mark.slow
def test_reads_do_not_wait_behind_the_takeovers_of_writes_without_a_quorum(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(3, 3, capacity="256MiB")
    export_name = fleet.create_volume("db", "256MiB", iops=15000)
    issue_tls_credential(fleet, "db")
    offsets = range(0, 252 * MIB, MIB + MIB // 16)
    assert set(write_blocks(fleet.connect_volume(export_name), 1, offsets).values()) == {1}
    fleet.kill_processes("gateway")
    servers = fleet.cli.list_servers()
    names = [
        max(fleet.list_server_names(rack), key=lambda name: servers[name]["granted"]["capacity_bytes"])
        for rack in ("r1", "r2")
    ]
    fleet.kill_processes(*names)
    fleet.wait_for_servers(*names, state="down")
    client = add_tls_gateway(fleet, "tls")
    readable_offsets = find_readable_offsets(fleet.connect_volume(export_name, "tls"), offsets)
    assert 0 < len(readable_offsets) < len(offsets)
    read_offset, write_offset = readable_offsets[-1], min(set(offsets) - set(readable_offsets))

    handle = client.connect_volume(export_name)
    handle.pread(BLOCK_BYTES, read_offset)
    blocks = [bytearray(BLOCK_BYTES) for _ in range(4)]
    for block in blocks:
        handle.aio_pwrite(b"w" * (4 * MIB), write_offset)
        handle.aio_pread(block, read_offset)
    poll_requests(handle, 3)
    assert blocks == [make_block(1, read_offset)] * len(blocks)
    poll_requests(handle, 32)
    assert handle.aio_in_flight() == 0
