"""Usage: corrected_rack_deadlocks_move.py BINARY

A pool with three copies is on r0s0, r1s0 and r2s0, and fills the small r1s0. Rack r0 also has the spare r0s1.
r0s0 restarts with the wrong
`--rack r1`, so some replicas start to move from r1s0 to r0s1. The operator corrects the flag while they copy. All
servers then run in their original racks with all data, so every write must succeed.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 restarts r0s0 twice without changing its rack.
Exit code: 1 if writes keep failing or the moves do not end, 0 otherwise, 2 on a set-up error.
"""

import os
import signal

from loopback_fleet import MIB, connect_volume, log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import time_request

POOL_MIB = int(os.environ.get("POOL_MIB", 240))


class MixedFleet(OperatorFleet):
    def start_servers(self, names):
        self.overrides["r1s0"] = {"--capacity": "256MiB"}
        super().start_servers(names)


def restart_in_rack(fleet, rack):
    fleet.stop_processes(["r0s0"], signal.SIGTERM)
    fleet.overrides["r0s0"] = {"--rack": rack}
    fleet.start_servers(["r0s0"])
    assert fleet.wait_until_up(["r0s0"]), f"r0s0 is not up with rack={rack}"


def is_copying_from(fleet, name):
    return any(name in str(move) and move["remaining_bytes"] > MIB for move in fleet.get_pool("p").get("moves") or [])


def overwrite_volume(handle):
    for index in range(POOL_MIB):
        handle.pwrite(os.urandom(MIB), index * MIB)
    return "ok"


def run_test():
    fleet = MixedFleet(3, 1, capacity="1GiB")
    fleet.create_pool("p", POOL_MIB, iops=100)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    overwrite_volume(handle)
    # A slow disk makes each move last seconds.
    fleet.server_flags, fleet.overrides["r0s1"] = ["--emulate-device"], {"--bandwidth": "32MiB/s"}
    fleet.start_servers(["r0s1"])
    fleet.server_flags = []
    assert fleet.wait_until_up(["r0s1"]), "r0s1 is not up"

    restart_in_rack(fleet, "r0" if IS_CONTROL else "r1")
    assert IS_CONTROL or wait_until(lambda: is_copying_from(fleet, "r1s0"), 60, 0.1), "no move from r1s0"
    restart_in_rack(fleet, "r0")
    assert wait_until(lambda: "share a rack" not in str(fleet.get_pool("p")["reasons"]), 30), "r0s0 is not readmitted"
    for _ in range(2):
        has_finished = wait_until(lambda: "same rack" not in str(fleet.get_pool("p")["moves"]), 30)
        result, elapsed_s = time_request(lambda: overwrite_volume(handle))
        log_message(f"the moves have ended: {has_finished}; overwrite of the volume: {result} after {elapsed_s} s")
        if result == "ok" and has_finished:
            return 0
    fleet.log_command("server", "list")
    fleet.log_command("pool", "show", "p")
    return 1


if __name__ == "__main__":
    run_main(run_test)
