"""The metrics and alert rules, with a real Prometheus."""

import json
import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd

from harness.local_cluster import LocalCluster
from harness.ports import reserve_ports
from harness.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]
PROMETHEUS_DIRECTORY = REPOSITORY / "build/prometheus/usr/bin"
ALERT_RULES = (REPOSITORY / "packaging/alerts.yml").read_text()


@contextmanager
def run_prometheus(cluster: LocalCluster, directory: Path) -> Iterator[str]:
    """Yield the address of a Prometheus that scrapes the cluster and fires its alerts without a delay."""
    (directory / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 0s", ALERT_RULES))
    job = {
        "job_name": "fedpool",
        "authorization": {"credentials": cluster.get_read_only_token()},
        "static_configs": [{"targets": [cluster.http_address]}],
    }
    configuration = {
        "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [job],
    }
    (directory / "prometheus.yml").write_text(json.dumps(configuration))
    with (
        reserve_ports(1) as port,
        subprocess.Popen(
            [
                PROMETHEUS_DIRECTORY / "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                f"--web.listen-address=127.0.0.1:{port}",
            ],
            cwd=directory,
        ) as process,
    ):
        try:
            yield f"127.0.0.1:{port}"
        finally:
            process.kill()


def query_label(address: str, expression: str, label: str) -> set[str]:
    try:
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
            document = json.load(response)
    except OSError:  # Prometheus is still starting.
        return set()
    return {series["metric"][label] for series in document["data"]["result"]}


def test_metrics_are_well_formed_and_documented(cluster: LocalCluster) -> None:
    handle = nbd.NBD()
    handle.connect_uri(cluster.create_volume("db", p99="100ms"))

    def cause_late_request() -> bool:
        for _ in range(200):
            handle.pread(4096, 0)
            time.sleep(0.01)
        cluster.send_signal("gateway", signal.SIGSTOP)
        time.sleep(1.5)
        cluster.send_signal("gateway", signal.SIGCONT)
        return "recent_late_requests" in cluster.fetch_text("/metrics")

    wait_until(cause_late_request, "the series of the late requests")
    handle.shutdown()
    cluster.cli.run("snapshot", "create", "db/disk@first")
    metrics = "".join(cluster.fetch_text(path) for path in ("/metrics", "/metrics/servers", "/metrics/gateway"))
    subprocess.run([PROMETHEUS_DIRECTORY / "promtool", "check", "metrics"], input=metrics, text=True, check=True)
    exported, documented, alerted = (
        set(re.findall(r"(fedpool_\w+?)(?:_bucket|_sum|_count)?\b", text))
        for text in (metrics, (REPOSITORY / "docs/monitoring.md").read_text(), ALERT_RULES)
    )
    assert exported == documented
    assert alerted <= exported


def test_alert_rules_on_synthetic_series() -> None:
    subprocess.run(
        [PROMETHEUS_DIRECTORY / "promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True
    )


def test_alerts_fire_when_a_rack_fails_and_resolve_when_it_returns(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3, 3)
    cluster.create_volume("db")
    with run_prometheus(cluster, tmp_path) as address:

        def wait_for_alerts(*names: str) -> None:
            wait_until(lambda: query_label(address, "ALERTS", "alertname") == set(names), f"the alerts {names}")

        wait_for_alerts("FedpoolNoRackHeadroom")
        cluster.kill_processes("server-2")
        wait_for_alerts(
            "FedpoolNoRackHeadroom", "FedpoolPoolDegraded", "FedpoolPoolRefusesWrites", "FedpoolServersDown"
        )
        assert query_label(address, 'ALERTS{alertname="FedpoolServersDown"}', "rack") == {"rack-2"}
        cluster.kill_processes("server-1")
        wait_until(lambda: "FedpoolPoolUnavailable" in query_label(address, "ALERTS", "alertname"), "the outage alert")
        cluster.start_processes()
        wait_for_alerts("FedpoolNoRackHeadroom")
