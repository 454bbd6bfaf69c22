"""Usage: read_value_disappears_after_removal.py BINARY   (needs root)

Three copies. While A is cut off, an unacknowledged write reaches B and C, and its gateway reads the block. B and C
are then destroyed and removed. No server reboots and no disk is old. A read must not return an earlier value.

CONTROL=1 does not cut A off.
Exit code: 1 if the previous value returns without `pool accept-loss`, 0 otherwise, 2 on a set-up error.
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
    wait_until,
)


def read_block(gateway):
    error, data = NbdClient(get_socket_path(gateway), "p/v").run_request(READ, 0, BLOCK_SIZE)
    return os.strerror(error) if error else decode_block(0, 0, data)


def run_test(crashes_writer=False):
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, gateway_count=3, capacity_mib=1024)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    survivor, *destroyed = fleet.servers
    writer = NbdClient(get_socket_path("g0"), "p/v")
    assert writer.run_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 1))[0] == 0, "write 1 failed"
    if os.environ.get("CONTROL") != "1":
        fleet.set_cut("survivor", [survivor], ["g0", "g2", *destroyed])
    writer.send_request(WRITE, 0, BLOCK_SIZE, make_block(0, 0, 2))
    time.sleep(0.2)
    reader = "g2" if crashes_writer else "g0"
    if crashes_writer:
        fleet.stop_processes(["g0"])
    first_result = read_block(reader)
    assert first_result in (1, 2), f"the first read returned {first_result}"
    fleet.stop_processes([reader, *destroyed])
    command = "server remove " + " ".join(destroyed)
    assert wait_until(lambda: fleet.run_command(command).returncode == 0, 60, 2), f"{command} failed"
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("manager"), 60), "pool p has no manager"
    result = read_block("g1")
    log_message(f"expected: write {first_result} or an error; got: {result}")
    return 1 if (first_result, result) == (2, 1) else 0


if __name__ == "__main__":
    run_in_namespaces(run_test)
