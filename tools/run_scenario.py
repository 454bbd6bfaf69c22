#!/usr/bin/python3
"""Run a scenario file against real server processes, and print a JSON report and a summary line.

Exits 0 only if every safety gate and every expectation of the scenario holds. See docs/internals/testing.md.
"""

import argparse
import dataclasses
import json
import os
import resource
import shutil
import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness.cli import JsonObject
from harness.fleet import Fleet
from harness.network import enter_network_namespace
from harness.ports import reserve_ports
from scenario.deployment import Deployment
from scenario.hosts import HostGroup
from scenario.partitions import install_partition_rules
from scenario.runner import ScenarioRun, validate_event
from scenario.spec import Scenario, load_scenario, make_untimed

# For the runner itself, new addresses and clones.
SPARE_PORT_COUNT = 100


def parse_arguments() -> tuple[argparse.Namespace, Scenario]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the fedpool binary; nbd_load must be in the same directory")
    parser.add_argument("scenario", type=Path, help="the scenario file")
    parser.add_argument(
        "--output-directory", type=Path, help="new directory for logs, disks and results (default: under TMPDIR)"
    )
    parser.add_argument(
        "--base-port",
        type=int,
        default=os.environ.get("BASE_PORT"),
        help="first port (default: BASE_PORT, or a free range)",
    )
    parser.add_argument(
        "--untimed",
        action="store_true",
        help="ignore the expectations on wall-clock time, and wait until the cluster has settled",
    )
    parser.add_argument("--encrypt-links", action="store_true", help="encrypt the links within a host too")
    parser.add_argument(
        "--link-rate",
        default=os.environ.get("FEDPOOL_LINK_RATE"),
        help="the --link-rate of the servers and gateways of this host (default: FEDPOOL_LINK_RATE)",
    )
    parser.add_argument("--log-devices", action="store_true", help="as the key log_devices of a scenario")
    group = parser.add_argument_group(
        "multi-host runs", "Start one runner per host, all with the same --base-port and secret."
    )
    group.add_argument(
        "--hosts",
        type=lambda text: text.split(","),
        default=["127.0.0.1"],
        help="comma-separated addresses of all hosts",
    )
    group.add_argument(
        "--host-index",
        type=int,
        default=0,
        help="index of this host in --hosts, which selects its share of servers and pools",
    )
    group.add_argument("--secret-file", type=Path, help="from `fedpool secret create`")
    arguments = parser.parse_args()
    try:
        scenario = load_scenario(arguments.scenario)
        if arguments.log_devices:
            scenario = dataclasses.replace(scenario, log_devices=True)
        if arguments.untimed:
            scenario = make_untimed(scenario)
        for event in scenario.events:
            validate_event(event)
    except (OSError, KeyError, TypeError, ValueError) as error:
        parser.error(f"{arguments.scenario}: {error!r}")
    if not 0 <= arguments.host_index < len(arguments.hosts):
        parser.error(f"--host-index {arguments.host_index} is outside --hosts")
    if len(arguments.hosts) > 1 and not (arguments.base_port and arguments.secret_file):
        parser.error("--hosts requires --base-port and --secret-file")
    if arguments.hosts != ["127.0.0.1"] and scenario.has_action("partition"):
        parser.error("the partition action does not support --hosts")
    return arguments, scenario


def run_scenario(arguments: argparse.Namespace, scenario: Scenario) -> JsonObject | None:
    if arguments.output_directory:
        arguments.output_directory.mkdir(parents=True)
    directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="scenario-"))).resolve()
    print(f"logs and per-pool results: {directory}", flush=True)
    if scenario.has_action("partition"):
        enter_network_namespace()
        install_partition_rules()
    if arguments.secret_file:
        (directory / "secret").symlink_to(arguments.secret_file.resolve())
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, directory / "data", ignore_errors=True)
        base_port = arguments.base_port or cleanup.enter_context(
            reserve_ports(scenario.max_server_count + SPARE_PORT_COUNT)
        )
        hosts = HostGroup(arguments.hosts, arguments.host_index, base_port)
        fleet = Fleet(arguments.binary, cleanup, directory=directory)
        if arguments.encrypt_links:
            fleet.cli.environment["FEDPOOL_ENCRYPT_LOCAL_LINKS"] = "true"
        if arguments.link_rate:
            fleet.cli.environment["FEDPOOL_LINK_RATE"] = arguments.link_rate
        report = ScenarioRun(scenario, hosts, Deployment(scenario, hosts, fleet, base_port + 1)).run()
    if report:
        (directory / "report.json").write_text(json.dumps(report))
    return report


def main() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    arguments, scenario = parse_arguments()
    report = run_scenario(arguments, scenario)
    if report is None:
        return 0
    print(json.dumps(report, indent=1))
    print(
        f"{scenario.name}: attainment={report['attainment']} max_latency_ms={report['max_latency_ms']} "
        f"healthy_after_s={report['healthy_after_s']} failures={report['failures'][:3]}"
    )
    return 1 if report["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
