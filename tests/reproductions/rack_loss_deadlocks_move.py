"""Usage: rack_loss_deadlocks_move.py BINARY

A pool with three copies is on r0s0, r1s0 and r2s0, and fills the small r1s0. r3s0 arrives in a fourth rack and attracts
a replica of r1s0. r0s0 crashes while that replica is copied. The three running racks have room for all copies, so the
pool must regain them, and every write must succeed.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 kills r0s0 before r3s0 arrives.
TRIGGER=drain gives r1s0 ample capacity, and starts the moves with `server drain r1s0`.
Exit code: 1 if writes keep failing or a shard keeps lacking a copy, 0 otherwise, 2 on a set-up error.
"""

import os

from loopback_fleet import MIB, connect_volume, log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import time_request

POOL_MIB = 240
IS_DRAIN = os.environ.get("TRIGGER") == "drain"


class MixedFleet(OperatorFleet):
    def start_servers(self, names):
        self.overrides["r1s0"] = {"--capacity": "1GiB" if IS_DRAIN else "256MiB"}
        super().start_servers(names)


def is_copying_from(fleet, name):
    return any(name in str(move) and move["remaining_bytes"] > MIB for move in fleet.get_pool("p").get("moves") or [])


def has_all_copies(fleet):
    pool = fleet.get_pool("p")
    return bool(pool.get("manager")) and "r0s0" not in pool["members"] and "of 3 copies" not in str(pool["reasons"])


def overwrite_volume(handle):
    for index in range(POOL_MIB):
        handle.pwrite(os.urandom(MIB), index * MIB)
    return "ok"


def run_test():
    fleet = MixedFleet(3, 1, capacity="1GiB")
    fleet.create_pool("p", POOL_MIB, iops=100)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    overwrite_volume(handle)
    if IS_CONTROL:
        fleet.stop_processes(["r0s0"])
        assert wait_until(lambda: "of 3 copies" in str(fleet.get_pool("p")), 30), "the crash of r0s0 is not noticed"
    # A slow disk makes each move last long enough to be observed.
    fleet.server_flags, fleet.overrides["r3s0"] = ["--emulate-device"], {"--bandwidth": "24MiB/s"}
    fleet.start_servers(["r3s0"])
    if IS_DRAIN:
        fleet.run_command("server", "drain", "r1s0", check=True)
    if not IS_CONTROL:
        assert wait_until(lambda: is_copying_from(fleet, "r1s0"), 60, 0.02), "no move from r1s0"
        fleet.stop_processes(["r0s0"])

    for _ in range(2):
        is_repaired = wait_until(lambda: has_all_copies(fleet), 30)
        result, elapsed_s = time_request(lambda: overwrite_volume(handle))
        log_message(f"all copies are restored: {is_repaired}; overwrite of the volume: {result} after {elapsed_s} s")
        if result == "ok" and is_repaired:
            return 0
    fleet.log_command("server", "list")
    fleet.log_command("pool", "show", "p")
    return 1


if __name__ == "__main__":
    run_main(run_test)
