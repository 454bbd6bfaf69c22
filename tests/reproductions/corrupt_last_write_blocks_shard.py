"""One unreadable block makes every block of its shard unreadable, if it was the last write before a takeover.

The last write to a shard stays above the watermark. A fence that misses one member stores that block again, and gives
up the epoch if it cannot read it. So no request is admitted, including the overwrite that would repair the block.
The pool has COPIES copies (default 2). One replica is killed, and the block is corrupt on the others.
With CONTROL=1, the corrupt block is not the last one that was written.
"""

import os
import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main, time_request

COPY_COUNT = int(os.environ.get("COPIES", 2))
CORRUPT_OFFSET = 0
PROBE_OFFSET = 8 * MIB


def main():
    fleet = TrackedFleet(rack_count=6, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=COPY_COUNT)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    for offset in [CORRUPT_OFFSET, PROBE_OFFSET] if IS_CONTROL else [PROBE_OFFSET, CORRUPT_OFFSET]:
        handle.pwrite(make_block(1, offset), offset)
    handle.shutdown()
    fleet.stop_processes(["g0"], signal.SIGTERM)
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    killed_server, *corrupt_servers = sorted(pool["members"], key=lambda name: name == pool["manager"])
    time.sleep(3)
    for name in corrupt_servers:
        require_condition(
            fleet.corrupt_block(name, make_block(1, CORRUPT_OFFSET)) > 0, f"{name} does not store the block"
        )
    fleet.stop_processes([killed_server])

    handle = connect_volume(fleet.start_gateway("g1"), "p")
    results = []
    for _ in range(3):
        results.append(check_read(handle, 1, PROBE_OFFSET))
        log_message("read of an intact block:", results[-1], describe_pool(fleet, "p"))
    results.append(time_request(lambda: handle.pwrite(make_block(2, CORRUPT_OFFSET), CORRUPT_OFFSET) or "ok"))
    log_message("overwrite of the corrupt block:", results[-1], describe_pool(fleet, "p"))
    log_message(*fleet.get_log_lines("g1", "a read in pool")[:1])
    log_message(f"expected: every request succeeds; got: {results}")
    return all(outcome == "ok" for outcome, _ in results)


run_main(main)
