"""A running gateway needs one running server among its join addresses or the servers that it has seen.

A client keeps writing through a gateway while the four original servers are drained and removed, one at a time, and
four new ones take over. No request fails, so the gateway has seen the new servers. A new connection to the same volume
through that gateway must then succeed.
CONTROL=1 runs the gateway with --threads 1 instead of 4, the default from 16 cores on.
Usage: handshake_thread_after_turnover.py BINARY. Exit code 1 if the connection fails, 0 if not, 2 on a set-up error.
"""

import os
import time

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import Fleet, describe_pool, log_message

PAYLOAD = os.urandom(1 << 20)


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 16, iops=1000)
    socket_path = start_gateway(fleet, "g0", flags=["--threads", "1" if IS_CONTROL else "4"])
    attached = connect_unix(socket_path, "p/v")
    attached.pwrite(PAYLOAD, 0)
    old_servers, new_servers = list(fleet.servers), [f"r{rack}s1" for rack in range(4)]
    fleet.start_servers(new_servers)
    time.sleep(3)
    fleet.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{fleet.ports[name]}" for name in new_servers)
    for name in old_servers:
        fleet.run_command("server", "drain", name, "--wait", check=True)
        fleet.run_command("server", "remove", name, check=True)
        fleet.stop_processes([name])
        for _ in range(6):
            attached.pwrite(PAYLOAD, 0)
            time.sleep(0.5)
    assert fleet.wait_until_healthy(["p"], 60), describe_pool(fleet, "p")
    assert attached.pread(len(PAYLOAD), 0) == PAYLOAD
    log_message("all servers are replaced, the pool is healthy, and the attached client is served")
    start_time = time.monotonic()
    try:
        result = "ok" if connect_unix(socket_path, "p/v").pread(len(PAYLOAD), 0) == PAYLOAD else "wrong data"
    except nbd.Error as error:
        result = str(error)
    log_message(f"new connection after {time.monotonic() - start_time:.1f} s: {result}")
    return 0 if result == "ok" else 1


exit_with_result(run_test)
