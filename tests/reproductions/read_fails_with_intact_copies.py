"""A read must succeed if each of its blocks has an intact copy.

Each of the three replicas has one corrupt block, and the three blocks differ, so every block has two intact copies.
With CONTROL=1, the three blocks are in different read requests.
"""

import time

from loopback_fleet import MIB, connect_volume, count_values, log_message, make_block
from suspects_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main, try_request

REQUEST_SIZE = 64 * 1024
ROUND_COUNT = 10


def main():
    fleet = TrackedFleet(rack_count=4, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=500)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")

    def make_contents(start):
        return b"".join(make_block(1, offset) for offset in range(start, start + REQUEST_SIZE, BLOCK_SIZE))

    starts = range(0, 3 * ROUND_COUNT * REQUEST_SIZE, REQUEST_SIZE)
    for start in [*starts, 31 * MIB]:
        handle.pwrite(make_contents(start), start)
    time.sleep(3)
    for round_index in range(ROUND_COUNT):
        for index, name in enumerate(pool["members"]):
            offset = starts[3 * round_index] + index * (REQUEST_SIZE if IS_CONTROL else BLOCK_SIZE)
            require_condition(
                fleet.corrupt_block(name, make_block(1, offset)), f"{name} does not store offset={offset}"
            )

    def read_ranges():
        return count_values(
            try_request(lambda: "ok" if handle.pread(REQUEST_SIZE, start) == make_contents(start) else "wrong_data")
            for start in starts
        )

    results = read_ranges()
    log_message(f"expected: {len(starts)} successful reads of {REQUEST_SIZE} bytes; got: {results}")
    time.sleep(3)
    log_message("the same reads 3 s later:", read_ranges())
    return set(results) == {"ok"}


run_main(main)
