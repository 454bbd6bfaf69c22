"""A join address at which an empty server has not joined must not stand for the cluster. Needs root.

Usage: SCRIPT BINARY. The first join server is retired and reinstalled with an empty disk. Its new firewall admits TCP
but not yet UDP, so it knows no other server. The other join addresses are members. `gateway revoke` must then cut the
gateway off or fail, and `server list` must show the members. CONTROL=1 leaves the first join server stopped.
"""

import os
import shutil
import time

from namespace_fleet import WORK_DIRECTORY, Cluster, NbdError, check_condition, run_test


def can_write(volume, client):
    try:
        volume.write_blocks(client, 0, 1)
    except (NbdError, OSError):
        return False
    return True


def test_revocation():
    cluster = Cluster(5, 5, gateway_options={"arguments": ["--name", "host-7"]})
    volume = cluster.create_volume("p", size_mib=16)
    client = volume.open_client()
    cluster.run_command("server drain s0 --wait")
    cluster.run_command("server remove s0")
    cluster.processes.pop("s0").wait(30)
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(f"{WORK_DIRECTORY}/s0")
        cluster.set_firewall("s0", input_rules=["ip protocol udp drop"], output_rules=["ip protocol udp drop"])
        cluster.start_server("s0")
    time.sleep(5)
    assert can_write(volume, client), "the gateway cannot write before the revocation"
    cluster.show_command("cluster status")
    check_condition("s1" in cluster.show_command("server list").stdout, "`server list` shows the member s1")
    if cluster.show_command("gateway revoke host-7").returncode == 0:
        time.sleep(10)
        check_condition(not can_write(volume, client), "the gateway cannot write 10 s after its revocation")


run_test(test_revocation)
