"""While a repair copies from returned servers, the status advises `pool accept-loss`, which then zeroes readable data.

Both replicas of a pool are removed behind a partition, and return. A repair copies their data over 16 Mbit/s links,
and a client reads the volume. `pool show` still says "unavailable", "removed or without the data; `fedpool pool
accept-loss` continues without them", and that the move has 0 B left. The operator follows that advice. Every
acknowledged block must stay readable. CONTROL=1 omits `pool accept-loss`.
"""

import os

from namespace_fleet import Cluster, run_shell, run_test, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SERVER_COUNT = 8


def set_bridge(host_names, bridge_name):
    for name in host_names:
        run_shell(f"ip link set v{name} master {bridge_name}")


def test_accept_loss():
    overrides = {f"s{index}": {"allocation": "sparse"} for index in range(SERVER_COUNT)}
    cluster = Cluster(SERVER_COUNT, rack_count=SERVER_COUNT, iops=20000, capacity_mib=1024, overrides=overrides)
    run_shell("ip link add br1 mtu 9000 type bridge && ip link set br1 up")
    volume = cluster.create_volume("p", size_mib=16, iops=100, copy_count=2)
    assert wait_until(lambda: len(cluster.get_pool("p").get("voters", [])) == 6, 30), "p has fewer than 6 voters"
    replicas = cluster.get_pool("p")["members"]
    set_bridge(replicas, "br1")
    command = "server remove " + " ".join(replicas)
    assert wait_until(lambda: cluster.show_command(command).returncode == 0, 90), f"{command!r} failed"
    assert wait_until(lambda: "accept-loss" in str(cluster.get_pool("p")), 30), "no shard waits for accept-loss"
    for name in replicas:
        run_shell(f"tc -n {name} qdisc add dev eth0 root tbf rate 16mbit burst 64kb latency 20ms")
    set_bridge(replicas, "br0")
    assert wait_until(lambda: "a repair copies its data" in cluster.run_command("pool events p").stdout, 30), (
        "no source"
    )
    volume.read_blocks(volume.open_client(), len(volume.versions) - 1, 1)

    if "accept-loss" in cluster.show_command("pool show p").stdout and not IS_CONTROL:
        cluster.show_command("pool accept-loss p")
    wait_until(lambda: all(cluster.processes[name].poll() is not None for name in replicas), 80)
    volume.verify_volume()


if __name__ == "__main__":
    run_test(test_accept_loss)
