"""A failed trim takes effect after a read and is then undone, because a settlement skips the read-only rule.

Promises: B3 and D2 (linearizable blocks), D7, and recovery.md: a block waits if its highest version is unsettled and
the read-only replica lacks it.
Steps: three of six voters are down. A long trim reaches only replica C, and its gateway and C's rack stop. Replica B
reboots and resumes, and a read with A and B aborts the trim. B then reboots with an old disk, the only faulty one, and
resumes read-only beside C while A's rack is down. The block is read, all servers return, and it is read again.
Expected: each read returns the acknowledged write or fails. Got: the write, then zeros, then the write again.
With CONTROL=1, the trim has one block. Needs root.
"""

import time

from history_support import BLOCK_SIZE, BLOCK_STATUS, MIB, TRIM, log_message, run_in_namespaces, run_shell
from read_only_support import INITIAL_WRITE, IS_CONTROL, VOLUME_MIB, ShardFleet, connect_volume, read_block


def run_test():
    fleet = ShardFleet(gateway_count=4)
    index = fleet.block_index
    trimmer, *readers = (connect_volume(name) for name in fleet.gateways)
    # Opens an epoch in every shard.
    assert trimmer.run_request(BLOCK_STATUS, 0, VOLUME_MIB * MIB)[0] == 0, "the block status failed"
    fleet.copy_disk(fleet.replica_b)
    fleet.set_absent_servers([fleet.standby_c])
    fleet.set_cut("gateway", ["g0"], [name for name in fleet.servers if name != fleet.replica_c])
    trimmer.send_request(TRIM, *((index * BLOCK_SIZE, BLOCK_SIZE) if IS_CONTROL else (0, VOLUME_MIB * MIB)))
    time.sleep(1.5)
    fleet.stop_processes(["g0"])
    run_shell("ip netns exec g0 ss --kill --tcp state all > /dev/null 2>&1 || true")

    fleet.set_absent_servers([fleet.replica_c, fleet.standby_c])
    fleet.power_off(fleet.replica_b)
    fleet.start_servers([fleet.replica_b])
    results = [read_block(readers[0], index)]
    assert results == [INITIAL_WRITE], f"the read without {fleet.replica_c} returned {results[0]}"
    fleet.stop_processes(["g1"])

    fleet.power_off(fleet.replica_b)
    fleet.restore_disk(fleet.replica_b)
    fleet.set_absent_servers([fleet.replica_a, fleet.standby_a, fleet.standby_b])
    results.append(read_block(readers[1], index))
    log_message(f"read-only resumptions: {fleet.list_resumptions()}; read: {results[-1]}")
    fleet.start_absent_servers()
    log_message(f"is_healthy={fleet.wait_until_healthy(20)}")
    results.append(read_block(readers[2], index))
    log_message(f"expected: write_id={INITIAL_WRITE} or an error in each read; got (0 is zeros): {results}")
    return 1 if 0 in results else 0


run_in_namespaces(run_test)
