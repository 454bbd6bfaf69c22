"""A trim of a range that was never written stores nothing and uses no IOPS.

A client writes one block and trims it. It then trims 4 KiB ranges that were never written, for 8 s. The pool must
report no delivered IOPS for them.
CONTROL=1 omits the write and its trim.
Usage: trim_of_unwritten_range.py BINARY. Exit code 1 if the trims use IOPS, 0 if not, 2 on a set-up error.
"""

import time

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

DURATION_S = 8


def run_test():
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 512, iops=2000)
    handle = connect_unix(start_gateway(fleet, "g0"), "p/v")
    if not IS_CONTROL:
        handle.pwrite(b"x" * 4096, 0)
        handle.trim(4096, 0)
    trim_count, deadline = 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        handle.trim(4096, 16 * MIB + trim_count * 8192)
        trim_count += 1
        time.sleep(0.001)
    delivered_iops = fleet.get_pool("p")["delivered"]["iops"]
    log_message(f"trims_per_second={trim_count // DURATION_S} delivered_iops={delivered_iops}")
    return 1 if delivered_iops > trim_count / DURATION_S / 4 else 0


exit_with_result(run_test)
