"""Promise 3: a server that restarts with a lower --iops keeps grants above what it advertises."""

import os
import signal
import sys
import time

from loopback_fleet import Fleet, describe_pool, log_message, wait_until

fleet = Fleet(rack_count=6, servers_per_rack=2, capacity="256MiB", iops=5000)
fleet.create_pool("p", 128, iops=15000)
name = max(fleet.list_servers(), key=lambda server: server["granted"]["iops"])["name"]
fleet.stop_processes([name], signal.SIGTERM)
fleet.iops = 1000
fleet.start_servers([name])
time.sleep(5)


def list_overcommitted_servers():
    return [
        (server["name"], f"granted={server['granted']['iops']}", f"advertised={server['advertised']['iops']}")
        for server in fleet.list_servers()
        if server["granted"]["iops"] > server["advertised"]["iops"]
    ]


is_resolved = wait_until(lambda: not list_overcommitted_servers(), int(os.environ.get("RECOVERY_TIME_S", 90)), 2)
log_message(describe_pool(fleet, "p"))
log_message("expected: granted <= advertised on each server of this 50% sold fleet; got:", list_overcommitted_servers())
sys.exit(0 if is_resolved else 1)
