"""A read-only fence seals an acknowledged write, which an old gateway then cannot read from a confirmed majority.

Three of six voters are down. The last write is acknowledged by A, C and the standby beside B. A and that standby stop,
and B reboots. A new gateway reads another block. After `server confirm B`, the gateway that runs OLD_BINARY (0.4.0)
must return the write. With CONTROL=1, the new gateway reads nothing. Needs root.
"""

import os
import sys

from history_support import log_message, run_in_namespaces, wait_until
from read_only_support import INITIAL_WRITE, IS_CONTROL, ShardFleet, connect_volume, read_block, write_block

LAST_WRITE = 60


def run_test():
    fleet = ShardFleet(gateway_count=2)
    index = fleet.block_index + 1
    binary, fleet.binary = fleet.binary, os.path.abspath(sys.argv[2])
    fleet.start_gateway("g2")
    fleet.binary = binary
    new_reader, writer, old_reader = (connect_volume(name) for name in ("g0", "g1", "g2"))
    assert read_block(writer, index) == INITIAL_WRITE, "the read through g1 failed"
    fleet.set_cut("writer", ["g1"], [fleet.replica_b])
    assert write_block(writer, index, LAST_WRITE) == 0, f"write_id={LAST_WRITE} failed"
    fleet.stop_processes(["g1"])
    fleet.reboot_replica_b()
    if IS_CONTROL:
        wait_until(fleet.list_resumptions, 15)
    else:
        log_message("read of another block through g0:", read_block(new_reader, fleet.block_index))
    fleet.run_command(f"server confirm {fleet.replica_b}", check=True)
    assert wait_until(fleet.has_replica_b_resumed_fully, 30), f"{fleet.replica_b} did not resume"
    result = read_block(old_reader, index)
    log_message(f"expected: write_id={LAST_WRITE}; got: {result}")
    log_message("read of another block through g2:", read_block(old_reader, fleet.block_index))
    return 0 if result == LAST_WRITE else 1


run_in_namespaces(run_test)
