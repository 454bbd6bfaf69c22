"""`server maintenance` must be refused if a pool would lose reads or writes, counting servers already in
maintenance.

Commands for two of four racks start at the same time. At most one may succeed. CONTROL=1 starts the second one 3 s
later.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from loopback_fleet import connect_volume, count_values, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main

ATTEMPT_COUNT = 25


def main():
    fleet = OperatorFleet(4, 2)
    fleet.create_pool("p", 64)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 64 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"

    def start_maintenance(rack):
        time.sleep(3 if IS_CONTROL and rack == "r1" else 0)
        return fleet.log_command("server", "maintenance", "--rack", rack, "--duration", "15min").returncode

    for attempt in range(1, (5 if IS_CONTROL else ATTEMPT_COUNT) + 1):
        time.sleep(3)
        with ThreadPoolExecutor(2) as executor:
            exit_codes = list(executor.map(start_maintenance, ["r0", "r1"]))
        if exit_codes == [0, 0]:
            fleet.stop_processes(fleet.get_rack_servers(0, 1), signal.SIGTERM)
            results = count_values(send_requests(handle, "write", 2, offsets).values())
            log_message(f"attempt {attempt}: both racks were admitted and stopped; writes: {results}")
            return int(set(results) != {"ok"})
        for rack in ["r0", "r1"]:
            fleet.run_command("server", "maintenance", "--rack", rack, "--cancel", check=True)
    log_message("at most one rack was admitted in each attempt")
    return 0


run_main(main)
