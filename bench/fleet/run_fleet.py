#!/usr/bin/python3
"""Run a fleet of real-size servers and pools through churn and a rack failure under verified load, and a cold start.

Start this program on every host, with the same arguments except --host-index. Host 0 is the operator's and runs no
server. Each host writes one record, and report_fleet.py combines them. See docs/internals/testing.md.
"""

import argparse
import dataclasses
import json
import lzma
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fleet_plan import FleetOptions
from host_sampler import HostSampler
from operator_host import Operator
from storage_host import PHASE_TIMEOUT_S, StorageHost

from harness.cli import Cli, JsonObject
from scenario.hosts import HostGroup

JOIN_ADDRESS_COUNT = 4
# Relative to --base-port, on which the runners synchronize.
ECHO_PORT_OFFSET = 1
HTTP_PORT_OFFSET = 2
# The HTTP ports of a host's gateways follow, and then its servers.
GATEWAY_PORT_OFFSET = 16
# Gossip samples of the racks lag behind the server list, and token buckets refill after the prefill.
SETTLE_DELAY_S = 10
# A server drains and another arrives this long after the rack's failure, while its moves start.
CHURN_DELAY_S = 20
PHASES = [
    "start",
    "join",
    "settle",
    "create_pools",
    "create_volumes",
    "prefill",
    "inspect_before",
    "load",
    "inspect_after",
    "kill",
    "cold_start",
    "inspect_final",
]
ATTACHMENT_PHASES = [*PHASES[: PHASES.index("prefill")], "inspect_before", "attach", "inspect_after"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary", type=Path, help="the fedpool binary; nbd_load must be in the same directory")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="comma-separated addresses")
    parser.add_argument("--host-index", type=int, required=True, help="index of this host in --hosts")
    parser.add_argument("--secret-file", type=Path, required=True, help="from `fedpool secret create`")
    parser.add_argument("--directory", type=Path, required=True, help="new directory on tmpfs for disks and logs")
    parser.add_argument("--record", type=Path, required=True, help="the output file, JSON compressed with xz")
    parser.add_argument("--base-port", type=int, default=7100, help="first port")
    parser.add_argument("--servers-per-host", type=int, default=100, help="one process each")
    parser.add_argument("--rack-count", type=int, default=45, help="of equal size")
    parser.add_argument("--failed-server-count", type=int, default=400, help="at most one rack")
    parser.add_argument("--slowdown", type=int, default=50, help="divides the IOPS and bandwidth of disks and pools")
    parser.add_argument("--sold-fraction", type=float, default=0.8, help="of capacity, and of IOPS at the default cost")
    parser.add_argument("--hot-pool-iops", type=int, default=1250, help="the pools nearest to it run at 100%%")
    parser.add_argument("--hot-pool-factor", type=float, default=1, help="1 is 240 hot pools per 18,000 servers")
    parser.add_argument("--wide-volumes-per-host", type=int, default=6, help="of the largest pool")
    parser.add_argument("--gateways-per-host", type=int, default=4, help="one process each")
    parser.add_argument(
        "--attached-volume-count", type=int, default=0, help="attach these at once, instead of the load"
    )
    parser.add_argument("--baseline-s", type=int, default=60, help="load before the failure")
    parser.add_argument("--failure-s", type=int, default=150, help="load while the rack is paused")
    parser.add_argument("--return-s", type=int, default=30, help="load after the rack's return")
    parser.add_argument("--seed", type=int, default=1, help="of the pools' targets")
    arguments = parser.parse_args()
    if len(arguments.hosts) < 2 or not 0 <= arguments.host_index < len(arguments.hosts):
        parser.error("--hosts needs at least two addresses, and --host-index must be one of their indices")
    arguments.host_count = len(arguments.hosts) - 1
    arguments.duration_s = arguments.baseline_s + arguments.failure_s + arguments.return_s
    arguments.hosts = [socket.gethostbyname(host) for host in arguments.hosts]
    return arguments


class FleetRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._options = FleetOptions(
            **{field.name: getattr(arguments, field.name) for field in dataclasses.fields(FleetOptions)}
        )
        self._sampler = HostSampler()
        self._record: JsonObject = {
            "options": dataclasses.asdict(self._options),
            "schedule": {name: getattr(arguments, name) for name in ("baseline_s", "failure_s", "return_s")},
            "host_index": arguments.host_index,
            "core_count": os.cpu_count(),
            "processor": Path("/proc/cpuinfo").read_text().split("model name")[1].splitlines()[0].strip("\t :"),
            "phases": {},
            "samples": self._sampler.samples,
        }
        self._server_port = arguments.base_port + GATEWAY_PORT_OFFSET + arguments.gateways_per_host
        join = ",".join(f"{host}:{self._server_port}" for host in arguments.hosts[1 : 1 + JOIN_ADDRESS_COUNT])
        self._cli = Cli(arguments.binary, join, arguments.secret_file)
        self._cli.set_write_cost(None)
        self._cli.environment["FEDPOOL_ENCRYPT_LOCAL_LINKS"] = "true"
        self._address = arguments.hosts[arguments.host_index]
        self._hosts = HostGroup(arguments.hosts, arguments.host_index, arguments.base_port)

    def run_operator(self) -> None:
        http_address = f"{self._address}:{self._arguments.base_port + HTTP_PORT_OFFSET}"
        operator = Operator(self._cli, http_address, self._record)
        server_count = self._options.host_count * self._options.servers_per_host
        directory = self._arguments.directory
        flags = [f"--http-listen={http_address}", f"--state-dir={directory / 'gateway'}"]
        gateway = self._cli.start_process(directory / "gateway.log", "gateway", "run", *flags)
        try:
            self._run_phases(
                {
                    "join": lambda: operator.initialize_cluster(server_count, PHASE_TIMEOUT_S),
                    "settle": lambda: time.sleep(SETTLE_DELAY_S),
                    "inspect_before": operator.poll_cluster_status,
                    "load": lambda: operator.poll_until(time.time() + self._arguments.duration_s),
                    "inspect_after": operator.poll_cluster_status,
                    "cold_start": lambda: operator.wait_for_healthy_pools(PHASE_TIMEOUT_S),
                }
            )
        finally:
            gateway.kill()

    def run_storage_host(self) -> None:
        arguments = self._arguments
        host = StorageHost(
            self._cli,
            self._options,
            arguments.host_index - 1,
            self._address,
            self._server_port,
            arguments.directory,
            self._sampler,
            self._record,
        )

        def run_in_order(*steps: Callable[[], None]) -> Callable[[], object]:
            return lambda: [step() for step in steps]

        try:
            self._run_phases(
                {
                    "start": host.start_servers,
                    "create_pools": host.create_pools,
                    "create_volumes": run_in_order(host.create_volumes, host.start_gateways),
                    "prefill": lambda: host.prefill_volumes(arguments.duration_s),
                    "inspect_before": run_in_order(
                        lambda: host.record_pools("before"), lambda: time.sleep(SETTLE_DELAY_S)
                    ),
                    "load": lambda: self._run_load(host),
                    "attach": host.attach_volumes,
                    "inspect_after": lambda: host.record_pools("after"),
                    "kill": host.kill_processes,
                    "cold_start": run_in_order(host.start_servers, host.start_gateways, host.read_back_volumes),
                    "inspect_final": lambda: host.record_pools("final"),
                }
            )
        finally:
            host.close_loads()
            host.kill_processes()
            self._write_record()

    def _run_load(self, host: StorageHost) -> None:
        arguments = self._arguments
        start_time = time.time()
        probe_arguments = [
            arguments.base_port + ECHO_PORT_OFFSET,
            arguments.duration_s,
            self._address,
            *arguments.hosts[1:],
        ]
        command = [sys.executable, str(Path(__file__).with_name("echo_probe.py")), *map(str, probe_arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as probe:
            host.record_stages()
            host.start_workloads()
            # The killed server is repaired before the rack fails; otherwise some shards would lose their majority.
            host.apply_churn_event("kill")
            failure_time = start_time + arguments.baseline_s
            for event in ("drain", "add"):
                threading.Timer(failure_time + CHURN_DELAY_S - time.time(), host.apply_churn_event, [event]).start()
            for signal_time, signal_number in (
                (failure_time, signal.SIGSTOP),
                (failure_time + arguments.failure_s, signal.SIGCONT),
            ):
                time.sleep(max(0, signal_time - time.time()))
                host.signal_failed_servers(signal_number)
                with suppress(OSError):  # The report omits a host that lacks a sample.
                    host.record_stages()
            host.wait_for_workloads()
            self._record["echo_histograms"] = json.loads(probe.communicate()[0] or "[]")

    def _run_phases(self, steps: dict[str, Callable[[], object]]) -> None:
        """All hosts start each phase together. A run is costly, so it continues after an error in a phase."""
        for name in ATTACHMENT_PHASES if self._options.attached_volume_count else PHASES:
            self._hosts.wait_for_all()
            phase: JsonObject = {"start_time": time.time()}
            print(f"{time.strftime('%T', time.gmtime())} {name}", flush=True)
            try:
                steps.get(name, lambda: None)()
            except (OSError, RuntimeError) as error:
                phase["error"] = repr(error)
                print(f"{name}: {error!r}", flush=True)
            self._record["phases"][name] = phase | {"end_time": time.time()}
            self._write_record()
        self._hosts.wait_for_all()

    def _write_record(self) -> None:
        self._arguments.record.write_bytes(lzma.compress(json.dumps(self._record).encode(), preset=1))


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    run = FleetRun(arguments)
    try:
        run.run_storage_host() if arguments.host_index else run.run_operator()
    finally:
        shutil.rmtree(arguments.directory / "data", ignore_errors=True)


if __name__ == "__main__":
    main()
