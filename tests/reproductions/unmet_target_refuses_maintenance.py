"""Usage: unmet_target_refuses_maintenance.py BINARY

Eight servers in four racks store one volume of 16 MiB. The pool's capacity is raised to a value that does not fit, so
the pool acquires none of it. The maintenance of one server interrupts nothing, and must be admitted.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits the raise.
Exit code: 1 if the maintenance is refused, 0 otherwise, 2 on a set-up error.
"""

import time

from loopback_fleet import MIB, log_message
from suspects_support import IS_CONTROL, TrackedFleet, run_main


def main():
    fleet = TrackedFleet(rack_count=4, servers_per_rack=2, capacity="1GiB")
    fleet.create_pool("p", 16, iops=100)
    if not IS_CONTROL:
        fleet.run_command("pool", "set", "p", "--capacity", "16TiB", check=True)
    time.sleep(5)
    log_message(f"granted_mib={sum(server['granted']['capacity_bytes'] for server in fleet.list_servers()) // MIB}")
    return fleet.run_logged_command("server", "maintenance", "r0s0", "--duration", "10min").returncode == 0


run_main(main)
