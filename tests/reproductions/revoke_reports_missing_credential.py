"""A single `credential revoke` revokes the credential, but exits 1 and claims that it does not exist.

One member is paused, so the manager waits 2 s before it confirms the committed revocation. The manager is restarted
in that time. The command must succeed, or report an unknown outcome. CONTROL=1 omits the restart.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from namespace_fleet import Cluster, check_condition, run_test, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def test_revocation():
    cluster = Cluster(server_count=6, rack_count=6, iops=20000)
    cluster.create_volume("p", size_mib=64, is_filled=False)
    cluster.run_command("credential issue p/host")
    assert cluster.wait_until_healthy(), "the pool is not healthy"
    pool = cluster.get_pool("p")
    paused_name, join_name = [name for name in pool["members"] if name != pool["manager"]][:2]
    join_flag = f"--join {cluster.addresses[join_name]}:17000"
    cluster.processes[paused_name].send_signal(signal.SIGSTOP)

    def is_revoked():
        return cluster.get_json(f"credential list p {join_flag}", None) == []

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(cluster.show_command, f"credential revoke p/host {join_flag}")
        assert wait_until(is_revoked, 30, interval_s=0.05), "the credential is still listed"
        if not IS_CONTROL:
            cluster.kill_processes(pool["manager"], signal_number=signal.SIGTERM)
            cluster.start_server(pool["manager"])
    check_condition("has no credential" not in future.result().stderr, "the command reports no missing credential")


if __name__ == "__main__":
    run_test(test_revocation)
