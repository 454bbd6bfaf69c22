"""Once the voting standby of a two-copy shard is full, one refused write makes every read of the volume
fail.

Replica A is killed, and no server has the capacity for a repair. Replica B and the standby serve reads and writes until
the standby has no space. The next write is stored on B only, and fails after 25 s, as documented. From then on each
fence tries to store that write on the full standby, so no epoch opens. The probed block was written before the failure.
With CONTROL=1, the client stops writing before the standby is full.
"""

import os
import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main, time_request

PROBE_OFFSET = 0


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="16GiB", capacities={"r2s0": "128MiB"})
    fleet.create_pool("p", 200, iops=1000, copies=2)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    handle.pwrite(make_block(1, PROBE_OFFSET), PROBE_OFFSET)
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    pool = fleet.get_pool("p")
    log_message({key: pool[key] for key in ("shard_count", "members", "standbys", "voters", "warnings")})
    require_condition(
        sorted(pool["members"]) == ["r0s0", "r1s0"] and pool["standbys"] == ["r2s0"], "unexpected placement"
    )

    fleet.stop_processes(["r0s0"])
    for index in range(1, 9 if IS_CONTROL else 200):
        result = time_request(lambda: handle.pwrite(os.urandom(MIB), index * MIB) or "ok")
        if result[0] != "ok":
            log_message(f"write {index} of 1 MiB:", result)
            break
    if IS_CONTROL:
        time.sleep(25)
    results = []
    for gateway_name in ("g0", "g1"):
        if gateway_name == "g1":
            fleet.stop_processes(["g0"], signal.SIGTERM)
            handle = connect_volume(fleet.start_gateway("g1"), "p")
        results.append(check_read(handle, 1, PROBE_OFFSET))
        log_message(f"read through {gateway_name}:", results[-1], describe_pool(fleet, "p"))
    log_message(*fleet.get_log_lines("g1", "a read in pool")[:1])
    log_message(f"expected: both reads succeed; got: {results}")
    return all(outcome == "ok" for outcome, _ in results)


run_main(main)
