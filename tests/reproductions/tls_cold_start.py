"""A client that arrives during a cold start waits, for up to 25 s.

All servers are killed and start again 14 s later. A client on the gateway's Unix socket and a TLS client connect at the
start of the outage. Both must attach and read an acknowledged write.
CONTROL=1 starts the servers after 3 s.
Usage: tls_cold_start.py BINARY. Exit code 1 if only the TLS client fails, 0 if both succeed, 2 on a set-up error.
"""

import concurrent.futures
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message

PAYLOAD = b"x" * 4096


def read_first_block(transport, connect):
    start_time = time.monotonic()
    try:
        result = "ok" if connect().pread(4096, 0) == PAYLOAD else "wrong data"
    except nbd.Error as error:
        result = str(error)
    log_message(f"{transport} client after {time.monotonic() - start_time:.1f} s: {result}")
    return result == "ok"


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 32, iops=1000)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    socket_path = start_gateway(fleet, "g0", port)
    connect_tls(port, "p/v", key_path).pwrite(PAYLOAD, 0)
    time.sleep(2)
    fleet.stop_processes(fleet.servers)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        unix_result = executor.submit(read_first_block, "Unix", lambda: connect_unix(socket_path, "p/v"))
        tls_result = executor.submit(read_first_block, "TLS", lambda: connect_tls(port, "p/v", key_path))
        time.sleep(3 if IS_CONTROL else 14)
        fleet.start_servers(fleet.servers)
    assert unix_result.result(), "the cluster did not recover within 25 s"
    return 0 if tls_result.result() else 1


exit_with_result(run_test)
