"""Intact disks with every write must serve, and must not be reported as older than acknowledged writes.

With all servers stopped cleanly, the data directories are renamed; the servers run; then the directories get their
first names back. No file is ever copied or restored. CONTROL=1 renames them to a third name instead.
"""

import os
import signal
import time

from loopback_fleet import connect_volume, count_values, describe_pool, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def rename_directories(fleet, old_suffix, new_suffix):
    fleet.stop_processes(fleet.servers, signal.SIGTERM)
    for name in fleet.servers:
        os.rename(f"{fleet.directory}/{name}{old_suffix}", f"{fleet.directory}/{name}{new_suffix}")
        fleet.overrides[name] = {"--data-dir": f"{fleet.directory}/{name}{new_suffix}"}
    fleet.start_servers(fleet.servers)
    time.sleep(3)


def main():
    fleet = OperatorFleet(4, 2)
    fleet.create_pool("p", 64)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 64 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    rename_directories(fleet, "", "-second")
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy after the first rename"
    rename_directories(fleet, "-second", "-third" if IS_CONTROL else "")
    if not fleet.wait_until_healthy(["p"], 30):
        log_message(describe_pool(fleet, "p"))
        fleet.log_command("server", "confirm", "--all")
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"reads: {results}")
    return int(set(results) != {"ok"})


run_main(main)
