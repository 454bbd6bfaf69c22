"""`server remove` must refuse an undrained server that all other servers reach. Usage: SCRIPT BINARY. Needs root.

Six servers, each in its own rack. The administration host cannot reach the server that holds a pool with one copy.
While the command waits for gossip, the administration host's link drops its packets for 0.7 s about every 2 s. No link
between the servers has a fault. CONTROL=1 omits these interruptions.
"""

import os
import random
import threading
import time

from namespace_fleet import Cluster, check_condition, run_shell, run_test


def interrupt_link(stop_event):
    while not stop_event.wait(random.uniform(0.5, 2)):
        run_shell("nft 'table ip test { chain input { type filter hook input priority 0; policy drop; }; }'")
        time.sleep(0.7)
        run_shell("nft delete table ip test")


def test_removal():
    cluster = Cluster(6, 6)
    volume = cluster.create_volume("p", size_mib=32, iops=500, copy_count=1)
    cluster.wait_until_healthy()
    name = cluster.get_replica_holders()[0]
    cluster.set_firewall(name, input_rules=["ip saddr 10.9.0.1 drop"])
    stop_event = threading.Event()
    if os.environ.get("CONTROL") != "1":
        threading.Thread(target=interrupt_link, args=[stop_event], daemon=True).start()
    for _ in range(3):  # The refusal says "repeat the command".
        result = cluster.show_command(f"server remove {name}")
        if result.returncode == 0:
            break
    stop_event.set()
    check_condition(result.returncode != 0, f"the removal of {name}, which runs and is not drained, is refused")
    time.sleep(10)
    check_condition(cluster.processes[name].poll() is None, f"{name} still runs")
    volume.verify_volume()


run_test(test_removal)
