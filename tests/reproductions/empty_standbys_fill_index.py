"""Usage: empty_standbys_fill_index.py BINARY

A healthy pool can store its capacity, also after its servers have been restarted.

Four servers hold one pool with 200 volumes, whose stripes have 64 KiB. Each server in turn is stopped while the client
writes one block of each stripe, and is started again. Once the pool is healthy and the standbys have freed their data,
the client fills the volumes. Every write must succeed.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 sends the same writes and stops no server.
Exit code: 1 if a write fails, 0 otherwise, 2 on a set-up error.
"""

import os
import signal
import time

import nbd

from clients_support import connect_unix
from loopback_fleet import describe_pool, log_message, send_requests
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

STRIPE_BYTES = 64 * 1024
VOLUME_BYTES = 1632 * 1024
VOLUME_COUNT = 200
HAND_OFF_DELAY_S = 15


def test_fill_after_restarts():
    fleet = TrackedFleet(4, 1, capacity="256MiB", iops=200000, bandwidth="4GiB/s")
    fleet.run_command("pool", "create", "p", "--capacity", "319MiB", "--iops", 20000, "--p99", "20s", check=True)
    socket_path = fleet.start_gateway("g0")
    handles = []
    for index in range(VOLUME_COUNT):
        fleet.run_command("volume", "create", f"p/v{index}", "--size", f"{VOLUME_BYTES}B", check=True)
        handles.append(connect_unix(socket_path, f"p/v{index}"))
    for name in fleet.servers:
        stopped_names = [] if IS_CONTROL else [name]
        fleet.stop_processes(stopped_names, signal.SIGTERM)
        for handle in handles:
            results = send_requests(handle, "write", 1, range(0, VOLUME_BYTES, STRIPE_BYTES))
            require_condition(set(results.values()) == {"ok"}, f"a write failed without {name}")
        fleet.start_servers(stopped_names)
        time.sleep(2)
        require_condition(fleet.wait_until_healthy(["p"], 60), f"pool p is not healthy after the restart of {name}")
    time.sleep(HAND_OFF_DELAY_S)
    log_message(describe_pool(fleet, "p"), [server["used_bytes"] for server in fleet.list_servers()])
    for index, handle in enumerate(handles):
        try:
            handle.pwrite(os.urandom(VOLUME_BYTES), 0)
        except nbd.Error as error:
            log_message(f"the write to volume {index} of {VOLUME_COUNT} failed: {error}", describe_pool(fleet, "p"))
            log_message(*fleet.get_log_lines("g0")[-1:], "\n" + fleet.run_command("server", "list").stdout)
            return False
    return True


run_main(test_fill_after_restarts)
