"""Leaves the void version of a failed write on one replica. Extends history_support."""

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
    make_block,
    wait_until,
)

ACKNOWLEDGED_WRITE, FAILED_WRITE = 1, 2


def read_block(gateway):
    """Returns the write_id of block 0, or the text of the error."""
    error, data = NbdClient(get_socket_path(gateway), "p/v").run_request(READ, 0, BLOCK_SIZE)
    return os.strerror(error) if error else decode_block(0, 0, data)


def create_void_version(sealing_binary=None, keeps_replica_b=True):
    """Returns (fleet, [C, S]) for replicas A, B and C and the standby S. Only A, B and the unused gateway g2 run.

    FAILED_WRITE has reached only A, or with CONTROL=1 no server. A later read has returned ACKNOWLEDGED_WRITE.
    The gateway of that read runs `sealing_binary`, if it is set. Without `keeps_replica_b`, B and S swap roles.
    """
    fleet = Fleet(sys.argv[1], rack_count=4, servers_per_rack=1, gateway_count=3, capacity_mib=512)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    pool = fleet.get_json("pool show p")
    (replica_a, replica_b, replica_c), (standby,) = pool["members"], pool["standbys"]
    writer = NbdClient(get_socket_path("g0"), "p/v")
    # The later writes move the watermark past block 0, so that the next owner does not store that block again.
    for block_index in range(3):
        block = make_block(0, block_index, ACKNOWLEDGED_WRITE)
        assert writer.run_request(WRITE, block_index * BLOCK_SIZE, BLOCK_SIZE, block)[0] == 0, "write 1 failed"
        time.sleep(0.5)
    is_control = os.environ.get("CONTROL") == "1"
    fleet.set_cut("writer", ["g0"], [name for name in fleet.servers if is_control or name != replica_a])
    writer.send_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, FAILED_WRITE))
    time.sleep(0.2)
    fleet.stop_processes(fleet.servers)
    assert writer.receive_reply()[1] != 0, "write 2 was acknowledged"
    fleet.stop_processes(["g0"])

    fleet.start_servers([replica_b, replica_c])
    if sealing_binary:
        fleet.stop_processes(["g1"])
        binary, fleet.binary = fleet.binary, sealing_binary
        os.unlink(get_socket_path("g1"))
        fleet.start_process("g1", "gateway", "run", "--nbd-socket", get_socket_path("g1"))
        fleet.binary = binary
        assert wait_until(lambda: os.path.exists(get_socket_path("g1")), 20), "gateway g1 has no socket"
    assert read_block("g1") == ACKNOWLEDGED_WRITE, "B and C did not return write 1"
    fleet.stop_processes(["g1", replica_c])
    if not keeps_replica_b:
        fleet.stop_processes([replica_b])
        fleet.start_servers([standby])
    fleet.start_servers([replica_a])
    return fleet, [replica_c, standby if keeps_replica_b else replica_b]
