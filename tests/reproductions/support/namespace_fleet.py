"""Runs fedpool processes in private network, mount and PID namespaces, with verified NBD I/O. Needs root."""

import json
import os
import random
import re
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback

MIB = 1 << 20
BLOCK_SIZE = 4096
CHUNK_BLOCK_COUNT = 16
RANDOM_BYTES = random.Random(1).randbytes(MIB + BLOCK_SIZE)
WORK_DIRECTORY = "/dev/shm/fedpool-reproduction"
BINARY = os.path.abspath(sys.argv[1])
START_TIME = time.monotonic()
FAILURES = []
CLEANUPS = []


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}] " + " ".join(map(str, parts)), flush=True)


def check_condition(condition, description):
    log_message("ok:" if condition else "FAILED:", description)
    if not condition:
        FAILURES.append(description)
    return condition


def run_shell(command, check=True):
    result = subprocess.run(command, shell=True, text=True, capture_output=True)
    if check and result.returncode:
        raise RuntimeError(f"{command!r} exited with {result.returncode}: {result.stderr}")
    return result.stdout.strip()


def wait_until(predicate, timeout_s, description=None, interval_s=0.5):
    start_time = time.monotonic()
    while not (result := predicate()) and time.monotonic() - start_time < timeout_s:
        time.sleep(interval_s)
    if description:
        check_condition(result, f"{description} (elapsed {time.monotonic() - start_time:.1f} s, timeout {timeout_s} s)")
    return result


class NbdError(Exception):
    pass


class NbdClient:
    def __init__(self, socket_path, export_name):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(70)
        self.socket.connect(socket_path)
        self.receive_bytes(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name.encode())
        self.size, _ = struct.unpack(">QH", self.receive_bytes(10))

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(length - len(data))
            if not part:
                raise ConnectionError("the gateway closed the connection")
            data += part
        return bytes(data)

    def send_request(self, command, offset, length, payload=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + payload)
        _, error_code, _ = struct.unpack(">IIQ", self.receive_bytes(16))
        if error_code:
            raise NbdError(os.strerror(error_code))
        return self.receive_bytes(length) if command == 0 else None


