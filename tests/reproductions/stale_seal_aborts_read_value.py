"""Usage: stale_seal_aborts_read_value.py BINARY   (needs root)

Three copies on A, B and C. Write 2 reaches only A, and its gateway crashes. Gateway g1 fences B and C, and a partition
isolates g1 and C before the seal reaches B. The repair replaces C and copies write 2 to every replica, and a read
through g2 returns it. The partition heals, and g1 reads. B's process restarts once; no host reboots, and no disk is
damaged.

With CONTROL=1, g1 sends no request before the partition, so there is no seal.
Exit code: 1 if a read returns write 1 after one has returned write 2, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    decode_block,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    run_shell,
    wait_until,
)


def read_block(client):
    """Returns the write_id of block 0."""
    error, data = client.run_request(READ, 0, BLOCK_SIZE)
    assert error == 0, f"the read failed with errno={error}"
    return decode_block(0, 0, data)


def run_test():
    is_control = os.environ.get("CONTROL") == "1"
    fleet = Fleet(sys.argv[1], rack_count=6, servers_per_rack=1, gateway_count=3, capacity_mib=256)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    pool = fleet.get_json("pool show p")
    replica_a, replica_b, replica_c = pool["members"]
    writer, sealer = (NbdClient(get_socket_path(name), "p/v") for name in ("g0", "g1"))
    assert writer.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 1))[0] == 0, "write 1 failed"
    assert read_block(sealer) == read_block(writer) == 1, "write 1 is not readable"

    fleet.set_cut("writer", ["g0"], [name for name in fleet.servers if name != replica_a], match="ip length > 4096")
    writer.send_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 2))
    time.sleep(0.05)
    # The resets end the ownership of g0, and its kernel does not retransmit write 2.
    fleet.set_paused(["g0"], True)
    run_shell("ip netns exec g0 ss --kill --tcp state all > /dev/null 2>&1 || true")
    fleet.stop_processes(["g0"])
    time.sleep(1)

    fleet.set_cut("sealer", ["g1"], [replica_a, *pool["standbys"]])
    fleet.set_paused([replica_c], True)
    if not is_control:
        sealer.send_request(READ, 0, BLOCK_SIZE)
    time.sleep(0.65)
    fleet.set_cut("minority", ["g1", replica_c], [name for name in [*fleet.servers, "g2"] if name != replica_c])
    fleet.set_paused([replica_c], False)
    assert is_control or sealer.receive_reply()[1] != 0, "g1 has read with a minority"

    def is_repaired():
        status = fleet.get_json("pool show p")
        return status and status["state"] == "healthy" and replica_c not in status["members"] + status["standbys"]

    assert wait_until(is_repaired, 90), "the pool did not replace C"
    # B no longer waits for a handover from g1, so the fence of g2 reaches every member and adds no seal.
    fleet.stop_processes([replica_b])
    fleet.start_servers([replica_b])
    time.sleep(3)
    assert wait_until(is_repaired, 30), "B did not return"
    reader = NbdClient(get_socket_path("g2"), "p/v")
    write_ids = [read_block(reader)]
    log_message(f"after the repair, g2 reads write {write_ids[0]}")
    fleet.set_cut("minority")
    fleet.set_cut("sealer")
    time.sleep(5)
    for name, client in [("g1", sealer), ("g2", reader)] * 2:
        write_ids.append(read_block(client))
        log_message(f"after the partition, {name} reads write {write_ids[-1]}")
    return 0 if len(set(write_ids)) == 1 else 1


run_in_namespaces(run_test)
