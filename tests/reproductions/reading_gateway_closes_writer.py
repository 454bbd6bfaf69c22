"""A connection closes for a conflict only if two gateways write one block.

A client writes a block through the first gateway. One server is then paused, and that gateway's packets are dropped for
about 1 s, while the client sends another write of the block. A client of the second gateway only reads. Once the
packets pass again, the write must succeed. CONTROL=1 sends no read.
Needs its own network namespace, because it adds a packet filter.
Usage: reading_gateway_closes_writer.py BINARY. Exit code 1 if the write fails, 0 if not, 2 on a set-up error.
"""

import signal
import socket
import subprocess
import time

from access_support import read_log
from clients_support import IS_CONTROL, WRITE, RawConnection, exit_with_result, start_gateway
from loopback_fleet import Fleet, log_message, make_block

ROUND_COUNT = 8
FIRST_GATEWAY_GROUP_ID = 4242
DROP_RULES = (
    "add table ip outage; add chain ip outage output { type filter hook output priority 0; }; "
    f"add rule ip outage output meta skgid {FIRST_GATEWAY_GROUP_ID} drop"
)


class FilteredFleet(Fleet):
    def get_process_options(self, name):
        return {"group": FIRST_GATEWAY_GROUP_ID} if name == "first" else {}


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = FilteredFleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 64, iops=1000)
    writer, reader = (RawConnection(start_gateway(fleet, name), "p/v") for name in ("first", "second"))
    for round_index in range(ROUND_COUNT):
        paused_names = [fleet.servers[round_index % len(fleet.servers)]]
        writer.write_range(0, make_block(2 * round_index, 0))
        fleet.send_signal(paused_names, signal.SIGSTOP)
        subprocess.run(["nft", DROP_RULES], check=True)
        writer.send_request(WRITE, 0, 4096, make_block(2 * round_index + 1, 0))
        if IS_CONTROL:
            time.sleep(1.2)
        else:
            assert reader.read_range(0, 4096) == make_block(2 * round_index, 0), "the read returned other contents"
        subprocess.run(["nft", "delete table ip outage"], check=True)
        try:
            assert writer.receive_reply()[0] == 0, "the write got an error reply"
        except ConnectionError:
            failure_lines = [line for line in read_log(fleet, "first").splitlines() if "NBD request failed" in line]
            log_message(f"round {round_index}: the gateway closed the connection:", *failure_lines[:1])
            return 1
        fleet.send_signal(paused_names, signal.SIGCONT)
        time.sleep(3)
    return 0


exit_with_result(run_test)
