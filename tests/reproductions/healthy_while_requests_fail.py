"""A pool must not be healthy while every request of its only client fails. Usage: SCRIPT BINARY. Needs root.

The gateway reaches only the manager's server, out of four. Its client sends one request at a time, and each fails after
25 s. The status is sampled from the first failure on. CONTROL=1 omits the partition.
"""

import os
import time

from namespace_fleet import Cluster, check_condition, run_test


def test_status():
    cluster = Cluster(4, 4)
    volume = cluster.create_volume("p", size_mib=16, iops=500, p99="500ms")
    cluster.wait_until_healthy()
    volume.start_load(rate=100, thread_count=1, block_counts=(1,))
    time.sleep(5)
    if os.environ.get("CONTROL") != "1":
        for name in set(cluster.options) - {cluster.get_pool("p")["manager"]}:
            cluster.set_firewall(name, input_rules=[f"ip saddr {cluster.addresses['g0']} drop"])
    time.sleep(30)
    volume.report_statistics()
    states = []
    for _ in range(55):
        states.append(cluster.get_pool("p")["state"])
        time.sleep(1)
    statistics = volume.report_statistics()
    success_count, healthy_count = statistics["read_count"] + statistics["write_count"], states.count("healthy")
    check_condition(
        success_count > 0 or healthy_count == 0, f"success_count={success_count} healthy_count={healthy_count} of 55"
    )


run_test(test_status)
