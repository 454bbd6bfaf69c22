"""A block whose last write is acknowledged, and on both running replicas, becomes unreadable in read-only mode.

Three of six voters are down, and replica B has rebooted and resumed read-only. The first gateway stores the last
write again, and crashes while that rewrite can reach C but not B. With CONTROL=1, it has reached both. Needs root.
"""

import select
import time

from history_support import BLOCK_SIZE, READ, log_message, run_in_namespaces, wait_until
from read_only_support import INITIAL_WRITE, IS_CONTROL, ShardFleet, connect_volume, read_block, write_block

LAST_WRITE = 60


def run_test():
    fleet = ShardFleet(gateway_count=3)
    index = fleet.block_index + 1
    writer, first_reader, second_reader = (connect_volume(name) for name in fleet.gateways)
    assert write_block(writer, index, LAST_WRITE) == 0, f"write_id={LAST_WRITE} failed"
    assert wait_until(lambda: len(fleet.scan_disks(fleet.members[:3])[1][0, index][LAST_WRITE]) == 3, 5), (
        f"a replica lacks write_id={LAST_WRITE}"
    )
    fleet.stop_processes(["g0"])
    fleet.reboot_replica_b()
    assert wait_until(fleet.list_resumptions, 30), f"{fleet.replica_b} did not resume"
    if not IS_CONTROL:
        fleet.set_cut("data", ["g1"], [fleet.replica_b], is_one_way=True, match="ip length > 4000")
    first_reader.send_request(READ, fleet.block_index * BLOCK_SIZE, BLOCK_SIZE)
    # Only the rewrite goes to this standby. A gateway may withhold it until B has stored it.
    is_rewritten = wait_until(lambda: LAST_WRITE in fleet.scan_disks([fleet.standby_c])[1].get((0, index), {}), 20)
    assert is_rewritten or not IS_CONTROL, "g1 did not store the block again"
    assert is_rewritten or not select.select([first_reader.socket], [], [], 0)[0], "g1 needed no rewrite"
    time.sleep(0.5)  # The journal entry follows the data.
    fleet.stop_processes(["g1"])
    assert read_block(second_reader, fleet.block_index) == INITIAL_WRITE, "the shard serves no other block"
    result = read_block(second_reader, index)
    log_message(f"expected: write_id={LAST_WRITE}; got: {result}")
    return 0 if result == LAST_WRITE else 1


run_in_namespaces(run_test)
