"""Usage: rebuild_loses_confirmed_change.py BINARY   (needs root)

Three servers and three copies. A volume is created while A is down. B and C are then destroyed and removed, and A
returns. Fewer racks than copies are lost, so the volume must exist if its creation was confirmed.

With CONTROL=1, A runs during the creation.
Exit code: 1 if a confirmed volume is missing, 0 otherwise, 2 on a set-up error.
"""

import os
import sys
import time

from history_support import Fleet, log_message, run_in_namespaces, wait_until


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, gateway_count=0, capacity_mib=512)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 100ms --copies 3", check=True)
    survivor, *destroyed = fleet.servers
    time.sleep(2)
    if os.environ.get("CONTROL") != "1":
        fleet.stop_processes([survivor])
    is_confirmed = fleet.run_command("volume create p/v --size 1MiB").returncode == 0
    time.sleep(2)
    fleet.stop_processes(fleet.servers)
    fleet.start_servers([survivor])
    command = "server remove " + " ".join(destroyed)
    assert wait_until(lambda: fleet.run_command(command).returncode == 0, 60, 2), f"{command} failed"
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("manager"), 60), "pool p has no manager"
    volumes = fleet.get_json("volume list p")
    assert volumes is not None, "volume list failed"
    log_message(f"is_confirmed={is_confirmed} volume_count={len(volumes)}")
    return 1 if is_confirmed and not volumes else 0


run_in_namespaces(run_test)
