"""With two of three replicas intact, reads fail with EIO if the third disk stalls while many writes are
queued.

The pool has three copies on three servers, so it has no standby. One disk stalls, and its server still answers pings.
A client queues WRITE_COUNT writes, which reach two replicas and fail after 25 s as documented. The next fence stores
each of them again, 64 at a time, and waits 500 ms for the stalled member each time. No read is admitted meanwhile.
The probed block is not among the written ones.
With CONTROL=1, that server is killed instead.
"""

import threading
import time

from loopback_fleet import connect_volume, count_values, describe_pool, log_message, make_block, send_requests
from replication_support import BLOCK_SIZE, IS_CONTROL, EmulatedFleet, check_read, require_condition, run_main

WRITE_COUNT = 4000


def main():
    fleet = EmulatedFleet(rack_count=3, servers_per_rack=1, capacity="256GiB", iops=1000000, bandwidth="16GiB/s")
    fleet.create_pool("p", 256, iops=10000)
    socket_path = fleet.start_gateway("g0")
    reader, writer = connect_volume(socket_path, "p"), connect_volume(socket_path, "p")
    reader.pwrite(make_block(1, 0), 0)
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    failed_server = next(name for name in pool["members"] if name != pool["manager"])
    if IS_CONTROL:
        fleet.stop_processes([failed_server])
    else:
        fleet.stall_disk(failed_server)
    time.sleep(1)

    offsets = [(2 * index + 2) * BLOCK_SIZE for index in range(WRITE_COUNT)]
    write_thread = threading.Thread(
        target=lambda: log_message("writes:", count_values(send_requests(writer, "write", 2, offsets).values()))
    )
    write_thread.start()
    results = []
    end_time = time.monotonic() + 70
    while time.monotonic() < end_time and (not results or results[-1][0] == "ok"):
        results.append(check_read(reader, 1, 0))
        if results[-1][0] != "ok" or results[-1][1] > 1:
            log_message("read:", results[-1])
        time.sleep(0.1)
    write_thread.join()
    log_message(describe_pool(fleet, "p"), *fleet.get_log_lines("g0", "a read in pool")[:1])
    outcomes = count_values(outcome for outcome, _ in results)
    log_message(
        f"expected: every read succeeds; got: {outcomes}, longest {max(elapsed_s for _, elapsed_s in results)} s"
    )
    return set(outcomes) == {"ok"}


run_main(main)
