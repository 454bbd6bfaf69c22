"""`server remove` must refuse an undrained server that other servers reach. Usage: SCRIPT BINARY. Needs root.

Six servers, each in its own rack. The administration host cannot reach the server that holds a pool with one copy; four
servers and the gateway can. The sixth server, which holds nothing, has lost its gossip (UDP) and so calls every other
server down. CONTROL=1 leaves the sixth server's gossip intact.
"""

import os
import time

from namespace_fleet import Cluster, check_condition, run_test


def test_removal():
    cluster = Cluster(6, 6)
    volume = cluster.create_volume("p", size_mib=32, iops=500, copy_count=1)
    cluster.wait_until_healthy()
    name, *other_names = cluster.get_replica_holders()
    cluster.set_firewall(name, input_rules=["ip saddr 10.9.0.1 drop"])
    if os.environ.get("CONTROL") != "1":
        rules = ["ip protocol udp drop"]
        cluster.set_firewall(max(other_names), input_rules=rules, output_rules=rules)
    time.sleep(25)
    assert volume.verify_volume(), "the volume is unreadable before the removal"
    result = cluster.show_command(f"server remove {name}")
    check_condition(result.returncode != 0, f"the removal of {name}, which runs and is not drained, is refused")
    time.sleep(10)
    check_condition(cluster.processes[name].poll() is None, f"{name} still runs")
    volume.verify_volume()


run_test(test_removal)
