"""Servers whose maintenance was admitted can be stopped without a pool losing reads or writes.

After the admission, another server is drained. CONTROL=1 leaves out the drain.
"""

import signal
import time

from loopback_fleet import connect_volume, count_values, describe_pool, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(5, 2)
    serviced_names = fleet.get_rack_servers(3, 4)
    # The pool starts outside the racks that will be serviced.
    fleet.run_command("server", "drain", *serviced_names, "--wait", check=True)
    fleet.create_pool("p", 64, iops=12000)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 64 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    for rack in ("r3", "r4"):
        result = fleet.log_command("server", "maintenance", "--rack", rack, "--duration", "15min")
        assert result.returncode == 0, f"the maintenance of {rack} was refused"
    fleet.run_command("server", "drain", *serviced_names, "--cancel", check=True)
    time.sleep(5)
    log_message(f"members: {fleet.get_pool('p')['members']}")
    if not IS_CONTROL:
        fleet.log_command("server", "drain", "r0s0", "r1s0", "--wait")
    log_message(f"members: {fleet.get_pool('p')['members']}")
    fleet.stop_processes(serviced_names, signal.SIGTERM)
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"reads: {results}; {describe_pool(fleet, 'p')}")
    return int(set(results) != {"ok"})


run_main(main)
