"""A gateway takes over a volume from an unresponsive gateway after 1 s.

Gateway g0 writes 16 MiB of a 2 GiB volume and is paused. A client of gateway g1 then reads these 16 MiB sequentially,
64 KiB at a time. The reads must take less than 10 s in total.
CONTROL=1 does not pause g0.
Usage: takeover_timeout_per_shard.py BINARY. Exit code 1 if the reads take longer, 0 if not, 2 on a set-up error.
"""

import signal
import time

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

READ_BYTES = 64 * 1024
TOTAL_BYTES = 16 * MIB
MAX_DURATION_S = 10
TIMEOUT_S = 30


def run_test():
    fleet = Fleet(4, 3)
    fleet.create_pool("p", 2048, iops=20000)
    old_handle = connect_unix(start_gateway(fleet, "g0"), "p/v")
    new_handle = connect_unix(start_gateway(fleet, "g1"), "p/v")
    old_handle.pwrite(b"x" * TOTAL_BYTES, 0)
    if not IS_CONTROL:
        fleet.send_signal(["g0"], signal.SIGSTOP)
    start_time, latencies_s = time.monotonic(), []
    for offset in range(0, TOTAL_BYTES, READ_BYTES):
        read_start_time = time.monotonic()
        assert new_handle.pread(READ_BYTES, offset) == b"x" * READ_BYTES, f"wrong data at offset={offset}"
        latencies_s.append(time.monotonic() - read_start_time)
        if time.monotonic() - start_time > TIMEOUT_S:
            break
    duration_s = time.monotonic() - start_time
    log_message(
        f"shard_count={fleet.get_pool('p')['shard_count']} duration_s={duration_s:.1f}",
        f"completed_reads={len(latencies_s)} of {TOTAL_BYTES // READ_BYTES}",
        f"reads_above_1_s={sum(latency_s > 1 for latency_s in latencies_s)}",
    )
    return 1 if duration_s > MAX_DURATION_S else 0


exit_with_result(run_test)
