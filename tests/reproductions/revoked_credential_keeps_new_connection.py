"""A revoked credential's connection must close if the gateway can read the revocation from the pool's voters.

The gateway reaches every server except the pool's manager. A client connects, and its credential is revoked at once.
Needs root. Usage: SCRIPT BINARY. With CONTROL=1, the connection is 10 s old when the credential is revoked.
"""

import os
import time

import nbd

from namespace_fleet import WORK_DIRECTORY, Cluster, check_condition, log_message, run_test, wait_until

KEY_PATH = f"{WORK_DIRECTORY}/db.psk"
VOLUME_COUNT = 4
CLOSE_TIMEOUT_S = 40


def connect_volume(export_name):
    handle = nbd.NBD()
    handle.set_tls_username("db+host")
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_psk_file(KEY_PATH)
    handle.set_export_name(export_name)
    handle.connect_tcp("10.9.0.200", "10809")
    return handle


def can_write(handle):
    try:
        handle.pwrite(b"w" * 4096, 0)
        return True
    except nbd.Error:
        return False


def test_revocation():
    cluster = Cluster(8, 4, gateway_options={"arguments": ["--nbd-listen", "10.9.0.200:10809", "--threads", "4"]})
    cluster.run_command("pool create db --capacity 32MiB --iops 1000 --p99 500ms")
    for index in range(VOLUME_COUNT):
        cluster.run_command(f"volume create db/v{index} --size 4MiB")
    with open(KEY_PATH, "w") as key_file:
        key_file.write(cluster.run_command("credential issue db/host").stdout)
    cluster.wait_until_healthy()
    manager = cluster.get_pool("db")["manager"]
    handles = [connect_volume(f"db/v{index}") for index in range(VOLUME_COUNT)]
    assert all(map(can_write, handles)), "a write failed before the revocation"
    if os.environ.get("CONTROL") == "1":
        time.sleep(10)
    cluster.set_firewall("g0", [f"ip saddr {cluster.addresses[manager]} drop"])
    cluster.run_command("credential revoke db/host")
    time.sleep(5)
    try:
        connect_volume("db/v0")
        check_condition(False, "a new connection with the revoked key is refused")
    except nbd.Error as error:
        log_message(f"a new connection with the revoked key is refused: {error}")
    wait_until(
        lambda: not any(map(can_write, handles)),
        CLOSE_TIMEOUT_S,
        "every connection of the revoked credential is closed",
    )
    log_message(f"writable_connection_count={sum(map(can_write, handles))} of {VOLUME_COUNT}")
    assert cluster.get_pool("db")["manager"] == manager, "the manager has changed"


run_test(test_revocation)
