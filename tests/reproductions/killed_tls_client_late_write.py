"""A write without a reply takes effect before the next successful request on its shard, or never.

No server, gateway or link fails. A TLS client sends one write of 32 MiB to a pool of 200 IOPS on slow disks, and closes
its socket after 2 s without NBD_CMD_DISC, as a killed process does. It then attaches again through the same gateway,
and reads 32 blocks of that range twice. No client writes in between, so both passes must return the same contents.
CONTROL=1 makes the first connection through the Unix socket.
Usage: killed_tls_client_late_write.py BINARY. Exit code 1 if a block changes, 0 if none does, 2 on a set-up error.
"""

import gc
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import MIB, Fleet, log_message

ROUND_COUNT = 6
RANGE_BYTES = 32 * MIB
BLOCK_BYTES = 4096


def read_blocks(handle, offsets):
    buffers = {offset: nbd.Buffer(BLOCK_BYTES) for offset in offsets}
    cookies = [handle.aio_pread(buffer, offset) for offset, buffer in buffers.items()]
    while handle.aio_in_flight():
        handle.poll(100)
    assert all(handle.aio_command_completed(cookie) for cookie in cookies), "a read failed"
    return {offset: bytes(buffer.to_bytearray()) for offset, buffer in buffers.items()}


def run_test():
    fleet = Fleet(4, 1, capacity="512MiB", iops=300, bandwidth="4MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", 192, iops=200)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    socket_path = start_gateway(fleet, "g0", port)
    for round_index in range(ROUND_COUNT):
        first_offset = round_index * RANGE_BYTES
        writer = connect_unix(socket_path, "p/v") if IS_CONTROL else connect_tls(port, "p/v", key_path)
        writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"w" * RANGE_BYTES)), first_offset)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            writer.poll(50)
        assert writer.aio_in_flight(), "the write completed before the close"
        del writer  # nbd_close() closes the socket and sends no NBD_CMD_DISC.
        gc.collect()
        time.sleep(0.2)

        handle = connect_tls(port, "p/v", key_path)
        offsets = range(first_offset, first_offset + RANGE_BYTES, MIB)
        first_contents = read_blocks(handle, offsets)
        time.sleep(5)
        second_contents = read_blocks(handle, offsets)
        handle.shutdown()
        changed_offsets = [offset for offset in offsets if first_contents[offset] != second_contents[offset]]
        log_message(f"round {round_index}: {len(changed_offsets)} of {len(offsets)} blocks changed: {changed_offsets}")
        if changed_offsets:
            return 1
    return 0


exit_with_result(run_test)
