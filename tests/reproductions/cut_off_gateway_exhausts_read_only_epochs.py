"""A gateway of this version that cannot reach a read-only replica ends the reads of all gateways for good.

Promises: B6 and A1 (reads with a majority of the copies). The known issues name only gateways of 0.3.0 and 0.4.0.
Steps: three of six voters are down, and replica B has rebooted and resumed read-only. Gateway g1 loses its route to B
and retries a read, while g0 reads with all links intact. Each ordinary fence of g1 moves replica C to the next
generation. The route then returns.
Expected: every read through g0 succeeds. Got: EIO after about 70 s, also after the route has returned.
With CONTROL=1, g1 keeps its route. Needs root.
"""

import select
import time

from history_support import BLOCK_SIZE, READ, log_message, run_in_namespaces, run_shell
from read_only_support import INITIAL_WRITE, IS_CONTROL, ShardFleet, connect_volume, read_block

DURATION_S = 110


def run_test():
    fleet = ShardFleet(gateway_count=2)
    index = fleet.block_index
    reader, competitor = connect_volume("g0"), connect_volume("g1")
    fleet.enter_read_only_mode(reader)
    if not IS_CONTROL:
        run_shell(f"ip -n g1 route add unreachable {fleet.addresses[fleet.replica_b]}")
    end_time = time.monotonic() + DURATION_S
    while (result := read_block(reader, index)) == INITIAL_WRITE and time.monotonic() < end_time:
        if not competitor.pending:
            competitor.send_request(READ, index * BLOCK_SIZE, BLOCK_SIZE)
        if select.select([competitor.socket], [], [], 0.001)[0]:
            competitor.receive_reply()
    run_shell("ip -n g1 route flush type unreachable")
    results = [result, read_block(reader, index)]
    log_message(f"expected: write_id={INITIAL_WRITE} through g0 before and after the route returns; got: {results}")
    return 0 if set(results) == {INITIAL_WRITE} else 1


run_in_namespaces(run_test)
