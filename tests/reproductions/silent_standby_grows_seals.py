"""Usage: silent_standby_grows_seals.py BINARY

Four servers, three copies. One server dies, and the pool is repaired. The server remains the standby of some shards,
whose configs the manager then renews every minute. Each renewal adds a seal per written volume and shard, until the
metadata map is full. The first round of writes shows that one seal per volume and shard fits.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 sends reads after the first round, so that the new seals merge.
Exit code: 1 if a later request fails, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import MIB, count_values, describe_pool, log_message, send_requests
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main
from store_support import connect_export

VOLUME_COUNT = 930
VOLUME_MIB = 4
STRIDE_BYTES = 64 * 1024
DURATION_S = 135


def main():
    fleet = TrackedFleet(rack_count=4, servers_per_rack=1, capacity="4400MiB", iops=100000)
    fleet.create_pool("p", 4096, iops=20000, volume_mib=VOLUME_MIB)
    names = [f"p/v{index}" for index in range(VOLUME_COUNT)]
    for name in names:
        fleet.run_command("volume", "create", name, "--size", f"{VOLUME_MIB}MiB", check=True)
    socket_path = fleet.start_gateway("g0")
    pool = fleet.get_pool("p")
    fleet.stop_processes([next(name for name in pool["members"] if name != pool["manager"])])
    deadline = time.monotonic() + DURATION_S
    time.sleep(5)
    require_condition(fleet.wait_until_healthy(["p"], 40), describe_pool(fleet, "p"))
    log_message(describe_pool(fleet, "p"))
    handles = [connect_export(socket_path, name) for name in names]
    offsets = range(0, VOLUME_MIB * MIB, STRIDE_BYTES)

    def run_round(operation):
        for volume_index, handle in enumerate(handles):
            results = count_values(send_requests(handle, operation, 1, offsets).values())
            if set(results) != {"ok"}:
                log_message(f"expected: every {operation} succeeds; got: {results} at volume_index={volume_index}")
                return False
        log_message(f"every {operation} of a round succeeded")
        return True

    require_condition(run_round("write"), "the first round failed")
    is_ok = True
    while is_ok and time.monotonic() < deadline:
        time.sleep(2)
        is_ok = run_round("read" if IS_CONTROL else "write")
    log_message(describe_pool(fleet, "p"), *fleet.get_log_lines(pool["manager"], "metadata map is full")[-1:])
    return is_ok


run_main(main)
