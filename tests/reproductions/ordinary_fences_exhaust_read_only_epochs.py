"""Reads through a read-only replica fail for good after 128 ordinary fences, not after 500,000 changes of owner.

Three of six voters are down, and replica B has rebooted and resumed read-only. A client of the gateway g1, which runs
OLD_BINARY (0.4.0), retries a read. Each fence of g1 moves replica C to the next generation. The reads through g0 must
keep succeeding. With CONTROL=1, the client of g1 is idle. Needs root.
"""

import os
import select
import sys
import time

from history_support import BLOCK_SIZE, READ, log_message, run_in_namespaces
from read_only_support import INITIAL_WRITE, IS_CONTROL, ShardFleet, connect_volume, read_block

DURATION_S = 120


def run_test():
    fleet = ShardFleet(gateway_count=2)
    index = fleet.block_index
    fleet.stop_processes(["g1"])
    binary, fleet.binary = fleet.binary, os.path.abspath(sys.argv[2])
    fleet.start_gateway("g1")
    fleet.binary = binary
    reader, competitor = connect_volume("g0"), connect_volume("g1")
    fleet.enter_read_only_mode(reader)
    end_time = time.monotonic() + DURATION_S
    while time.monotonic() < end_time and read_block(reader, index) == INITIAL_WRITE:
        if not IS_CONTROL and not competitor.pending:
            competitor.send_request(READ, index * BLOCK_SIZE, BLOCK_SIZE)
        if select.select([competitor.socket], [], [], 0.005)[0]:
            competitor.receive_reply()
    fleet.stop_processes(["g1"])
    result = read_block(reader, index)
    log_message(f"expected: write_id={INITIAL_WRITE} through g0 after g1 has stopped; got: {result}")
    return 0 if result == INITIAL_WRITE else 1


run_in_namespaces(run_test)
