"""A closed connection's requests are cancelled, and never replace a later acknowledged write.

No server, gateway or link fails. A TLS client sends one write of 32 MiB to a pool of 200 IOPS on slow disks, and closes
its socket after 2 s without a reply and without NBD_CMD_DISC, as a killed process does. A client of a second gateway
then writes 4 KiB blocks of that range, and receives the acknowledgments. Those blocks must keep their contents.
CONTROL=1 attaches the first client through the Unix socket.
Usage: killed_tls_client_stale_write.py BINARY. Exit code 1 after a rollback, 0 without one, 2 on a set-up error.
"""

import gc
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import MIB, Fleet, log_message

ROUND_COUNT = 4
RANGE_BYTES = 32 * MIB
OLD_BLOCK, NEW_BLOCK = b"OLD".ljust(4096, b"."), b"NEW".ljust(4096, b".")


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB", iops=300, bandwidth="4MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", 128, iops=200)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    first_socket_path = start_gateway(fleet, "first", port)
    second_socket_path = start_gateway(fleet, "second")
    for round_index in range(ROUND_COUNT):
        first_offset = round_index * RANGE_BYTES
        handle = connect_unix(first_socket_path, "p/v") if IS_CONTROL else connect_tls(port, "p/v", key_path)
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(OLD_BLOCK * (RANGE_BYTES // 4096))), first_offset)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            handle.poll(50)
        del handle  # nbd_close() closes the socket and sends no NBD_CMD_DISC.
        gc.collect()
        time.sleep(0.1)

        handle = connect_unix(second_socket_path, "p/v")
        offsets = range(first_offset + 4 * MIB, first_offset + 20 * MIB, MIB // 2)
        cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), offset) for offset in offsets]
        while handle.aio_in_flight():
            handle.poll(100)
        assert all(handle.aio_command_completed(cookie) for cookie in cookies), (
            "a write through the second gateway failed"
        )
        time.sleep(8)
        stale_offsets = [offset for offset in offsets if handle.pread(4096, offset) != NEW_BLOCK]
        log_message(
            f"round {round_index}: {len(stale_offsets)} of {len(offsets)} acknowledged blocks were replaced: "
            f"offsets={stale_offsets}"
        )
        if stale_offsets:
            return 1
    return 0


exit_with_result(run_test)
