"""One host's part of a fleet run: its servers, gateways, pools and loads."""

import dataclasses
import functools
import json
import math
import os
import signal
import subprocess
import threading
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import fleet_plan
import nbd
from fleet_plan import FleetOptions, Pool, Server, Volume
from host_sampler import HostSampler
from operator_host import get_http

from harness.cli import Cli, JsonObject
from harness.load import LoadProcess, Workload, make_nbd_uri
from harness.waiting import wait_for_listener, wait_until

ATTEMPT_COUNT = 3
# A few slow hosts must not keep all others waiting.
PHASE_TIMEOUT_S = 75

INSPECTION_TIMEOUT_S = 10
VOLUMES_PER_CREATOR = 100
BLOCK_BYTES = 4096
STRIPE_BYTES = 64 << 10
VERIFIED_STRIPE_COUNT = 16

Item = TypeVar("Item")


def run_concurrently(function: Callable[[Item], None], items: Sequence[Item]) -> None:
    with ThreadPoolExecutor(max(1, len(items))) as executor:
        list(executor.map(function, items))


class StorageHost:
    """`record` gains "pools" and "volumes" by name, and "errors". A failed step is recorded, and the run continues."""

    def __init__(
        self,
        cli: Cli,
        options: FleetOptions,
        host_index: int,
        address: str,
        base_port: int,
        directory: Path,
        sampler: HostSampler,
        record: JsonObject,
    ) -> None:
        self._cli = cli
        self._options = options
        self._address = address
        self._base_port = base_port
        self._directory = directory
        self._sampler = sampler
        all_servers = fleet_plan.plan_servers(options)
        self._failed_names = set(fleet_plan.list_failed_servers(options))
        churn = fleet_plan.plan_churn(options)
        self._lost_names = self._failed_names | {churn["kill"].name, churn["drain"].name}
        self._churn = {event: server for event, server in churn.items() if server.host_index == host_index}
        self._host_index = host_index
        self._servers = [server for server in all_servers if server.host_index == host_index]
        self._pools = [pool for pool in fleet_plan.plan_pools(options) if pool.host_index == host_index]
        self._volumes = [volume for volume in fleet_plan.plan_volumes(options) if volume.host_index == host_index]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._retired_processes: list[subprocess.Popen[bytes]] = []
        self._deadline = math.inf
        self._loads: dict[Volume, LoadProcess] = {}
        self._errors: list[JsonObject] = record.setdefault("errors", [])
        self._stage_records: list[JsonObject] = record.setdefault("stages", [])
        self._pool_records: JsonObject = record.setdefault("pools", {})
        self._volume_records: JsonObject = record.setdefault("volumes", {})

    def start_servers(self) -> None:
        log_sizes = {server.name: self._start_server(server) for server in self._servers}
        for name, size in log_sizes.items():
            path = self._directory / f"{name}.log"
            wait_until(lambda: b" serves " in path.read_bytes()[size:], f"the start of {name}", PHASE_TIMEOUT_S)  # noqa: B023

    def start_gateways(self) -> None:
        for index in range(self._options.gateways_per_host):
            name = f"gateway-{index}"
            flags = [f"--name=host-{self._host_index}-{name}", f"--nbd-socket={self._directory / name}.sock"]
            flags.append(f"--http-listen={self._get_http_address(index)}")
            self._start_process(name, "gateway", *flags, f"--state-dir={self._directory / name}")
        for index in range(self._options.gateways_per_host):
            wait_for_listener(self._directory / f"gateway-{index}.sock")

    def create_pools(self) -> None:
        for pool in self._pools:
            flags = [f"--capacity={pool.capacity_bytes}B", f"--iops={pool.iops}", f"--p99={pool.p99_ms}ms"]
            start_time = time.time()
            is_created = self._try_step(lambda: self._cli.run("pool", "create", pool.name, *flags))  # noqa: B023
            self._pool_records[pool.name] = {"is_created": is_created, "creation_s": time.time() - start_time}

    def create_volumes(self) -> None:
        def create_volume(volume: Volume) -> None:
            arguments = ["volume", "create", get_export_name(volume), f"--size={volume.size_bytes}B"]
            if self._try_step(lambda: self._cli.run(*arguments)):
                self._volume_records[get_export_name(volume)] = {}

        with ThreadPoolExecutor(math.ceil(len(self._volumes) / VOLUMES_PER_CREATOR) or 1) as executor:
            list(executor.map(create_volume, self._volumes))

    def attach_volumes(self) -> None:
        """Attach every volume at once, and verify a block in each of its first stripes. Nothing is repeated."""
        handles = []

        def attach_volume(index: int) -> None:
            name = get_export_name(self._volumes[index])
            if name not in self._volume_records:
                return
            handles.append(handle := nbd.NBD())
            blocks = {stripe * STRIPE_BYTES: os.urandom(BLOCK_BYTES) for stripe in range(VERIFIED_STRIPE_COUNT)}
            result = self._volume_records[name]["attachment"] = {}
            try:
                handle.connect_uri(self._get_uri(index))
                result["connection_time"] = time.time()
                for offset, block in blocks.items():
                    handle.pwrite(block, offset)
                    result.setdefault("first_write_time", time.time())
                result["violation_count"] = sum(
                    handle.pread(BLOCK_BYTES, offset) != block for offset, block in blocks.items()
                )
                result["end_time"] = time.time()
            except nbd.Error as error:
                self._errors.append({"time": time.time(), "message": str(error)})

        run_concurrently(attach_volume, range(len(self._volumes)))

    def prefill_volumes(self, duration_s: float) -> None:
        """A load that has not written its working set by the deadline is ended, and its volume stays idle."""
        self._deadline = time.time() + PHASE_TIMEOUT_S

        def prefill_volume(index: int) -> None:
            volume = self._volumes[index]
            workload = Workload(
                uri=self._get_uri(index),
                seed=zlib.crc32(get_export_name(volume).encode()),
                working_set_mib=volume.working_set_mib,
                duration_s=duration_s,
                request_rate=volume.request_rate,
                p99_ms=volume.pool.p99_ms,
                connection_count=1,
                is_scattered=True,
                read_back_timeout_s=PHASE_TIMEOUT_S,
            )

            def start_load() -> None:
                load = LoadProcess(self._cli.binary, workload)
                self._sampler.add_process(load.process_id, "load")
                timer = threading.Timer(self._deadline - time.time(), os.kill, (load.process_id, signal.SIGKILL))
                timer.start()
                try:
                    load.wait_for_prefill()
                finally:
                    timer.cancel()
                self._loads[volume] = load
                self._volume_records[get_export_name(volume)]["prefill_end_time"] = time.time()

            if get_export_name(volume) in self._volume_records:
                self._try_step(start_load)

        run_concurrently(prefill_volume, range(len(self._volumes)))

    def record_pools(self, label: str) -> None:
        """Record each pool's state, its roles on failed or drained servers, and its recent events under `label`."""
        self._deadline = time.time() + INSPECTION_TIMEOUT_S

        def record_pool(pool: Pool) -> None:
            status = json.loads(self._cli.run("pool", "show", pool.name, "--json", timeout_s=INSPECTION_TIMEOUT_S))
            entry = {
                key: status[key] for key in ("state", "reasons", "manager", "shard_count", "used_bytes", "counters")
            }
            for role in ("members", "standbys", "voters"):
                names = set(status[role] or [])
                entry[role] = {"count": len(names), "failed_count": len(names & self._lost_names)}
            events = json.loads(self._cli.run("pool", "events", pool.name, "--json", timeout_s=INSPECTION_TIMEOUT_S))
            entry["last_events"] = {event["kind"]: [event["time"], event["message"]] for event in events}
            self._pool_records[pool.name][label] = entry

        for pool in self._pools:
            if self._pool_records[pool.name]["is_created"]:
                self._try_step(lambda: record_pool(pool))  # noqa: B023

    def record_stages(self) -> None:
        """Append the gateways' request_count and seconds by stage so far, for each operation and latency bucket."""
        totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for index in range(self._options.gateways_per_host):
            for pool in json.loads(get_http(self._cli, self._get_http_address(index), "/api/v1/gateway/stages")):
                for operation in ("read", "write"):
                    for bucket in pool[operation]["buckets"]:
                        totals[f"{operation} {bucket['below_ms']}"].update(
                            bucket["stage_seconds"], request_count=bucket["request_count"]
                        )
        self._stage_records.append(totals)

    def start_workloads(self) -> None:
        for load in self._loads.values():
            load.start_workload()

    def signal_failed_servers(self, signal_number: int) -> None:
        for name in self._failed_names & self._processes.keys():
            self._processes[name].send_signal(signal_number)

    def apply_churn_event(self, event: str) -> None:
        """Do nothing unless the server of `event` is on this host. A killed or drained server never restarts."""
        if (server := self._churn.get(event)) is None:
            return
        if event == "add":
            self._servers.append(server)
            self._start_server(server)
            return
        self._servers.remove(server)
        self._retired_processes.append(process := self._processes.pop(server.name))
        if event == "kill":
            process.kill()
        else:
            self._deadline = math.inf
            self._try_step(functools.partial(self._cli.run, "server", "drain", server.name))

    def wait_for_workloads(self) -> None:
        for volume, load in self._loads.items():
            self._volume_records[get_export_name(volume)]["load"] = dataclasses.asdict(load.wait_for_workload())

    def read_back_volumes(self) -> None:
        def read_back_volume(volume: Volume) -> None:
            start_time = time.time()
            self._loads[volume].start_verification()
            result = self._loads[volume].read_result()
            self._volume_records[get_export_name(volume)]["read_back"] = {
                "first_read_time": start_time + result.first_read_s,
                "end_time": time.time(),
                "is_readable": result.is_readable,
                "violation_count": result.violation_count,
            }

        run_concurrently(read_back_volume, list(self._loads))

    def kill_processes(self) -> None:
        for name, process in self._processes.items():
            if process.poll() is not None:
                self._errors.append({"time": time.time(), "message": f"{name} exited {process.returncode}"})
        processes = [*self._processes.values(), *self._retired_processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self._processes.clear()

    def close_loads(self) -> None:
        for load in self._loads.values():
            load.close()

    def _get_uri(self, volume_index: int) -> str:
        socket_path = self._directory / f"gateway-{volume_index % self._options.gateways_per_host}.sock"
        return make_nbd_uri(socket_path, get_export_name(self._volumes[volume_index]))

    def _get_http_address(self, gateway_index: int) -> str:
        return f"{self._address}:{self._base_port - 1 - gateway_index}"

    def _start_server(self, server: Server) -> int:
        """Return the size of the log before the start."""
        disk, slowdown = server.generation, self._options.slowdown
        path = self._directory / f"{server.name}.log"
        log_size = path.stat().st_size if path.exists() else 0
        self._start_process(
            server.name,
            "server",
            f"--name={server.name}",
            f"--rack=rack-{server.rack_index}",
            f"--listen={self._address}:{self._base_port + server.port_offset}",
            f"--data-dir={self._directory / 'data' / server.name}",
            f"--capacity={disk.capacity_bytes // fleet_plan.MIB}MiB",
            f"--iops={disk.iops // slowdown}",
            f"--bandwidth={disk.bandwidth_bytes_per_s // slowdown}B/s",
            f"--latency={disk.latency_us}us",
            "--emulate-device",
        )
        return log_size

    def _start_process(self, name: str, role: str, *flags: str) -> None:
        self._processes[name] = self._cli.start_process(self._directory / f"{name}.log", role, "run", *flags)
        self._sampler.add_process(self._processes[name].pid, role)

    def _try_step(self, step: Callable[[], object]) -> bool:
        for attempt in range(ATTEMPT_COUNT):
            if time.time() > self._deadline:
                break
            try:
                step()
            except RuntimeError as error:
                self._errors.append({"time": time.time(), "attempt": attempt, "message": str(error)})
                time.sleep(1)
            else:
                return True
        return False


def get_export_name(volume: Volume) -> str:
    return f"{volume.pool.name}/{volume.name}"
