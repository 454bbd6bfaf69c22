"""A deleted pool must not return to the listings, or block a maintenance. Usage: SCRIPT BINARY.

The directory was lost and created anew, and one server that has nothing to do with the pool is still down. A replica's
server is stopped, the pool is deleted, and the server starts again. VARIANT=stall instead stalls that server's disk.
CONTROL=1 keeps the unrelated server running.
"""

import os
import time

from loopback_fleet import log_message, wait_until
from replication_support import IS_CONTROL, EmulatedFleet, require_condition, run_main

IS_STALL_VARIANT = os.environ.get("VARIANT") == "stall"


def get_server_states(fleet):
    return {server["name"]: server["state"] for server in fleet.list_servers()}


def main():
    fleet = EmulatedFleet(6, 1, iops=2000)
    directory_voters, data_servers = list(fleet.servers), [f"r{rack}s0" for rack in range(6, 20)]
    time.sleep(5)
    fleet.iops = 20000
    fleet.start_servers(data_servers)
    require_condition(wait_until(lambda: len(fleet.list_servers()) == 20, 60), "data_servers have not joined")
    fleet.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{fleet.ports[name]}" for name in data_servers)
    time.sleep(3)
    for _ in range(20):
        fleet.create_pool("p", 4, iops=50)
        pool = fleet.get_pool("p")
        if len(set(pool["voters"]) - set(directory_voters)) >= 4 and set(pool["members"]) <= set(data_servers):
            break
        fleet.run_command("pool", "delete", "p", check=True)
    unrelated_servers = sorted(set(data_servers) - set(pool["voters"] + pool["members"] + pool["standbys"]))
    fleet.stop_processes(directory_voters + ([] if IS_CONTROL else unrelated_servers[:1]))
    fleet.run_command("server", "remove", *directory_voters, check=True)
    time.sleep(3)
    require_condition(wait_until(lambda: fleet.run_command("cluster", "init").returncode == 0, 30), "init failed")
    time.sleep(20)
    require_condition(fleet.wait_until_healthy(["p"], 30), "pool p is not healthy")
    pool = fleet.get_pool("p")
    member = next(name for name in pool["members"] if name != pool["manager"])
    if IS_STALL_VARIANT:
        fleet.stall_disk(member)
        fleet.run_command("pool", "set", "p", "--p99", "600ms", check=True)
    else:
        fleet.stop_processes([member])
    time.sleep(3)
    fleet.run_command("pool", "delete", "p", check=True)
    time.sleep(8)
    if not IS_STALL_VARIANT:
        fleet.start_servers([member])
    listing_times, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        if pools := fleet.get_json("pool", "list"):
            if not listing_times:
                log_message("expected no pool; got:", [(entry["state"], entry["reasons"]) for entry in pools])
                command = ("server", "maintenance", unrelated_servers[1], "--duration", "1min", "--dry-run")
                log_message("maintenance of an unrelated server:", fleet.run_command(*command).stderr.strip())
            listing_times.append(time.monotonic())
        time.sleep(0.2)
    log_message(f"the state of {member} is {get_server_states(fleet).get(member)}")
    if listing_times:
        log_message(f"the deleted pool was listed for {listing_times[-1] - listing_times[0]:.1f} of 30 s")
    return not listing_times


run_main(main)
