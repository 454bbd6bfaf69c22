"""Usage: paused_survivor_serves_overwritten_data.py BINARY

A pool has three copies on r0s0, r1s0 and r2s0. The spare r3s0 is drained. r2s0 is paused, the operator reopens r3s0,
the pool repairs onto it, and a client overwrites its blocks. Then r0s0, r1s0 and r3s0 are destroyed, r2s0 continues,
and the three are removed. Every holder of the writes is removed, so reads must fail until `pool accept-loss`.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 kills and restarts r2s0 instead of pausing it.
TRIGGER=second_restart does the same, but restarts r2s0 again between the removal of r3s0 and that of the others.
Exit code: 1 if a read returns earlier data, 0 if none does, 2 on a set-up error.
"""

import os
import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, 32 * MIB, MIB // 4)
LOST_SERVERS = ["r0s0", "r1s0", "r3s0"]
HAS_SECOND_RESTART = not IS_CONTROL and os.environ.get("TRIGGER") == "second_restart"
IS_PAUSED = not IS_CONTROL and not HAS_SECOND_RESTART
# No interface shows when r2s0 has saved its list of servers.
VIEW_SAVE_DELAY_S = 15


def remove_servers(fleet, names):
    assert wait_until(lambda: fleet.log_command("server", "remove", *names).returncode == 0, 60), f"{names} remain"


def run_test():
    fleet = OperatorFleet(4, 1)
    fleet.run_command("server", "drain", "r3s0", "--wait", check=True)
    fleet.create_pool("p", 32)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    assert fleet.wait_until_healthy(["p"], 30), "the new pool is not healthy"

    time.sleep(VIEW_SAVE_DELAY_S)
    if IS_PAUSED:
        fleet.send_signal(["r2s0"], signal.SIGSTOP)
    else:
        fleet.stop_processes(["r2s0"])
    # The socket buffers of a paused server would deliver a config that is sent before its silence is noticed.
    assert wait_until(lambda: "do not fit" in describe_pool(fleet, "p"), 60), "no repair of r2s0 is attempted"
    fleet.run_command("server", "drain", "r3s0", "--cancel", check=True)
    assert wait_until(lambda: fleet.get_pool("p").get("members") == LOST_SERVERS, 60), "no repair onto r3s0"
    assert fleet.wait_until_healthy(["p"], 60), "the repaired pool is not healthy"
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"
    handle.shutdown()

    fleet.stop_processes(["gateway"])
    fleet.destroy_disks(LOST_SERVERS)
    if IS_PAUSED:
        fleet.send_signal(["r2s0"], signal.SIGCONT)
    else:
        fleet.start_servers(["r2s0"])
    if HAS_SECOND_RESTART:
        remove_servers(fleet, ["r3s0"])
        time.sleep(VIEW_SAVE_DELAY_S)
        fleet.stop_processes(["r2s0"], signal.SIGTERM)
        fleet.start_servers(["r2s0"])
    remove_servers(fleet, LOST_SERVERS[:2] if HAS_SECOND_RESTART else LOST_SERVERS)
    wait_until(lambda: any(text in describe_pool(fleet, "p") for text in ("accept-loss", "serve reads")), 40)
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    log_message(describe_pool(fleet, "p"))
    log_message(f"reads without `pool accept-loss`: {results}")
    return int("previous_value" in results or "wrong_data" in results)


if __name__ == "__main__":
    run_main(run_test)
