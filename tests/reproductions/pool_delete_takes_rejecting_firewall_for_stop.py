"""`pool delete` without --force deletes an attached pool whose replicas run behind a firewall that rejects packets.

Both replicas and the gateway are cut off by nftables `reject with tcp reset` rules. A client attaches
there. The deletion must be refused, because a majority of a shard is silent and has not stopped.
CONTROL=1 uses `drop` rules.
"""

import os

from namespace_fleet import Cluster, NbdError, check_condition, log_message, run_test, wait_until

VERDICT = "drop" if os.environ.get("CONTROL") == "1" else "reject with tcp reset"


def test_delete_guard():
    cluster = Cluster(server_count=6, rack_count=6, iops=20000)
    volume = cluster.create_volume("p", size_mib=1, iops=100, copy_count=2, is_filled=False)
    assert wait_until(lambda: len(cluster.get_pool("p").get("voters", [])) == 6, 30), "p has fewer than 6 voters"
    isolated_names = ["g0", *cluster.get_pool("p")["members"]]
    addresses = ",".join(cluster.addresses[name] for name in isolated_names)
    for name in isolated_names:
        match = f"ip saddr != {{ {addresses} }}"
        cluster.set_firewall(name, input_rules=[f"{match} ip protocol tcp {VERDICT}", f"{match} drop"])
    assert wait_until(lambda: "no read quorum" in str(cluster.get_pool("p")), 30), "the replicas are not silent"
    client = volume.open_client()
    volume.write_blocks(client, 0, 16)

    result = cluster.show_command("pool delete p")
    is_deleted = result.returncode == 0 or "does not exist" in cluster.show_command("pool show p").stderr
    check_condition(not is_deleted, "the deletion without --force has no effect")
    try:
        volume.write_blocks(client, 0, 16)
        log_message("the attached client's next write is acknowledged")
    except (NbdError, OSError) as error:
        log_message("the attached client's next write fails:", error)


if __name__ == "__main__":
    run_test(test_delete_guard)
