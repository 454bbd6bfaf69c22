"""With one cloned disk and one partition, a read returns a value that an acknowledged write has replaced.

Replicas A and C and gateway g1 are cut off from the other servers. A copy of A's disk starts on the other side, and the
manager admits it as A. The copy, replica B and the standby acknowledge a write through g0. A and C are still a majority
of the previous config, so a later read through g1 returns the previous value.
With CONTROL=1, the copy is not started.
"""

import os
import signal
import subprocess
import sys
import time

from namespace_fleet import (
    BLOCK_SIZE,
    WORK_DIRECTORY,
    Cluster,
    NbdError,
    check_condition,
    log_message,
    run_shell,
    run_test,
    wait_until,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"
SERVER_COUNT = 9


def try_request(client, command, payload=b""):
    """Sends a request for block 0. Returns the data of a read, "ok" for a write, or the error."""
    try:
        return client.send_request(command, 0, BLOCK_SIZE, payload) or "ok"
    except (NbdError, OSError) as error:
        return repr(error)


def test_cloned_disk():
    Cluster.monitor_status = lambda self: None
    cluster = Cluster(server_count=SERVER_COUNT, rack_count=SERVER_COUNT, capacity_mib=4096)
    cluster.start_gateway("g1")
    volume = cluster.create_volume("p", size_mib=16, iops=20, is_filled=False, p99="500ms")
    old_value, new_value = volume.make_block(0, 1), volume.make_block(0, 2)
    writer, reader = volume.open_client("g0"), volume.open_client("g1")
    assert try_request(writer, 1, old_value) == "ok" and try_request(reader, 0) == old_value, (
        "the initial requests failed"
    )
    assert wait_until(cluster.is_healthy, 30), "pool p is not healthy"
    pool = cluster.get_pool("p")
    assert pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1"
    replica_a, replica_c, replica_b = sorted(
        pool["members"], key=lambda name: (name == pool["manager"], name in pool["voters"])
    )
    log_message(
        f"A={replica_a} B={replica_b} C={replica_c} standbys={pool['standbys']} manager={pool['manager']} "
        f"voters={pool['voters']}"
    )

    cluster.processes[replica_a].send_signal(signal.SIGSTOP)
    run_shell(f"cp -a --sparse=always {WORK_DIRECTORY}/{replica_a} {WORK_DIRECTORY}/copy")
    cluster.processes[replica_a].send_signal(signal.SIGCONT)
    isolated_hosts = [replica_a, replica_c, "g1"]
    isolated_addresses = "{" + ",".join(cluster.addresses[name] for name in isolated_hosts) + "}"
    for name in isolated_hosts:
        cluster.set_firewall(
            name, [f"ip saddr != {isolated_addresses} drop"], [f"ip daddr != {isolated_addresses} drop"]
        )
    os.environ["FEDPOOL_JOIN"] = ",".join(
        f"{cluster.addresses[name]}:17000" for name in cluster.options if name not in isolated_hosts
    )
    if not IS_CONTROL:
        cluster.add_server(
            SERVER_COUNT, cluster.options[replica_a]["rack"], name=replica_a, data_dir=f"{WORK_DIRECTORY}/copy"
        )

    is_acknowledged = False
    for _ in range(2):
        is_acknowledged = is_acknowledged or try_request(volume.open_client("g0"), 1, new_value) == "ok"
    pool = cluster.get_pool("p")
    log_message(f"write through g0: is_acknowledged={is_acknowledged}; state={pool['state']} reasons={pool['reasons']}")
    time.sleep(2)
    result = try_request(reader, 0)
    log_message(
        "later read through g1:", {old_value: "the previous value", new_value: "the new value"}.get(result, result)
    )
    check_condition(
        not (is_acknowledged and result == old_value), "no read returns a value that an acknowledged write has replaced"
    )


# A private /dev/shm keeps the shared memory files of the servers out of the host's.
if os.getpid() != 1:
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        log_message("RESULT: SETUP ERROR, the script needs root and namespaces")
        sys.exit(2)
    os.environ.pop("FEDPOOL_JOIN", None)
    os.execvp(
        "unshare",
        ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv],
    )
run_shell(f"mount -t tmpfs tmpfs /dev/shm && mkdir {WORK_DIRECTORY}", check=False)
run_test(test_cloned_disk)
