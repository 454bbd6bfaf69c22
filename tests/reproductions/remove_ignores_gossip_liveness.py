"""`server remove` must refuse a server that runs and is not drained.

Only the administrator's host cannot reach one server. All servers and the gateway can, and `server list` shows it as
up. CONTROL=1 sets no firewall rule. Needs root.
"""

import os
import time

from namespace_fleet import Cluster, check_condition, run_test


def test_removal():
    cluster = Cluster()
    volume = cluster.create_volume("p", size_mib=32, iops=4000, copy_count=1)
    cluster.wait_until_healthy()
    name = cluster.get_replica_holders()[0]
    if os.environ.get("CONTROL") != "1":
        cluster.set_firewall(name, input_rules=["ip saddr 10.9.0.1 drop"])
    time.sleep(5)
    assert cluster.get_servers()[name]["state"] == "up", f"{name} is not listed as up"
    cluster.show_command("server list")
    result = cluster.show_command(f"server remove {name}")
    check_condition(result.returncode != 0, f"the removal of {name}, which is up and not drained, is refused")
    time.sleep(8)
    check_condition(cluster.processes[name].poll() is None, f"{name} still runs")
    volume.verify_volume()


run_test(test_removal)
