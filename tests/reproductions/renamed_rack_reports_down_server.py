"""After the servers of a rack restart with a new rack name, no server may be reported as down.

Usage: SCRIPT BINARY. With CONTROL=1, they restart with their previous rack name.
"""

import re
import signal
import time

import loopback_fleet
from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message, wait_until

CONVERGENCE_TIMEOUT_S = 180


def list_down_series(gateway):
    status_code, text = gateway.send_request("GET", "/metrics")
    assert status_code == 200, f"GET /metrics returned {status_code}"
    return re.findall(r'^fedpool_rack_servers\{.*state="down"\} [1-9].*', text, re.M)


def run_test():
    fleet = Fleet(5, 2)
    fleet.create_pool("db", 64)
    gateway = Gateway(fleet, "g0", 0)
    time.sleep(10)
    names = fleet.get_rack_servers(4)
    fleet.stop_processes(names, signal.SIGTERM)
    if not IS_CONTROL:
        loopback_fleet.get_rack = lambda server_name: 8
    fleet.start_servers(names)
    time.sleep(10)
    states = [server["state"] for server in fleet.list_servers()]
    assert states == ["up"] * len(fleet.servers), f"`server list` has the states {states}"
    if wait_until(lambda: not list_down_series(gateway), CONVERGENCE_TIMEOUT_S, 2):
        return []
    log_message("cluster status:", fleet.get_json("cluster", "status")["server_counts"])
    log_message("server remove:", fleet.run_command("server", "remove", *names).stderr.strip())
    return [
        f"all {len(states)} servers are up, but after {CONVERGENCE_TIMEOUT_S} s /metrics still has "
        f"{list_down_series(gateway)}"
    ]


run_main(run_test)
