"""`server remove` must not remove a server that runs, holds data and is not drained. Usage: SCRIPT BINARY.

A server's disk is copied while it is empty, as in a machine image. Later the copy runs under another name. The operator
retires it as operations.md says: `server drain NAME`, then `server remove NAME`, each repeated if it fails. CONTROL=1
runs that process on an empty disk.
"""

import subprocess
import time

from loopback_fleet import connect_volume, count_values, describe_pool, log_message, send_requests, wait_until
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 2, capacity="32MiB")
    original, clone = "r3s2", "r3s3"
    fleet.capacity = "1GiB"
    fleet.start_servers([original])
    assert fleet.wait_until_up([original]), f"{original} is not up"
    fleet.stop_processes([original])
    if not IS_CONTROL:
        subprocess.run(["cp", "-a", "--sparse=always", original, clone], cwd=fleet.directory, check=True)
    fleet.start_servers([original])
    assert fleet.wait_until_up([original]), f"{original} did not return"
    time.sleep(3)
    fleet.create_pool("p", 512, copies=1)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 512 << 20, 257 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    time.sleep(3)
    assert original in fleet.get_pool("p")["members"], f"{original} holds no replica"
    fleet.start_servers([clone])
    time.sleep(2)
    for arguments in (["drain", clone], ["remove", clone]):
        if not wait_until(lambda arguments=arguments: fleet.log_command("server", *arguments).returncode == 0, 40, 1):
            break
    if not wait_until(lambda: fleet.processes[original].poll() is not None, 12):
        log_message(f"{original} still runs")
        return 0
    log_message(f"{original} was running and not drained, and has exited;", describe_pool(fleet, "p"))
    log_message(f"reads: {count_values(send_requests(handle, 'read', 1, offsets).values())}")
    return 1


run_main(main)
