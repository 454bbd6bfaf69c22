"""After one unacknowledged trim, reads of a shard fail with EIO while every server runs.

A trim of 1 GiB reaches replica A only, and then every process is killed. A starts a few seconds after the others, so
the next owner seals the trim as void. Once A is back, the gateway rewrites the whole trimmed range, 1 MiB at a time,
and admits no request to the shard meanwhile. The probed block lies outside of the trimmed range.
With CONTROL=1, the abandoned request is a trim of 4 KiB.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, count_values, describe_pool, log_message, send_requests
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, check_read, require_condition, run_main

TRIM_BYTES = 1024 * MIB
PROBE_OFFSET = TRIM_BYTES + MIB


def main():
    fleet = TrackedFleet(
        rack_count=4,
        servers_per_rack=1,
        capacity="128GiB",
        iops=4000,
        bandwidth="32MiB/s",
        server_flags=["--emulate-device"],
    )
    fleet.create_pool("p", 1088, iops=20)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    offsets = [*range(0, TRIM_BYTES, MIB), PROBE_OFFSET]
    require_condition(set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "the initial writes failed")
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    pool = fleet.get_pool("p")
    require_condition(pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1")
    replica_a = next(name for name in pool["members"] if name != pool["manager"])
    other_servers = [name for name in fleet.servers if name != replica_a]
    require_condition(check_read(handle, 1, PROBE_OFFSET)[0] == "ok", "the first read failed")

    fleet.send_signal(other_servers, signal.SIGSTOP)
    handle.aio_trim(BLOCK_SIZE if IS_CONTROL else TRIM_BYTES, 0)
    end_time = time.monotonic() + 0.3
    while time.monotonic() < end_time:
        handle.poll(20)
    fleet.stop_processes(["g0", *fleet.servers])

    fleet.start_servers(other_servers)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    require_condition(check_read(handle, 1, PROBE_OFFSET)[0] == "ok", "the read without replica A failed")
    fleet.start_servers([replica_a])
    results = []
    end_time = time.monotonic() + 20
    while time.monotonic() < end_time + (100 if results and results[-1][0] != "ok" else 0):
        results.append(check_read(handle, 1, PROBE_OFFSET))
        if results[-1][0] != "ok" or results[-1][1] > 1:
            log_message("read with all servers running:", results[-1], describe_pool(fleet, "p"))
        time.sleep(0.1)
    log_message(*fleet.get_log_lines("g0", "failed")[:2])
    outcomes = count_values(outcome for outcome, _ in results)
    log_message(
        f"expected: every read succeeds; got: {outcomes}, longest {max(elapsed_s for _, elapsed_s in results)} s"
    )
    return set(outcomes) == {"ok"}


run_main(main)
