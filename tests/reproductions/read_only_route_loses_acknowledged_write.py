"""An acknowledged write is replaced by an earlier one, because a gateway keeps its read-only route.

Three of six voters are down. Replica B reboots, resumes read-only and is confirmed. Gateway g0 keeps using read-only
epochs and g1 uses ordinary ones, so each pair of reads takes a generation, and B and C pass two levels that A has not
seen. A write gets no reply. C then reboots with an old disk, the only faulty one, and resumes with A below those
epochs. The write that they acknowledge is lost when B returns. With CONTROL=1, the reader of g0 attaches again after
the confirmation. Needs root.
"""

import time

from history_support import BLOCK_SIZE, WRITE, log_message, make_block, run_in_namespaces, wait_until
from read_only_support import INITIAL_WRITE, IS_CONTROL, ShardFleet, connect_volume, read_block, write_block

READ_PAIR_COUNT = 600
UNANSWERED_WRITE, ACKNOWLEDGED_WRITE = 55, 60


def run_test():
    fleet = ShardFleet(gateway_count=5)
    index = fleet.block_index
    readers = [connect_volume("g0"), connect_volume("g1")]
    early_writer, writer = connect_volume("g2"), connect_volume("g3")
    fleet.copy_disk(fleet.replica_c)
    fleet.reboot_replica_b()
    log_message("read before the confirmation:", read_block(readers[0], index))
    fleet.run_command(f"server confirm {fleet.replica_b}", check=True)
    assert wait_until(fleet.has_replica_b_resumed_fully, 30), f"{fleet.replica_b} did not resume"
    if IS_CONTROL:
        fleet.stop_processes(["g0"])
        fleet.start_gateway("g0")
        readers[0] = connect_volume("g0")
    results = {read_block(reader, index) for _ in range(READ_PAIR_COUNT) for reader in readers}
    assert results == {INITIAL_WRITE}, f"the alternating reads returned {results}"
    early_writer.send_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, UNANSWERED_WRITE))
    assert wait_until(lambda: UNANSWERED_WRITE in fleet.scan_disks([fleet.replica_b])[1][0, index], 10), (
        f"{fleet.replica_b} did not receive write_id={UNANSWERED_WRITE}"
    )
    time.sleep(0.5)  # The journal entry follows the data.
    fleet.stop_processes(["g0", "g1", "g2"])

    fleet.power_off(fleet.replica_c)
    fleet.restore_disk(fleet.replica_c)
    fleet.set_absent_servers([fleet.replica_b, fleet.standby_c])
    if write_block(writer, index, ACKNOWLEDGED_WRITE) != 0:
        log_message("the last write was refused")
        return 0
    log_message("read after the acknowledgment:", read_block(writer, index))
    fleet.start_absent_servers()
    log_message(f"is_healthy={fleet.wait_until_healthy(40)}")
    time.sleep(3)  # The status is healthy before the replicas have converged.
    results = [read_block(client, index) for client in (connect_volume("g4"), writer)]
    log_message(f"expected: write_id={ACKNOWLEDGED_WRITE} through both gateways; got: {results}")
    return 0 if set(results) == {ACKNOWLEDGED_WRITE} else 1


run_in_namespaces(run_test)
