"""`cluster init` must succeed with two of three servers. Usage: SCRIPT BINARY.

The join list has host names, and the servers advertise IP addresses, as in docs/install.md. One server is down.
CONTROL=1 puts the IP addresses in the join list.
"""

import time

from loopback_fleet import wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(3, 1)
    fleet.destroy_disks(fleet.servers)
    if not IS_CONTROL:
        fleet.environment["FEDPOOL_JOIN"] = fleet.environment["FEDPOOL_JOIN"].replace("127.0.0.1", "localhost")
    fleet.start_servers(fleet.servers)
    assert wait_until(lambda: len(fleet.list_servers()) == 3, 30), "server list is incomplete"
    time.sleep(3)
    fleet.stop_processes(["r2s0"])
    time.sleep(3)
    return 1 if fleet.log_command("cluster", "init").returncode else 0


run_main(main)
