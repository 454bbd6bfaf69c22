"""While one server is down, reading many volumes fills the metadata map of the others, and reads fail.

A fence that misses one member stores a seal per volume and shard on every other member, also for a volume that was
never written. The pool has 3 copies on SERVER_COUNT disks of 4 GiB, and VOLUME_COUNT volumes. One server is stopped
with SIGTERM, each volume is read once, and the server is started again. The pool must then become healthy.
With CONTROL=1, no server is stopped.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

import nbd

from loopback_fleet import MIB, count_values, describe_pool, log_message
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main, time_request

SERVER_COUNT = 4
VOLUME_COUNT = 400
VOLUME_MIB = 4


def read_volume(socket_path, name):
    """Returns "ok", "wrong_data" or an errno name."""

    def send_read():
        handle = nbd.NBD()
        handle.set_export_name(f"p/{name}")
        handle.connect_unix(socket_path)
        return "ok" if handle.pread(VOLUME_MIB * MIB, 0) == bytes(VOLUME_MIB * MIB) else "wrong_data"

    return time_request(send_read)[0]


def main():
    fleet = TrackedFleet(rack_count=SERVER_COUNT, servers_per_rack=1, capacity="4GiB", iops=100000)
    fleet.create_pool("p", 4096, iops=20000, volume_mib=VOLUME_MIB)
    names = [f"v{index}" for index in range(VOLUME_COUNT)]
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(
                lambda name: fleet.run_command(
                    "volume", "create", f"p/{name}", "--size", f"{VOLUME_MIB}MiB", check=True
                ),
                names,
            )
        )
    socket_path = fleet.start_gateway("g0")
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    pool = fleet.get_pool("p")
    stopped_server = next(name for name in pool["members"] if name != pool["manager"])
    log_message(f"shard_count={pool['shard_count']} volume_count={VOLUME_COUNT}")
    if not IS_CONTROL:
        fleet.stop_processes([stopped_server], signal.SIGTERM)

    outcomes = []
    for name in names:
        outcomes.append(read_volume(socket_path, name))
        if outcomes[-1] != "ok":
            break
    log_message(describe_pool(fleet, "p"), *fleet.get_log_lines("g0", "a read in pool")[:1])
    log_message(f"expected: {VOLUME_COUNT} successful reads; got: {count_values(outcomes)}")
    if not IS_CONTROL:
        fleet.start_servers([stopped_server])
    is_healthy = fleet.wait_until_healthy(["p"], 90)
    log_message(f"with all servers running, expected: healthy; got: {describe_pool(fleet, 'p')}")
    log_message(*fleet.get_log_lines(pool["manager"], "metadata map is full")[-1:])
    return set(outcomes) == {"ok"} and is_healthy


run_main(main)
