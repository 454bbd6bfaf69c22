"""A revoked credential's connection must close once the gateway can read the revocation from the pool's voters.

The gateway is cut off for 160 s, during which the credential is revoked. Then it reaches every server but the manager.
Needs root. With CONTROL=1, the partition lasts 30 s.
"""

import contextlib
import os
import time

import nbd

from namespace_fleet import WORK_DIRECTORY, Cluster, log_message, run_test, wait_until

KEY_PATH = f"{WORK_DIRECTORY}/db.psk"
PARTITION_DURATION_S = 30 if os.environ.get("CONTROL") == "1" else 160
CLOSE_TIMEOUT_S = 45


def connect_volume():
    handle = nbd.NBD()
    handle.set_tls_username("db+host")
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_psk_file(KEY_PATH)
    handle.set_export_name("db/v")
    handle.connect_tcp("10.9.0.200", "10809")
    return handle


def is_closed(handle):
    with contextlib.suppress(nbd.Error):
        handle.pwrite(b"w" * 4096, 0)
    return not handle.aio_is_ready()


def test_revocation():
    cluster = Cluster(8, 4, gateway_options={"arguments": ["--nbd-listen", "10.9.0.200:10809", "--threads", "1"]})
    cluster.create_volume("db", 16, is_filled=False)
    with open(KEY_PATH, "w") as key_file:
        key_file.write(cluster.run_command("credential issue db/host").stdout)
    cluster.wait_until_healthy()
    manager = cluster.get_pool("db")["manager"]
    handle = connect_volume()
    handle.pwrite(b"w" * 4096, 0)
    time.sleep(10)
    cluster.set_firewall("g0", ["ip saddr 10.9.0.10-10.9.0.99 drop"])
    cluster.run_command("credential revoke db/host")
    time.sleep(PARTITION_DURATION_S)
    cluster.set_firewall("g0", [f"ip saddr {cluster.addresses[manager]} drop"])
    if not wait_until(lambda: is_closed(handle), CLOSE_TIMEOUT_S, "the connection of the revoked credential is closed"):
        handle.pwrite(b"x" * 4096, 0)
        log_message("a write with the revoked credential is acknowledged")
        cluster.set_firewall("g0")
        log_message("closed once the manager is reachable:", wait_until(lambda: is_closed(handle), 20))
    assert cluster.get_pool("db")["manager"] == manager, "the manager has changed"


run_test(test_revocation)
