"""`volume delete` without --force deletes an attached volume, if it is repeated just after a partition has ended.

Two of five servers and the gateway are cut off from the others, and a client attaches there. The deletion is refused,
because a majority of a shard is silent. The servers' links return, and the gateway's 4 s later. The deletion is
repeated meanwhile, and must stay refused. CONTROL=1 attaches the client before the partition.
"""

import os
import threading
import time

from namespace_fleet import Cluster, NbdError, check_condition, log_message, run_shell, run_test, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
GATEWAY_DELAY_S = 4


def set_bridge(host_names, bridge_name):
    commands = "".join(f"link set v{name} master {bridge_name}\n" for name in host_names)
    run_shell(f"ip -batch - <<END\n{commands}END")


def test_delete_guard():
    cluster = Cluster(server_count=5, rack_count=5, iops=20000)
    run_shell("ip link add br1 mtu 9000 type bridge && ip link set br1 up")
    volume = cluster.create_volume("p", size_mib=256, iops=8000, is_filled=False)
    volume.fill_volume(end_mib=8)
    client = volume.open_client() if IS_CONTROL else None

    def has_expected_attachments():
        attachments = cluster.get_json("volume show p/v", {}).get("attachments")
        return attachments is not None and bool(attachments) == IS_CONTROL

    assert wait_until(has_expected_attachments, 30), "the manager does not list the expected attachments"
    pool = cluster.get_pool("p")
    server_names = [name for name in pool["members"] if name != pool["manager"]][-2:]
    set_bridge(["g0", *server_names], "br1")
    client = client or volume.open_client()
    cluster.show_command("volume show p/v")
    result = cluster.show_command("volume delete p/v")
    assert result.returncode != 0, f"{server_names} are no majority of a shard"

    set_bridge(server_names, "br0")
    threading.Timer(GATEWAY_DELAY_S, set_bridge, [["g0"], "br0"]).start()
    deadline = time.monotonic() + 30
    while result.returncode != 0 and "is attached" not in result.stderr and time.monotonic() < deadline:
        time.sleep(0.2)
        result = cluster.show_command("volume delete p/v")
    check_condition(result.returncode != 0, "the deletion without --force stays refused")
    try:
        volume.read_blocks(client, 0, 256)
    except NbdError as error:
        log_message("the attached client's read fails:", error)


if __name__ == "__main__":
    run_test(test_delete_guard)
