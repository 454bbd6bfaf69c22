"""Damage to the last commit before a power loss passes for a torn write, and a read returns the previous contents.

The pool has one copy. Its server loses power right after it has acknowledged a write, and that block is corrupted.
The read must fail, as for any block without an intact copy.
With CONTROL=1, the power loss comes 2 s after the write.
"""

import signal
import time

from loopback_fleet import connect_volume, log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, classify_blocks, require_condition, run_main


def main():
    fleet = TrackedFleet(rack_count=1, servers_per_rack=1)
    (server,) = fleet.servers
    fleet.create_pool("p", 1, iops=100, copies=1)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    handle.pwrite(make_block(1, 0), 0)
    time.sleep(2)
    handle.pwrite(make_block(2, 0), 0)
    if IS_CONTROL:
        time.sleep(2)
    fleet.send_signal([server], signal.SIGSTOP)
    fleet.stop_processes([server, "g0"])
    fleet.erase_host_memory([server])
    require_condition(fleet.corrupt_block(server, make_block(2, 0)), "the data file lacks the acknowledged block")
    fleet.start_servers([server])
    results = classify_blocks(connect_volume(fleet.start_gateway("g0"), "p"), [0])
    log_message("expected: a read error; got:", results)
    return not {"previous_value", "wrong_data"} & set(results)


run_main(main)
