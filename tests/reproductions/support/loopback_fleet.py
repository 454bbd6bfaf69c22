"""Runs fedpool processes on loopback. Environment: BASE_PORT (10000), DISK_ROOT, LOG_DIRECTORY."""

import atexit
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time

import nbd

BINARY = os.path.abspath(sys.argv[1])
START_TIME = time.monotonic()
MIB = 1 << 20


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def wait_until(predicate, timeout_s, interval_s=0.5):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


class Fleet:
    """Server and gateway processes on loopback. Server `r2s1` is server 1 of rack `r2`."""

    def __init__(
        self, rack_count, servers_per_rack, capacity="1GiB", iops=20000, server_flags=(), bandwidth="400MiB/s"
    ):
        root = os.environ.get("DISK_ROOT", "/dev/shm")
        os.makedirs(root, exist_ok=True)
        self.directory = tempfile.mkdtemp(dir=root)
        self.base_port = int(os.environ.get("BASE_PORT", 10000))
        self.capacity, self.iops, self.server_flags = capacity, iops, list(server_flags)
        self.processes, self.ports, self.bandwidth = {}, {}, bandwidth
        atexit.register(self.clean_up)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        os.mkdir(f"{self.directory}/logs")
        self.servers = [f"r{rack}s{index}" for index in range(servers_per_rack) for rack in range(rack_count)]
        join = ",".join(f"127.0.0.1:{self.base_port + index}" for index in range(min(rack_count, 8)))
        self.environment = dict(os.environ, FEDPOOL_JOIN=join, FEDPOOL_SECRET_FILE=f"{self.directory}/secret")
        self.run_command("secret", "create", f"{self.directory}/secret", check=True)
        self.start_servers(self.servers)
        assert wait_until(lambda: self.run_command("cluster", "init").returncode == 0, 60), "cluster init failed"
        assert wait_until(lambda: len(self.list_servers()) == len(self.servers), 90), "server list is incomplete"

    def run_command(self, *arguments, check=False):
        result = subprocess.run([BINARY, *map(str, arguments)], env=self.environment, capture_output=True, text=True)
        assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout or "{}")

    def list_servers(self):
        return self.get_json("server", "list") or []

    def get_pool(self, pool):
        return self.get_json("pool", "show", pool)

    def get_rack_servers(self, *racks):
        return [name for name in self.servers if get_rack(name) in racks]

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/logs/{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [BINARY, *arguments],
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
                **self.get_process_options(name),
            )

    def get_process_options(self, name):
        return {}

    def start_servers(self, names):
        for name in names:
            port = self.ports.setdefault(name, self.base_port + len(self.ports))
            self.start_process(
                name,
                "server",
                "run",
                "--name",
                name,
                "--rack",
                f"r{get_rack(name)}",
                "--listen",
                f"127.0.0.1:{port}",
                "--data-dir",
                f"{self.directory}/{name}",
                "--capacity",
                self.capacity,
                "--iops",
                str(self.iops),
                "--bandwidth",
                self.bandwidth,
                "--latency",
                "200us",
                "--allocation",
                "sparse",
                "--busy-poll",
                "0",
                *self.server_flags,
            )

    def start_gateway(self, name):
        path = f"{self.directory}/{name}.sock"
        if os.path.exists(path):
            os.unlink(path)
        self.start_process(name, "gateway", "run", "--nbd-socket", path, "--serial-poll", "0")
        assert wait_until(lambda: os.path.exists(path), 30, 0.05), f"gateway {name} did not create {path}"
        return path

    def send_signal(self, names, signal_number):
        for name in names:
            if name in self.processes:
                self.processes[name].send_signal(signal_number)

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        self.send_signal(names, signal_number)
        for name in names:
            if name in self.processes:
                self.processes.pop(name).wait()

    def destroy_disks(self, names):
        self.stop_processes(names)
        for name in names:
            shutil.rmtree(f"{self.directory}/{name}")

    def create_pool(self, pool, size_mib, iops=4000, copies=3, volume_mib=None):
        self.run_command(
            "pool",
            "create",
            pool,
            "--capacity",
            f"{size_mib}MiB",
            "--iops",
            iops,
            "--p99",
            "500ms",
            "--copies",
            copies,
            check=True,
        )
        self.run_command("volume", "create", f"{pool}/v", "--size", f"{volume_mib or size_mib}MiB", check=True)

    def wait_until_healthy(self, pools, timeout_s):
        return wait_until(lambda: all(self.get_pool(pool).get("state") == "healthy" for pool in pools), timeout_s)

    def clean_up(self):
        self.stop_processes(list(self.processes))
        if "LOG_DIRECTORY" in os.environ:
            shutil.copytree(f"{self.directory}/logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(self.directory)


def get_rack(server_name):
    return int(server_name[1:].split("s")[0])


def connect_volume(socket_path, pool):
    handle = nbd.NBD()
    handle.set_export_name(f"{pool}/v")
    handle.connect_unix(socket_path)
    return handle


def make_block(generation, offset):
    return struct.pack("<8sQQ", b"BLOCKTAG", generation, offset) + random.Random(generation << 48 | offset).randbytes(
        4072
    )


def send_requests(handle, operation, generation, offsets):
    """Sends concurrent 4 KiB reads or writes. Returns {offset: "ok" | "wrong_data" | error text}."""
    results, buffers = {}, {}

    def record_result(offset, error):
        results[offset] = os.strerror(error.value) if error.value else "ok"
        return 1

    for offset in offsets:

        def completion(error, offset=offset):
            return record_result(offset, error)

        if operation == "write":
            buffers[offset] = nbd.Buffer.from_bytearray(bytearray(make_block(generation, offset)))
            handle.aio_pwrite(buffers[offset], offset, completion)
        else:
            buffers[offset] = nbd.Buffer(4096)
            handle.aio_pread(buffers[offset], offset, completion)
    while handle.aio_in_flight():
        handle.poll(100)
    for offset in offsets:
        if (
            operation == "read"
            and results[offset] == "ok"
            and buffers[offset].to_bytearray() != make_block(generation, offset)
        ):
            results[offset] = "wrong_data"
    return results


def count_values(values):
    values = list(values)
    return {value: values.count(value) for value in sorted(set(values))}


def find_holders(fleet, names, generation):
    """Scans the data files of `names`. Returns {offset: servers that store the complete block of `generation`}."""
    holders, prefix = {}, struct.pack("<8sQ", b"BLOCKTAG", generation)
    for name in names:
        path = max((entry.path for entry in os.scandir(f"{fleet.directory}/{name}")), key=os.path.getsize)
        with open(path, "rb", buffering=0) as data_file:
            position = 0
            while True:
                try:
                    position = os.lseek(data_file.fileno(), position, os.SEEK_DATA)
                except OSError:
                    break
                chunk = data_file.read(MIB)
                position += MIB
                for index in range(0, len(chunk), 4096):
                    if chunk.startswith(prefix, index):
                        offset = struct.unpack_from("<Q", chunk, index + 16)[0]
                        if chunk[index : index + 4096] == make_block(generation, offset):
                            holders.setdefault(offset, set()).add(name)
    return holders


def describe_pool(fleet, pool):
    document = fleet.get_pool(pool)
    return (
        f"{pool}: state={document.get('state')} manager={document.get('manager')} "
        f"reasons={document.get('reasons')} warnings={document.get('warnings')}"
    )
