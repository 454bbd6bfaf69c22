import os
import time

from namespace_fleet import Cluster, check_condition, log_message, run_shell, run_test


def test_mtu_black_hole():
    """Hosts use MTU 9000, and one server's switch port gets MTU 1500. Expected: its replicas move within 120 s."""
    cluster = Cluster(8, 4)
    volumes = [cluster.create_volume(f"p{index}", 24, 2000) for index in range(3)]
    time.sleep(2)
    managers = {pool["manager"] for pool in cluster.get_json("pool list", [])}
    name = next(name for name in cluster.get_replica_holders() if name not in managers)
    for volume in volumes:
        volume.start_load(100)
    time.sleep(3)
    log_message(
        f"setting MTU 1500 on the switch port of {name}; its pools:",
        [pool["name"] for pool in cluster.get_json("pool list", []) if name in pool["members"]],
    )
    # Segmentation offload would let large packets bypass the MTU check.
    run_shell(f"ip -n {name} link set eth0 gso_max_segs 1 && ip link set v{name} gso_max_segs 1 mtu 1500")
    time.sleep(int(os.environ.get("WAIT_S", 120)))
    degraded_names = set()
    for _ in range(30):
        degraded_names |= {pool["name"] for pool in cluster.get_json("pool list", []) if pool["state"] != "healthy"}
        time.sleep(0.5)
    cluster.show_command("server list")
    log_message({pool["name"]: pool["counters"] for pool in cluster.get_json("pool list", [])})
    check_condition(not degraded_names, f"every pool is repaired: still degraded={sorted(degraded_names)}")
    cluster.verify_cluster()


run_test(test_mtu_black_hole)
