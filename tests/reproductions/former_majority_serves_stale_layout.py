"""Two former replicas pass for a majority, so a client misses a confirmed resize and a revoked key is accepted.

One server stops, and its replicas are rebuilt. A second is drained, reopened, and gets replicas of new shards. The
second and a gateway are then cut off, and the first restarts on their side. A resize and a revocation exit 0. Later
connections to that gateway must be refused or see both changes. CONTROL=1 restarts and drains the first before the
partition, so that it discards its outdated configs.
"""

import os
import subprocess
import time

from namespace_fleet import (
    MIB,
    WORK_DIRECTORY,
    Cluster,
    check_condition,
    log_message,
    run_shell,
    run_test,
    wait_until,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"
ELECTION_TIMEOUT_S = 4


def test_stale_layout():
    cluster = Cluster(
        server_count=6, rack_count=6, iops=20000, gateway_options={"arguments": ["--nbd-listen", "10.9.0.200:23000"]}
    )
    run_shell("ip link add br1 mtu 9000 type bridge && ip link set br1 up")
    cluster.run_command("pool create p --capacity 128MiB --iops 2000 --p99 100ms")
    cluster.run_command("volume create p/v --size 8MiB")
    key_path = f"{WORK_DIRECTORY}/keys.psk"
    with open(key_path, "w") as key_file:
        key_file.write(cluster.run_command("credential issue p/host").stdout)
    assert cluster.wait_until_healthy(), "the pool is not healthy"
    pool = cluster.get_pool("p")
    stopped_name, drained_name = [name for name in pool["members"] if name != pool["manager"]][-2:]

    def is_member(name):
        pool = cluster.get_pool("p")
        return pool["state"] != "healthy" or name in [*pool["members"], *pool["standbys"]]

    cluster.kill_processes(stopped_name)
    assert wait_until(lambda: not is_member(stopped_name), 60), f"{stopped_name} is not replaced"
    cluster.run_command(f"server drain {drained_name} --wait")
    cluster.run_command(f"server drain {drained_name} --cancel")
    cluster.run_command("pool set p --capacity 330MiB --iops 6000")
    assert wait_until(lambda: drained_name in cluster.get_pool("p")["members"], 60), f"{drained_name} is no member"
    assert cluster.wait_until_healthy(), "the pool is not healthy"
    if IS_CONTROL:
        cluster.start_server(stopped_name)
        assert wait_until(lambda: cluster.get_servers()[stopped_name]["state"] == "up", 60), f"{stopped_name} is down"
        cluster.run_command(f"server drain {stopped_name} --wait")
    for name in ["g0", stopped_name, drained_name]:
        run_shell(f"ip link set v{name} master br1")
    if not IS_CONTROL:
        cluster.start_server(stopped_name)
    time.sleep(ELECTION_TIMEOUT_S)  # Excludes isolated_voter_serves_stale_layout.
    for command in ["volume resize p/v --size 9MiB", "credential revoke p/host"]:
        assert cluster.show_command(command).returncode == 0, f"{command!r} is not confirmed"

    uris = [
        f"nbd+unix:///p/v?socket={WORK_DIRECTORY}/g0.sock",
        f"nbds://p+host@10.9.0.200:23000/p/v?tls-psk-file={key_path}",
    ]
    clients = [
        subprocess.Popen(
            ["nsenter", "--net=/run/netns/g0", "nbdinfo", "--size", uri], stdout=subprocess.PIPE, text=True
        )
        for uri in uris
    ]
    unix_size, tls_size = [client.communicate(timeout=70)[0].strip() for client in clients]
    log_message(f"size over the Unix socket: {unix_size!r}; with the revoked key: {tls_size!r}")
    check_condition(unix_size in ["", str(9 * MIB)], "the client is refused or sees the new size")
    check_condition(tls_size == "", "the revoked key is refused")


if __name__ == "__main__":
    run_test(test_stale_layout)
