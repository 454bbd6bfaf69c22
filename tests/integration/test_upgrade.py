"""Rolling restarts, and clusters that earlier versions have stored."""

import signal
from collections.abc import Callable

from background_load import run_background_load
from harness.local_cluster import LocalCluster


def test_rolling_restart_causes_no_error_and_no_move(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(8, 4)
    uri = cluster.create_volume("db", "512MiB", iops=2000)
    members = cluster.wait_for_healthy_pool("db")["members"]
    with run_background_load(uri):
        for name in cluster.server_names:
            cluster.kill_processes(name, signal_number=signal.SIGTERM)
            cluster.start_processes()
            pool = cluster.wait_for_healthy_pool("db")
    assert pool["counters"]["started_move_count"] == 0, cluster.cli.run("pool", "events", "db")
    assert pool["members"] == members
