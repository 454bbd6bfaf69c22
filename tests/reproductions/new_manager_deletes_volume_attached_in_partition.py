"""A manager that is elected when a partition ends deletes, without --force, a volume that was attached during it.

Three of six servers and the gateway are cut off from the others, so the pool has no manager. A client attaches there.
The servers' links return, and the gateway's 15 s later. An unforced deletion must wait 30 s for the gateways' reports,
and then be refused. CONTROL=1 cuts off two of five servers, so that one manager sees the whole partition.
TRIGGER=restart does the same, but kills and restarts that manager when the links return.
"""

import os
import threading

from namespace_fleet import Cluster, NbdError, check_condition, log_message, run_shell, run_test, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
HAS_RESTART = not IS_CONTROL and os.environ.get("TRIGGER") == "restart"
SERVER_COUNT = 5 if IS_CONTROL or HAS_RESTART else 6
GATEWAY_DELAY_S = float(os.environ.get("GATEWAY_DELAY_S", 15))


def set_bridge(host_names, bridge_name):
    commands = "".join(f"link set v{name} master {bridge_name}\n" for name in host_names)
    run_shell(f"ip -batch - <<END\n{commands}END")


def test_delete_guard():
    cluster = Cluster(server_count=SERVER_COUNT, rack_count=SERVER_COUNT, iops=20000)
    run_shell("ip link add br1 mtu 9000 type bridge && ip link set br1 up")
    volume = cluster.create_volume("p", size_mib=256, iops=8000, is_filled=False)
    assert wait_until(lambda: len(cluster.get_pool("p").get("voters", [])) == SERVER_COUNT, 30), "voters are missing"
    assert wait_until(lambda: cluster.get_json("volume show p/v", {}).get("attachments") == [], 30), "p/v is attached"
    pool = cluster.get_pool("p")
    server_names = [name for name in pool["members"] if name != pool["manager"]][-(SERVER_COUNT // 2) :]
    set_bridge(["g0", *server_names], "br1")
    assert wait_until(lambda: "no read quorum" in str(cluster.get_pool("p")), 30), "no majority of a shard is cut off"
    client = volume.open_client()
    assert cluster.show_command("volume delete p/v").returncode != 0, "the deletion succeeds during the partition"

    if HAS_RESTART:
        cluster.kill_processes(pool["manager"])
        cluster.start_server(pool["manager"])
    set_bridge(server_names, "br0")
    log_message("the links of the servers have returned")
    threading.Timer(GATEWAY_DELAY_S, set_bridge, [["g0"], "br0"]).start()
    for _ in range(5):
        result = cluster.show_command("volume delete p/v")
        if result.returncode == 0 or "is attached" in result.stderr:
            break
    check_condition(result.returncode != 0, "the deletion without --force stays refused")
    try:
        volume.read_blocks(client, 0, 256)
    except (NbdError, OSError) as error:
        log_message("the attached client's read fails:", error)


if __name__ == "__main__":
    run_test(test_delete_guard)
