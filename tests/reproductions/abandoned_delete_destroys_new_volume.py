"""Repeating a DELETE after a timeout, as openapi.yaml permits, must not destroy a later volume of the same name.

Gateway g1 loses the pool's manager for a few seconds. A client's DELETE to g1 times out, so the client closes its
connection and repeats the request through g0. It then creates the volume again and writes to it.

Needs root. Usage: SCRIPT BINARY. With CONTROL=1, the client sends its DELETE only to g0.
"""

import http.client
import json
import os
import time

from namespace_fleet import Cluster, Volume, check_condition, log_message, run_test, wait_until

VOLUME_PATH = "/api/v1/pools/db/volumes/v"
CLIENT_TIMEOUT_S = 5


def send_request(cluster, gateway_name, method, path, body=None):
    """Returns the status code, or the error after closing the connection."""
    token = cluster.run_command("secret token").stdout.strip()
    connection = http.client.HTTPConnection(cluster.addresses[gateway_name], 7080, timeout=CLIENT_TIMEOUT_S)
    try:
        connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
    except OSError as error:
        return repr(error)
    finally:
        connection.close()


def test_repeated_deletion():
    cluster = Cluster(8, 4, gateway_options={"arguments": ["--http-listen", "10.9.0.200:7080"]})
    cluster.start_gateway("g1", ["--http-listen", "10.9.0.201:7080"])
    cluster.create_volume("db", 16, is_filled=False)
    cluster.wait_until_healthy()
    assert wait_until(lambda: send_request(cluster, "g1", "GET", VOLUME_PATH) == 200, 20), "g1 does not serve HTTP"
    manager_address = cluster.addresses[cluster.get_pool("db")["manager"]]
    cluster.set_firewall("g1", [f"ip saddr {manager_address} drop"], [f"ip daddr {manager_address} drop"])
    if os.environ.get("CONTROL") != "1":
        log_message("DELETE through g1:", send_request(cluster, "g1", "DELETE", VOLUME_PATH))
    assert send_request(cluster, "g0", "DELETE", VOLUME_PATH) in (204, 404), "the repeated DELETE failed"
    assert send_request(cluster, "g0", "PUT", VOLUME_PATH, {"size_bytes": 16 << 20}) == 201, "the creation failed"
    volume = Volume(cluster, "db/v", 16)
    volume.fill_volume()
    log_message("the new volume holds 16 MiB of acknowledged writes; the partition ends")
    cluster.set_firewall("g1")
    time.sleep(20)
    cluster.show_command("pool events db")
    if check_condition(send_request(cluster, "g0", "GET", VOLUME_PATH) == 200, "the new volume still exists"):
        volume.verify_volume()


run_test(test_repeated_deletion)
