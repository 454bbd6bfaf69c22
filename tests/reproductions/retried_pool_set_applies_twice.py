"""One change of a pool's target must take effect at most once.

Gateway g1 sends a change to 2 copies. The manager commits it, but its reply is lost. The operator sees 2 copies and
restores 3. Then the manager restarts. Needs root. With CONTROL=1, no reply is lost.
"""

import http.client
import json
import os
import signal
import threading
import time

from namespace_fleet import Cluster, check_condition, log_message, run_test, wait_until


def send_request(cluster, method, body=None):
    connection = http.client.HTTPConnection(cluster.addresses["g1"], 7080, timeout=60)
    connection.request(
        method,
        "/api/v1/pools/db",
        body and json.dumps(body),
        {"Authorization": "Bearer " + cluster.run_command("secret token").stdout.strip()},
    )
    status_code = connection.getresponse().status
    log_message(f"{method} {body} -> {status_code}")


def test_retried_change():
    cluster = Cluster(8, 4)
    cluster.start_gateway("g1", ["--http-listen", "10.9.0.201:7080"])
    cluster.create_volume("db", 16)
    cluster.wait_until_healthy()
    send_request(cluster, "GET")
    pool = cluster.get_pool("db")
    manager = pool["manager"]

    def get_copy_count():
        return cluster.get_pool("db")["target"]["copies"]

    # A slow commit leaves time to drop its reply.
    for name in pool["voters"]:
        cluster.set_slowdown(name, 1000)
    time.sleep(1.2)
    request_thread = threading.Thread(target=send_request, args=(cluster, "PATCH", {"copies": 2}))
    request_thread.start()
    time.sleep(0.12)
    if os.environ.get("CONTROL") != "1":
        cluster.set_firewall("g1", [f"ip saddr {cluster.addresses[manager]} drop"])
    for name in pool["voters"]:
        cluster.set_slowdown(name, 1)
    assert wait_until(lambda: get_copy_count() == 2, 8, interval_s=0.1), "the first change is not committed"
    cluster.show_command("pool set db --copies 3")
    assert get_copy_count() == 3, "the second change is not committed"
    cluster.kill_processes(manager, signal_number=signal.SIGTERM)
    cluster.start_server(manager)
    request_thread.join()
    time.sleep(2)
    log_message(
        "\n".join(line for line in cluster.run_command("pool events db").stdout.splitlines() if "target" in line)
    )
    check_condition(get_copy_count() == 3, f"the pool has 3 copies (copy_count={get_copy_count()})")


run_test(test_retried_change)
