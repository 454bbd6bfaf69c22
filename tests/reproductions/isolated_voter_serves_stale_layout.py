"""A client that connects after a confirmed `volume resize` gets the earlier size from voters that hold no replica.

s4 and s5 are too slow for the pool's p99, so they are only voters. They and the gateways are cut off from the others.
The resize succeeds. A client then connects to each gateway, and the partition ends 4 s later. Each must be refused
or see the new size. CONTROL=1 connects 3 s after the resize, when those voters have noticed the loss of their leader.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from namespace_fleet import MIB, Cluster, check_condition, log_message, run_shell, run_test, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROUND_COUNT = 8
PARTITION_DURATION_S = 4
GATEWAY_NAMES = [f"g{index}" for index in range(6)]
SLOW_SERVER_NAMES = ["s4", "s5"]


def set_bridge(bridge_name):
    commands = "".join(f"link set v{name} master {bridge_name}\n" for name in [*GATEWAY_NAMES, *SLOW_SERVER_NAMES])
    run_shell(f"ip -batch - <<END\n{commands}END")


def test_stale_layout():
    overrides = {name: {"latency": "20ms", "emulate_device": None, "slowdown_file": None} for name in SLOW_SERVER_NAMES}
    cluster = Cluster(server_count=6, rack_count=6, iops=20000, overrides=overrides)
    run_shell("ip link add br1 mtu 9000 type bridge && ip link set br1 up")
    volume = cluster.create_volume("p", size_mib=8, p99="10ms", is_filled=False)
    cluster.run_command("pool set p --capacity 64MiB")
    for name in GATEWAY_NAMES[1:]:
        cluster.start_gateway(name)

    def get_attached_mib(gateway_name):
        try:
            return volume.open_client(gateway_name).size // MIB
        except ConnectionError as error:
            log_message("the attachment is refused:", error)
            return None

    def has_voters_without_replicas():
        pool = cluster.get_pool("p")
        if pool["manager"] in SLOW_SERVER_NAMES:
            cluster.kill_processes(*SLOW_SERVER_NAMES, signal_number=signal.SIGTERM)
            wait_until(lambda: cluster.get_pool("p").get("manager") not in [None, *SLOW_SERVER_NAMES], 10)
            for name in SLOW_SERVER_NAMES:
                cluster.start_server(name)
            return False
        servers = cluster.get_servers()
        return all(
            name in pool["voters"]
            and name not in [pool["manager"], *pool["members"], *pool["standbys"]]
            and servers[name]["state"] == "up"
            for name in SLOW_SERVER_NAMES
        )

    for size_mib in range(9, 9 + ROUND_COUNT):
        assert cluster.wait_until_healthy(), "the pool is not healthy"
        assert wait_until(has_voters_without_replicas, 30), f"unexpected placement: {cluster.get_pool('p')}"
        for name in GATEWAY_NAMES:
            volume.open_client(name)
        set_bridge("br1")
        assert cluster.show_command(f"volume resize p/v --size {size_mib}MiB").returncode == 0, "the resize failed"
        if IS_CONTROL:
            time.sleep(3)
        timer = threading.Timer(PARTITION_DURATION_S, set_bridge, ["br0"])
        timer.start()
        with ThreadPoolExecutor(len(GATEWAY_NAMES)) as executor:
            sizes_mib = list(executor.map(get_attached_mib, GATEWAY_NAMES))
        if not check_condition(set(sizes_mib) <= {size_mib, None}, f"expected {size_mib} MiB, got {sizes_mib}"):
            return
        timer.join()


if __name__ == "__main__":
    run_test(test_stale_layout)
