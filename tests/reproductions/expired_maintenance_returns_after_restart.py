"""A maintenance window that has expired must stay expired after all servers restart.

Rack r3 gets a window, in which nothing happens. After its end all servers are killed, and r3 does not return.

Usage: SCRIPT BINARY. With CONTROL=1, the window is cancelled instead of left to expire.
"""

import time

from access_support import IS_CONTROL, run_main
from loopback_fleet import Fleet, describe_pool, log_message, wait_until

WINDOW_S = 80
REPAIR_TIMEOUT_S = 50


def list_rack_states(fleet):
    return [
        (server["name"], server["state"], server["maintenance_ms"])
        for server in fleet.list_servers()
        if server["rack"] == "r3"
    ]


def run_test():
    fleet = Fleet(4, 2)
    fleet.create_pool("db", 64)
    time.sleep(12)
    fleet.run_command("server", "maintenance", "--rack", "r3", "--duration", f"{WINDOW_S}s", check=True)
    if IS_CONTROL:
        fleet.run_command("server", "maintenance", "--rack", "r3", "--cancel", check=True)
    time.sleep(WINDOW_S + 5)
    log_message("before the restart:", states := list_rack_states(fleet))
    assert all(remaining_ms == 0 for _, _, remaining_ms in states), "the window has not expired"
    fleet.stop_processes(fleet.servers)
    fleet.start_servers(fleet.get_rack_servers(0, 1, 2))
    time.sleep(10)
    log_message("after the restart:", states := list_rack_states(fleet))
    violations = [
        f"{name} is in state {state} with maintenance_ms={remaining_ms}"
        for name, state, remaining_ms in states
        if remaining_ms > 0
    ]
    if not wait_until(lambda: fleet.get_pool("db").get("min_copy_count") == 3, REPAIR_TIMEOUT_S, 1):
        violations.append(f"the copies are not restored after {REPAIR_TIMEOUT_S + 10} s: {describe_pool(fleet, 'db')}")
    return violations


run_main(run_test)
