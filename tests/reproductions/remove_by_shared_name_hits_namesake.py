"""If two servers with one name hold data, commands need the ID. Usage: SCRIPT BINARY.

Two servers in different racks share a name and hold a pool with one copy. While one of them restarts, the operator runs
`server remove NAME` for the other, which is not drained. The command must be refused. CONTROL=1 omits the restart.
"""

import signal
import time

from loopback_fleet import connect_volume, count_values, describe_pool, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 1, capacity="64MiB")
    fleet.create_pool("p", 192, copies=1)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 192 << 20, 129 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    fleet.stop_processes(["r3s0"], signal.SIGTERM)
    fleet.overrides["r3s0"] = {"--name": "r2s0"}
    fleet.start_servers(["r3s0"])
    time.sleep(5)
    assert fleet.wait_until_healthy(["p"], 30), describe_pool(fleet, "p")
    restarted_names = [] if IS_CONTROL else ["r3s0"]
    fleet.stop_processes(restarted_names, signal.SIGTERM)
    result = fleet.log_command("server", "remove", "r2s0")
    fleet.start_servers(restarted_names)
    time.sleep(8)
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"reads: {results};", describe_pool(fleet, "p"))
    return int(result.returncode == 0 or set(results) != {"ok"})


run_main(main)
