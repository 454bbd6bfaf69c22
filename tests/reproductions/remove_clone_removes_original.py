"""`server remove` must not remove a server that runs and is not drained.

A copy of a server's disk runs under another name for some seconds, as after a wrong --data-dir or a cloned machine
image. The operator stops it, as operations.md says, and removes its name. CONTROL=1 runs that process on an empty disk.
"""

import os
import signal
import subprocess
import time

from loopback_fleet import connect_volume, count_values, describe_pool, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main

REMOVAL_DELAY_S = float(os.environ.get("REMOVAL_DELAY_S", 0.5))


def main():
    fleet = OperatorFleet(4, 2)
    fleet.create_pool("p", 64, iops=20000, copies=1)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 64 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    time.sleep(2)
    for index, original in enumerate(fleet.get_pool("p")["members"][:8]):
        clone = f"{original}7"
        if not IS_CONTROL:
            subprocess.run(
                ["cp", "-a", "--sparse=always", f"{fleet.directory}/{original}", f"{fleet.directory}/{clone}"],
                check=True,
            )
        fleet.start_servers([clone])
        time.sleep(6 + 0.7 * index)
        fleet.stop_processes([clone], signal.SIGTERM)
        time.sleep(REMOVAL_DELAY_S)
        fleet.log_command("server", "remove", clone)
        time.sleep(8)
        if fleet.processes[original].poll() is not None:
            log_message(
                f"{original} was running and not drained, and has exited: "
                f"{open(f'{fleet.directory}/logs/{original}.log').readlines()[-1].strip()}"
            )
            log_message(describe_pool(fleet, "p"))
            log_message(f"reads: {count_values(send_requests(handle, 'read', 1, offsets).values())}")
            return 1
    log_message("every original server still runs")
    return 0


run_main(main)