class Volume:
    """Tracks the versions that each block may have. Version 0 is a block of zeros."""

    def __init__(self, cluster, name, size_mib):
        self.cluster, self.name = cluster, name
        self.seed = random.getrandbits(60)
        self.versions = [(0,)] * (size_mib * 256)
        self.threads, self.is_running = [], False
        self.gateway_names = ["g0"]
        self.mismatch_count = 0
        self.reset_statistics()

    def reset_statistics(self):
        self.statistics = {
            "read_count": 0,
            "write_count": 0,
            "read_error_count": 0,
            "write_error_count": 0,
            "max_latency_s": 0,
        }
        self.latencies = []

    def open_client(self, gateway_name=None):
        return NbdClient(f"{WORK_DIRECTORY}/{gateway_name or self.gateway_names[0]}.sock", self.name)

    def make_block(self, index, version):
        if version == 0:
            return bytes(BLOCK_SIZE)
        start = (index * 7919 + version) % MIB
        return (
            struct.pack("<8sQQQ", b"TESTDATA", self.seed, index, version)
            + RANDOM_BYTES[start : start + BLOCK_SIZE - 32]
        )

    def write_blocks(self, client, first_index, count, is_trim=False):
        version = 0 if is_trim else time.monotonic_ns()
        indexes = range(first_index, first_index + count)
        for index in indexes:
            self.versions[index] += (version,)
        payload = b"" if is_trim else b"".join(self.make_block(index, version) for index in indexes)
        client.send_request(4 if is_trim else 1, first_index * BLOCK_SIZE, count * BLOCK_SIZE, payload)
        self.versions[first_index : first_index + count] = [(version,)] * count

    def read_blocks(self, client, first_index, count):
        data = client.send_request(0, first_index * BLOCK_SIZE, count * BLOCK_SIZE)
        for index in range(first_index, first_index + count):
            offset = (index - first_index) * BLOCK_SIZE
            block = data[offset : offset + BLOCK_SIZE]
            if not any(block == self.make_block(index, version) for version in self.versions[index]):
                self.mismatch_count += 1
                if self.mismatch_count <= 3:
                    check_condition(
                        False,
                        f"{self.name} block {index}: expected versions {self.versions[index]}, "
                        f"got header {struct.unpack('<8sQQQ', block[:32])}",
                    )

    def fill_volume(self, first_mib=0, end_mib=None):
        client = self.open_client()
        for index in range(first_mib * 256, end_mib * 256 if end_mib else len(self.versions), 256):
            self.write_blocks(client, index, 256)

    def verify_volume(self, gateway_name=None):
        try:
            client = self.open_client(gateway_name)
            for index in range(0, len(self.versions), 256):
                self.read_blocks(client, index, 256)
        except (NbdError, OSError) as error:
            return check_condition(False, f"full read of {self.name}: {error!r}")
        return check_condition(self.mismatch_count == 0, f"all blocks of {self.name} verify")

    def run_load(self, thread_index, thread_count, interval_s, write_fraction, block_counts):
        clients = {}
        while self.is_running:
            chunk_index = (
                random.randrange(self.load_block_count // CHUNK_BLOCK_COUNT // thread_count) * thread_count
                + thread_index
            )
            count = random.choice(block_counts)
            index = chunk_index * CHUNK_BLOCK_COUNT + random.randint(0, CHUNK_BLOCK_COUNT - count)
            kind = "write" if random.random() < write_fraction else "read"
            gateway_name = random.choice(self.gateway_names)
            start_time = time.monotonic()
            try:
                if gateway_name not in clients:
                    clients[gateway_name] = self.open_client(gateway_name)
                (self.write_blocks if kind == "write" else self.read_blocks)(clients[gateway_name], index, count)
                self.statistics[kind + "_count"] += 1
            except (NbdError, OSError) as error:
                self.statistics[kind + "_error_count"] += 1
                if self.statistics[kind + "_error_count"] <= 2:
                    log_message(f"{self.name}: {kind} failed after {time.monotonic() - start_time:.1f} s: {error!r}")
                if not isinstance(error, NbdError):
                    clients.pop(gateway_name, None)
                time.sleep(0.2)
            latency_s = time.monotonic() - start_time
            self.latencies.append(latency_s)
            self.statistics["max_latency_s"] = max(self.statistics["max_latency_s"], round(latency_s, 3))
            time.sleep(max(0, interval_s - latency_s))

    def start_load(self, rate=100, thread_count=4, write_fraction=0.5, block_counts=(1, 1, 1, 2, 4, 16)):
        self.is_running, self.load_block_count = True, len(self.versions)
        self.threads = [
            threading.Thread(
                target=self.run_load,
                daemon=True,
                args=(index, thread_count, thread_count / rate, write_fraction, block_counts),
            )
            for index in range(thread_count)
        ]
        for thread in self.threads:
            thread.start()

    def report_statistics(self, label=""):
        statistics, latencies = self.statistics, sorted(self.latencies)
        self.reset_statistics()
        statistics["p99_ms"] = round(latencies[int(len(latencies) * 0.99)] * 1000) if latencies else None
        statistics["over_1s_count"] = sum(latency > 1 for latency in latencies)
        log_message(self.name, label, statistics)
        statistics["error_count"] = statistics["read_error_count"] + statistics["write_error_count"]
        self.total_error_count = getattr(self, "total_error_count", 0) + statistics["error_count"]
        return statistics

    def stop_load(self, allow_errors=False):
        self.is_running = False
        for thread in self.threads:
            thread.join()
        statistics = self.report_statistics()
        if not allow_errors:
            check_condition(
                self.total_error_count == 0, f"no request of {self.name} failed (error_count={self.total_error_count})"
            )
        self.total_error_count = 0
        return statistics


class Cluster:
    """Each process has a network namespace on one bridge. Server sN has the address 10.9.0.(10 + N):17000."""

    def __init__(self, server_count=8, rack_count=4, capacity_mib=256, iops=4000, overrides=None, gateway_options=None):
        self.processes, self.options, self.addresses, self.volumes = {}, {}, {}, []
        self.capacity_mib, self.iops = capacity_mib, iops
        self.log_directory = os.environ.get("LOG_DIRECTORY", WORK_DIRECTORY + "/logs")
        os.makedirs(self.log_directory, exist_ok=True)
        os.environ["FEDPOOL_SECRET_FILE"] = WORK_DIRECTORY + "/secret"
        os.environ.setdefault(
            "FEDPOOL_JOIN", ",".join(f"10.9.0.{10 + index}:17000" for index in range(min(5, server_count)))
        )
        self.run_command(f"secret create {WORK_DIRECTORY}/secret")
        for index in range(server_count):
            self.add_server(index, f"r{index % rack_count}", **(overrides or {}).get(f"s{index}", {}))
        assert wait_until(lambda: len(self.get_servers()) == server_count, 30), (
            f"fewer than {server_count} servers are listed"
        )
        self.run_command("cluster init")
        self.start_gateway("g0", **(gateway_options or {}))
        self.down_server_names = set()
        threading.Thread(target=self.monitor_status, daemon=True).start()

    def create_host(self, name, host_number):
        if name not in self.addresses:
            self.addresses[name] = f"10.9.0.{host_number}"
            run_shell(
                f"ip netns add {name} && ip link add name v{name} mtu 9000 type veth peer name eth0 mtu 9000 "
                f"netns {name} && "
                f"ip link set v{name} master br0 up && ip -n {name} link set lo up && ip -n {name} link set eth0 up && "
                f"ip -n {name} address add 10.9.0.{host_number}/24 dev eth0"
            )

    def change_address(self, name, address):
        self.addresses[name] = address
        run_shell(
            f"ip -n {name} address flush dev eth0 && ip -n {name} address add {address}/24 dev eth0; ip neigh flush all"
        )
        for host_name in self.addresses:
            run_shell(f"ip -n {host_name} neigh flush all")

    def start_process(self, name, arguments, prefix=(), environment=None, stderr=None):
        log_file = open(f"{self.log_directory}/{name}.log", "ab")
        self.processes[name] = subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{name}", *prefix, BINARY, *arguments],
            stdout=log_file,
            stderr=stderr or log_file,
            start_new_session=True,
            env={**os.environ, **(environment or {})},
        )

    def add_server(self, index, rack, **options):
        name = f"s{index}"
        self.create_host(name, 10 + index)
        self.options[name] = {
            "name": name,
            "rack": rack,
            "data_dir": f"{WORK_DIRECTORY}/{name}",
            "capacity": f"{self.capacity_mib}MiB",
            "iops": self.iops,
            "bandwidth": "100MiB/s",
            "latency": "300us",
            "emulate_device": True,
            "slowdown_file": f"{WORK_DIRECTORY}/{name}.slowdown",
            "busy_poll": "0",
        }
        self.start_server(name, **options)

    def start_server(self, host_name, **options):
        self.options[host_name].update(options)
        flags = {"listen": f"{self.addresses[host_name]}:17000", **self.options[host_name]}
        process_options = {key: flags.pop(key) for key in ("prefix", "environment", "stderr") if key in flags}
        arguments = ["server", "run"]
        for key, value in flags.items():
            if value is not None:
                arguments += ["--" + key.replace("_", "-")] + ([] if value is True else [str(value)])
        self.start_process(host_name, arguments, **process_options)

    def start_gateway(self, name, arguments=(), **process_options):
        self.create_host(name, 200 + int(name[1:]))
        socket_path = f"{WORK_DIRECTORY}/{name}.sock"
        self.start_process(
            name, ["gateway", "run", "--nbd-socket", socket_path, "--serial-poll", "0", *arguments], **process_options
        )
        wait_until(lambda: os.path.exists(socket_path) or self.processes[name].poll() is not None, 10, interval_s=0.1)

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(30)

    def set_slowdown(self, name, factor):
        with open(f"{WORK_DIRECTORY}/{name}.slowdown", "w") as slowdown_file:
            slowdown_file.write(str(factor))

    def set_firewall(self, name, input_rules=(), output_rules=()):
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {''.join(rule + ';' for rule in rules)} }};"
            for hook, rules in (("input", input_rules), ("output", output_rules))
        )
        run_shell(f"nsenter --net=/run/netns/{name} nft 'flush ruleset; table ip test {{ {chains} }}'")

    def run_command(self, command, check=True, timeout_s=60, is_logged=False):
        try:
            result = subprocess.run([BINARY, *command.split()], text=True, capture_output=True, timeout=timeout_s)
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(
                command,
                124,
                (error.stdout or b"").decode(),
                (error.stderr or b"").decode() + f"timeout of {timeout_s} s",
            )
        if is_logged:
            log_message(
                f"$ fedpool {command} -> {result.returncode}\n" + (result.stdout + result.stderr).rstrip()[:2200]
            )
        if check and result.returncode:
            raise RuntimeError(f"fedpool {command} exited with {result.returncode}: {result.stderr}")
        return result

    def show_command(self, command, timeout_s=60):
        return self.run_command(command, False, timeout_s, True)

    def get_json(self, command, default):
        result = self.run_command(command + " --json", check=False, timeout_s=30)
        return json.loads(result.stdout) if result.returncode == 0 else default

    def get_servers(self):
        return {server["name"]: server for server in self.get_json("server list", [])}

    def get_pool(self, name):
        return self.get_json(
            f"pool show {name}", {"state": "query failed", "members": [], "moves": [], "reasons": [], "move_count": 0}
        )

    def get_replica_holders(self):
        return sorted(servers := self.get_servers(), key=lambda name: -servers[name]["used_bytes"])

    def get_counter(self, name):
        return sum((pool.get("counters") or {}).get(name, 0) for pool in self.get_json("pool list", []))

    def is_healthy(self):
        pools = self.get_json("pool list", [])
        return bool(pools) and all(pool["state"] == "healthy" and not pool["move_count"] for pool in pools)

    def wait_until_healthy(self, timeout_s=90):
        time.sleep(2)
        return wait_until(self.is_healthy, timeout_s, "all pools are healthy with no moves", 1)

    def create_volume(self, pool_name, size_mib=48, iops=1000, copy_count=3, is_filled=True, p99="100ms"):
        self.run_command(
            f"pool create {pool_name} --capacity {size_mib}MiB --iops {iops} --p99 {p99} --copies {copy_count}"
        )
        self.run_command(f"volume create {pool_name}/v --size {size_mib}MiB")
        volume = Volume(self, f"{pool_name}/v", size_mib)
        self.volumes.append(volume)
        if is_filled:
            volume.fill_volume()
        return volume

    def monitor_status(self):
        previous_states = {}
        while True:
            states = {}
            for server in self.get_json("server list", []):
                states[server["name"]] = server["state"]
                if server["state"] == "down":
                    self.down_server_names.add(server["name"])
                if any(server["granted"][key] > server["advertised"][key] for key in ("capacity_bytes", "iops")):
                    states[server["name"]] += " OVERCOMMITTED"
                    if previous_states.get(server["name"]) != states[server["name"]]:
                        check_condition(False, f"granted exceeds advertised: {server}")
            for pool in self.get_json("pool list", []):
                states["pool " + pool["name"]] = (
                    f"{pool['state']} manager={pool['manager']} {pool['reasons']} {pool['warnings']}"
                )
            for name, state in states.items():
                if re.sub(r"\b[\d.,]+\b", "", state) != re.sub(r"\b[\d.,]+\b", "", previous_states.get(name, "up")):
                    log_message("  status:", name, state[:420])
                previous_states[name] = state
            time.sleep(2)

    def show_log(self, name, line_count=6):
        log_message(
            f"log of {name}:",
            run_shell(
                f"wc -l < {self.log_directory}/{name}.log; tail -n {line_count} "
                f"{self.log_directory}/{name}.log | cut -c 1-300"
            ),
        )

    def verify_cluster(self, allow_errors=False):
        for volume in self.volumes:
            if volume.is_running:
                volume.stop_load(allow_errors)
        for volume in self.volumes:
            volume.verify_volume()
        exit_codes = {
            name: process.returncode for name, process in self.processes.items() if process.poll() is not None
        }
        check_condition(not exit_codes, f"no process exited unexpectedly (exit_codes={exit_codes})")


def run_test(test_function):
    if os.getpid() != 1:
        os.makedirs(WORK_DIRECTORY, exist_ok=True)
        os.environ.pop("FEDPOOL_JOIN", None)
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                *sys.argv,
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 2
    try:
        run_shell(
            f"mount -t tmpfs -o size=2g tmpfs {WORK_DIRECTORY} && mount -t tmpfs tmpfs /run && ip link set lo up && "
            "ip link add br0 address 02:00:00:00:00:01 mtu 9000 type bridge && ip address add 10.9.0.1/24 "
            "dev br0 && ip link set br0 up"
        )
        test_function()
        exit_code = 1 if FAILURES else 0
    except BaseException:
        traceback.print_exc()
    for cleanup in reversed(CLEANUPS):
        cleanup()
    log_message("RESULT:", ["PASS", "FAIL", "SETUP ERROR"][exit_code], *FAILURES)
    # The exit of PID 1 ends every process of the namespace and releases its mounts.
    os._exit(exit_code)
