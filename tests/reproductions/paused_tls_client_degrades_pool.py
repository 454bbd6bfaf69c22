"""The pool's state and `pool slo` report what the cluster delivers, not how fast a client reads its replies.

No process or link of the cluster fails, and the load is far within the budget. Every 3 s a TLS client connects, sends a
read of 2 MiB and 16 writes of 4 KiB, and reads its socket only 2 s later. The pool must stay healthy.
CONTROL=1 uses the Unix socket.
Usage: paused_tls_client_degrades_pool.py BINARY. Exit code 1 if the pool misses its target, 0 if not, 2 on a set-up
error.
"""

import time

import nbd

from clients_support import IS_CONTROL, connect_tls, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import MIB, Fleet, describe_pool, log_message

WRITE_COUNT = 16


def run_test():
    fleet = Fleet(4, 2, capacity="256MiB")
    fleet.create_pool("p", 32, iops=4000)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    socket_path = start_gateway(fleet, "g0", port)
    assert fleet.wait_until_healthy(["p"], 30), "the pool is not healthy"
    states = set()
    for _ in range(14):
        handle = connect_unix(socket_path, "p/v") if IS_CONTROL else connect_tls(port, "p/v", key_path)
        cookies = [handle.aio_pread(nbd.Buffer(2 * MIB), MIB)]
        time.sleep(0.1)
        payload = nbd.Buffer.from_bytearray(bytearray(b"N" * 4096))
        cookies += [handle.aio_pwrite(payload, index * 4096) for index in range(WRITE_COUNT)]
        time.sleep(2)
        while handle.aio_in_flight():
            handle.poll(100)
        assert all(handle.aio_command_completed(cookie) for cookie in cookies), "a request failed"
        handle.shutdown()
        time.sleep(0.9)
        states.add(fleet.get_pool("p")["state"])
    log_message(f"states={sorted(states)}", describe_pool(fleet, "p"))
    log_message(fleet.run_command("pool", "slo", "p").stdout)
    return 0 if states == {"healthy"} else 1


exit_with_result(run_test)
