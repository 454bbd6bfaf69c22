"""Two gateways depose each other without end if a settlement takes longer than the handover timeout of 1 s.

The pool has three copies on three servers, and one disk stalls. Gateway g0 is killed with WRITE_COUNT unacknowledged
writes, which the next owner needs about 2 s to settle. Gateways g1 and g2 each send one read of another block.
With CONTROL=1, only g1 sends a read.
"""

import os
import threading
import time

import nbd

from loopback_fleet import connect_volume, log_message, make_block
from replication_support import BLOCK_SIZE, IS_CONTROL, EmulatedFleet, check_read, require_condition, run_main

WRITE_COUNT = 256


def main():
    fleet = EmulatedFleet(rack_count=3, servers_per_rack=1, capacity="256GiB", iops=200000, bandwidth="3GiB/s")
    fleet.create_pool("p", 256, iops=2000)
    writer = connect_volume(fleet.start_gateway("g0"), "p")
    readers = [connect_volume(fleet.start_gateway(name), "p") for name in (["g1"] if IS_CONTROL else ["g1", "g2"])]
    writer.pwrite(make_block(1, 0), 0)
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    stalled_server = next(name for name in pool["members"] if name != pool["manager"])
    fleet.stall_disk(stalled_server)
    time.sleep(2)
    for index in range(WRITE_COUNT):
        writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK_SIZE))), (2 * index + 2) * BLOCK_SIZE)
    end_time = time.monotonic() + 1
    while time.monotonic() < end_time:
        writer.poll(20)
    fleet.stop_processes(["g0"])

    results = []
    threads = [
        threading.Thread(target=lambda reader=reader: results.extend(check_read(reader, 1, 0) for _ in range(2)))
        for reader in readers
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log_message(*fleet.get_log_lines("g1", "a read in pool")[:1])
    log_message(f"expected: every read succeeds; got: {results}")
    return all(outcome == "ok" for outcome, _ in results)


run_main(main)
