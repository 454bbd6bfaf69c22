"""A pool must not be healthy while every request of its only client fails. Usage: SCRIPT BINARY. Needs root.

The gateway reaches only the manager's server, out of four. Its client writes 1 MiB at a time and at most once per
second, which is 13% of the pool's IOPS. Each write fails after 25 s. The status is sampled from the first failure on.
CONTROL=1 writes 4 KiB at a time.
"""

import os
import threading
import time

from namespace_fleet import Cluster, NbdError, check_condition, run_test

BLOCK_COUNT = 1 if os.environ.get("CONTROL") == "1" else 256


def send_writes(volume, client, results):
    while True:
        try:
            volume.write_blocks(client, 0, BLOCK_COUNT)
            results.append("ok")
        except NbdError as error:
            results.append(str(error))
        time.sleep(1)


def test_status():
    cluster = Cluster(4, 4)
    volume = cluster.create_volume("p", size_mib=16, iops=500, p99="100ms")
    cluster.wait_until_healthy()
    client, results, states = volume.open_client(), [], []
    for name in set(cluster.options) - {cluster.get_pool("p")["manager"]}:
        cluster.set_firewall(name, input_rules=[f"ip saddr {cluster.addresses['g0']} drop"])
    threading.Thread(target=send_writes, args=(volume, client, results), daemon=True).start()
    time.sleep(30)
    for _ in range(50):
        states.append(cluster.get_pool("p")["state"])
        time.sleep(1)
    assert results and "ok" not in results, f"the partition did not fail every write: results={results}"
    healthy_count = states.count("healthy")
    check_condition(healthy_count == 0, f"results={results} healthy_count={healthy_count} of {len(states)}")


run_test(test_status)
