"""A connection closes only for a takeover during a write, a revocation or a failed multi-part read.

One gateway serves one TLS client on three racks. While a write waits for a hung server, the client's link fails for
20 s, which TCP survives, and the server is restarted. After the link returns, the write must get a reply.
CONTROL=1 leaves the link intact.
Needs its own network namespace, because it adds firewall rules.
Usage: silent_tls_client_closed_in_restart.py BINARY. Exit code 1 if the gateway closes the connection, 0 if not, 2 on a
set-up error.
"""

import signal
import socket
import subprocess
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message

OUTAGE_DURATION_S = 20


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(3, 1, capacity="256MiB")
    fleet.create_pool("p", 32, iops=1000)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    start_gateway(fleet, "g0", port)
    handle = connect_tls(port, "p/v", key_path)
    handle.pwrite(b"O" * 4096, 0)
    fleet.send_signal(["r2s0"], signal.SIGSTOP)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"N" * 4096)), 0)
    time.sleep(0.1)
    if not IS_CONTROL:
        rules = f"type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop;"
        subprocess.run(["nft", f"table ip outage {{ chain input {{ {rules} }}; }}"], check=True)
    time.sleep(3)
    fleet.stop_processes(["r2s0"])
    fleet.start_servers(["r2s0"])
    time.sleep(OUTAGE_DURATION_S - 3)
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table ip outage"], check=True)
    try:
        deadline = time.monotonic() + 60
        while not handle.aio_command_completed(cookie):
            assert time.monotonic() < deadline, "the write got no reply within 60 s"
            handle.poll(100)
    except nbd.Error as error:
        with open(f"{fleet.directory}/logs/g0.log") as log_file:
            log_message(f"the write failed: {error}", *[line for line in log_file if "NBD request failed" in line])
        return 1
    log_message("the write was acknowledged")
    return 0


exit_with_result(run_test)
