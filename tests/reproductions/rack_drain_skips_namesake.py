"""When `server drain --rack RACK --wait` succeeds, the rack holds no data. Usage: SCRIPT BINARY.

Both servers of a rack hold data and share a name. One restarts while the command runs. CONTROL=1 gives it a unique
name.
"""

import signal
import time

from loopback_fleet import connect_volume, count_values, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(3, 2, capacity="64MiB")
    fleet.create_pool("p", 300, copies=1)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 300 << 20, 129 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    fleet.stop_processes(["r2s1"], signal.SIGTERM)
    fleet.overrides["r2s1"] = {"--name": "unique" if IS_CONTROL else "r2s0"}
    fleet.start_servers(["r2s1"])
    time.sleep(5)
    assert fleet.wait_until_healthy(["p"], 30), "the pool is not healthy"
    fleet.stop_processes(["r2s1"], signal.SIGTERM)
    fleet.start_servers(["r3s0", "r3s1"])
    time.sleep(2)
    if fleet.log_command("server", "drain", "--rack", "r2", "--wait").returncode != 0:
        return 0
    log_message("switching off rack r2")
    fleet.stop_processes(["r2s0"], signal.SIGTERM)
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"reads: {results}")
    return int(set(results) != {"ok"})


run_main(main)
