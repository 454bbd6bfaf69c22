"""The requests before NBD_CMD_DISC complete, and a client that waits for their replies receives them.

No process or link fails. On a pool of 200 IOPS, a first client sends 15 s worth of writes and NBD_CMD_DISC, and closes.
A second client connects, sends one write, and calls nbd_shutdown(), which sends NBD_CMD_DISC and waits for the replies.
Its write must be acknowledged and stored.
CONTROL=1 gives the first client 5 s worth of writes.
Usage: waiting_connection_loses_disc_write.py BINARY. Exit code 1 if the write is dropped, 0 if not, 2 on a set-up
error.
"""

import contextlib
import time

import nbd

from clients_support import DISC, IS_CONTROL, WRITE, RawConnection, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

POOL_IOPS = 200
NEW_BLOCK = b"N" * 4096


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB", iops=300, bandwidth="4MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", 64, iops=POOL_IOPS)
    socket_path = start_gateway(fleet, "g0")
    first = RawConnection(socket_path, "p/v")
    for index in range(POOL_IOPS * (5 if IS_CONTROL else 15) // 16):
        first.send_request(WRITE, index * MIB // 4, MIB // 4, b"O" * (MIB // 4), cookie=index)
    first.send_request(DISC)
    first.socket.close()

    start_time, error_codes = time.monotonic(), []
    second = connect_unix(socket_path, "p/v")
    payload = nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK))
    second.aio_pwrite(payload, 63 * MIB, lambda error: error_codes.append(error.value) or 1)
    with contextlib.suppress(nbd.Error):
        second.shutdown()
    log_message(f"{time.monotonic() - start_time:.1f} s after the second client connected: error_codes={error_codes}")
    is_stored = RawConnection(socket_path, "p/v").read_range(63 * MIB, 4096) == NEW_BLOCK
    log_message(f"is_stored={is_stored}")
    return 0 if is_stored and error_codes == [0] else 1


exit_with_result(run_test)
