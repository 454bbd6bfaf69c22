"""A write of a closed connection never replaces a later acknowledged write.

A TLS client has 16 MiB of writes in flight when its gateway is paused (SIGSTOP). The client times out, closes its
socket without NBD_CMD_DISC, resends the writes through a second gateway, and then overwrites the same blocks. After
those writes are acknowledged, the first gateway resumes. Every block must keep the newer contents.
CONTROL=1 uses the first gateway's Unix socket instead of its TCP port.
Usage: paused_gateway_stale_write.py BINARY. Exit code 1 after a rollback, 0 without one, 2 on a set-up error.
"""

import contextlib
import gc
import signal
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message

ROUND_COUNT = 30
REQUEST_COUNT = 128
REQUEST_BYTES = 128 * 1024
TOTAL_BYTES = REQUEST_COUNT * REQUEST_BYTES
CLIENT_TIMEOUT_S = 1


def start_writes(handle, label):
    payload = label.encode().ljust(4096, b".") * (REQUEST_BYTES // 4096)
    return [
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(payload)), index * REQUEST_BYTES)
        for index in range(REQUEST_COUNT)
    ]


def complete_writes(handle, label):
    cookies = start_writes(handle, label)
    while handle.aio_in_flight():
        handle.poll(100)
    assert all(handle.aio_command_completed(cookie) for cookie in cookies), f"the writes of label={label} failed"


def run_test():
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 128, iops=8000)
    key_path = issue_credential(fleet, "p")
    first_port, second_port = fleet.base_port + 10, fleet.base_port + 11
    first_socket_path = start_gateway(fleet, "first", first_port)
    start_gateway(fleet, "second", second_port)
    for round_index in range(ROUND_COUNT):
        handle = connect_unix(first_socket_path, "p/v") if IS_CONTROL else connect_tls(first_port, "p/v", key_path)
        handle.pread(TOTAL_BYTES, 0)  # The first gateway takes over all shards.
        complete_writes(handle, f"INITIAL {round_index}")
        fleet.send_signal(["first"], signal.SIGSTOP)
        time.sleep(0.1)
        deadline = time.monotonic() + CLIENT_TIMEOUT_S
        with contextlib.suppress(nbd.Error):
            start_writes(handle, f"OLD {round_index}")
            while time.monotonic() < deadline:
                handle.poll(50)
        del handle  # nbd_close() closes the socket and sends no NBD_CMD_DISC.
        gc.collect()

        handle = connect_tls(second_port, "p/v", key_path)
        complete_writes(handle, f"OLD {round_index}")
        complete_writes(handle, f"NEW {round_index}")
        assert handle.pread(TOTAL_BYTES, 0).count(b"NEW") == TOTAL_BYTES // 4096, (
            "the acknowledged writes are not readable"
        )
        fleet.send_signal(["first"], signal.SIGCONT)
        time.sleep(1.5)
        stale_block_count = TOTAL_BYTES // 4096 - handle.pread(TOTAL_BYTES, 0).count(b"NEW")
        log_message(f"round {round_index}: stale_block_count={stale_block_count} of {TOTAL_BYTES // 4096}")
        if stale_block_count:
            log_message(
                "FAILED: acknowledged writes were replaced by the writes of a connection that had been closed before"
            )
            return 1
    return 0


exit_with_result(run_test)
