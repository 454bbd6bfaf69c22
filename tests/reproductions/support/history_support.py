"""A fedpool fleet in private namespaces, an NBD client, self-describing blocks and a disk scanner. Needs root."""

import json
import mmap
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
WORK_DIRECTORY = "/dev/shm/fleet"
START_TIME = time.monotonic()
READ, WRITE, DISCONNECT, TRIM, WRITE_ZEROES, BLOCK_STATUS = 0, 1, 2, 4, 6, 7
# A block consists of 8 cells. Some boundaries are not multiples of 512, so that requests can have any alignment.
CELL_OFFSETS = (0, 100, 512, 1024, 1537, 2048, 3001, 3584, 4096)
CELL_KEYS = tuple(random.Random(index).getrandbits(32) for index in range(8))
RANDOM_BYTES = random.Random(1).randbytes(MIB + BLOCK_SIZE)
ZERO_BLOCK = bytes(BLOCK_SIZE)
MAGIC = 0x48495354
CORRUPT = -1


def get_time():
    return time.monotonic() - START_TIME


def log_message(*parts):
    print(f"[{get_time():6.1f}] " + " ".join(map(str, parts)), flush=True)


def wait_until(predicate, timeout_s, interval_s=0.5):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def run_shell(command, input_text=None):
    result = subprocess.run(command, shell=True, text=True, capture_output=True, input=input_text)
    if result.returncode:
        raise RuntimeError(f"{command!r} exited with {result.returncode}: {result.stderr}")


def make_block(volume_number, block_index, write_id):
    """Returns incompressible contents in which each cell names write_id. write_id 0 is a block of zeros."""
    if write_id == 0:
        return ZERO_BLOCK
    start = (write_id * 7919 + block_index * 104729 + volume_number * 31) % MIB
    block = bytearray(RANDOM_BYTES[start : start + BLOCK_SIZE])
    for offset, key in zip(CELL_OFFSETS, CELL_KEYS, strict=False):
        struct.pack_into("<I", block, offset, write_id ^ key)
    struct.pack_into("<III", block, 4, MAGIC, volume_number, block_index)
    return block


def decode_block(volume_number, block_index, data):
    """Returns the write_id of the whole block, or a list with one per cell. CORRUPT marks unknown contents."""
    if data == ZERO_BLOCK:
        return 0
    first_id = struct.unpack_from("<I", data)[0] ^ CELL_KEYS[0]
    blocks = {first_id: make_block(volume_number, block_index, first_id)}
    if data == blocks[first_id]:
        return first_id
    write_ids = []
    for begin, end, key in zip(CELL_OFFSETS, CELL_OFFSETS[1:], CELL_KEYS, strict=False):
        write_id = 0 if data[begin:end] == ZERO_BLOCK[begin:end] else struct.unpack_from("<I", data, begin)[0] ^ key
        if write_id not in blocks:
            blocks[write_id] = make_block(volume_number, block_index, write_id)
        write_ids.append(write_id if data[begin:end] == blocks[write_id][begin:end] else CORRUPT)
    return write_ids


class NbdClient:
    """A pipelining NBD client with structured replies and base:allocation."""

    def __init__(self, socket_path, export_name, timeout_s=90):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout_s)
        self.pending, self.next_cookie = {}, 0
        try:
            self.socket.connect(socket_path)
            self.receive_bytes(18)
            self.socket.sendall(struct.pack(">I", 3))
            name = struct.pack(">I", len(export_name)) + export_name.encode()
            self.send_option(8, b"")
            self.send_option(10, name + struct.pack(">II", 1, 15) + b"base:allocation")
            self.send_option(7, name + struct.pack(">H", 0))
        except OSError:
            self.socket.close()
            raise

    def send_option(self, option, payload):
        self.socket.sendall(struct.pack(">8sII", b"IHAVEOPT", option, len(payload)) + payload)
        while True:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            body = self.receive_bytes(length)
            if reply_type >> 31:
                raise ConnectionRefusedError(f"NBD option={option} failed: {body.decode(errors='replace')}")
            if reply_type == 1:
                return

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(length - len(data))
            if not part:
                raise ConnectionResetError("the gateway closed the connection")
            data += part
        return data

    def send_request(self, command, offset, length, payload=b"", flags=0):
        self.next_cookie += 1
        self.pending[self.next_cookie] = [offset, bytearray(length) if command == READ else None, 0]
        self.socket.sendall(
            struct.pack(">IHHQQI", 0x25609513, flags, command, self.next_cookie, offset, length) + payload
        )
        return self.next_cookie

    def receive_reply(self):
        """Returns (cookie, errno, read data or list of (length, flags) extents)."""
        while True:
            magic, word, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
            request = self.pending[cookie]
            if magic == 0x67446698:
                return cookie, word, self.pending.pop(cookie)[1]
            body = self.receive_bytes(struct.unpack(">I", self.receive_bytes(4))[0])
            chunk_type = word & 0xFFFF
            if chunk_type == 1:
                position = struct.unpack_from(">Q", body)[0] - request[0]
                request[1][position : position + len(body) - 8] = body[8:]
            elif chunk_type == 5:
                request[1] = list(struct.iter_unpack(">II", body[4:]))
            elif chunk_type >> 15:
                request[2] = struct.unpack_from(">I", body)[0]
            if word >> 16 & 1:
                return cookie, request[2], self.pending.pop(cookie)[1]

    def run_request(self, *arguments):
        self.send_request(*arguments)
        return self.receive_reply()[1:]

    def close(self):
        self.socket.close()


class Fleet:
    """Each process has a network namespace, and this namespace routes between them. Server r2s1 is in rack r2."""

    def __init__(
        self,
        binary,
        rack_count,
        servers_per_rack,
        gateway_count=1,
        capacity_mib=96,
        iops=8000,
        log_directory=None,
        log_level="info",
    ):
        self.binary, self.capacity_mib, self.iops = os.path.abspath(binary), capacity_mib, iops
        self.log_directory = log_directory or os.environ.get("LOG_DIRECTORY", WORK_DIRECTORY + "/logs")
        os.makedirs(self.log_directory, exist_ok=True)
        self.processes, self.addresses, self.memory_files, self.cuts, self.ports = {}, {}, {}, {}, {}
        self.servers, self.paused, self.lock = [], set(), threading.RLock()
        self.gateways = [f"g{index}" for index in range(gateway_count)]
        self.environment = {**os.environ, "FEDPOOL_SECRET_FILE": WORK_DIRECTORY + "/secret", "FEDPOOL_LOG": log_level}
        self.environment.pop("FEDPOOL_JOIN", None)
        self.run_command(f"secret create {WORK_DIRECTORY}/secret", check=True)
        for _ in range(servers_per_rack):
            for rack in range(rack_count):
                self.define_server(f"r{rack}")
        self.start_servers(self.servers)
        assert wait_until(lambda: len(self.get_json("server list", [])) == len(self.servers), 60), (
            "server list is incomplete"
        )
        assert wait_until(lambda: self.run_command("cluster init").returncode == 0, 60), "cluster init failed"
        for name in self.gateways:
            self.start_gateway(name)

    def create_host(self, name):
        address = self.addresses[name] = f"10.9.0.{10 + len(self.addresses)}"
        run_shell(
            f"ip netns add {name} && ip link add name v{name} mtu 9000 type veth peer name eth0 mtu 9000 "
            f"netns {name} && "
            f"ip link set v{name} up && ip address add 10.9.0.1 peer {address} dev v{name} && ip -n {name} -batch -",
            f"link set lo up\nlink set eth0 up\naddress add {address} peer 10.9.0.1 dev eth0\nroute add "
            "default via 10.9.0.1\n",
        )

    def define_server(self, rack):
        with self.lock:
            name = f"{rack}s{sum(get_rack(host) == rack for host in self.addresses)}"
            self.create_host(name)
            self.ports[name] = 17000
            self.servers.append(name)
            return name

    def get_environment(self):
        addresses = [
            f"{self.addresses[name]}:{self.ports[name]}"
            for name in sorted(self.servers, key=lambda name: name not in self.processes)
        ]
        return {**self.environment, "FEDPOOL_JOIN": ",".join(addresses)} if addresses else self.environment

    def start_process(self, name, *arguments):
        with self.lock, open(f"{self.log_directory}/{name}.log", "ab") as log_file:
            log_file.write(f"=== started at {get_time():.1f} s\n".encode())
            log_file.flush()
            self.processes[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{name}", self.binary, *map(str, arguments)],
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                env=self.get_environment(),
            )

    def start_servers(self, names):
        for name in list(names):
            self.start_process(
                name,
                "server",
                "run",
                "--name",
                name,
                "--rack",
                get_rack(name),
                "--listen",
                f"{self.addresses[name]}:{self.ports[name]}",
                "--data-dir",
                f"{WORK_DIRECTORY}/{name}",
                "--capacity",
                f"{self.capacity_mib}MiB",
                "--iops",
                self.iops,
                "--bandwidth",
                "200MiB/s",
                "--latency",
                "200us",
                "--emulate-device",
                "--busy-poll",
                "0",
                "--slowdown-file",
                f"{WORK_DIRECTORY}/{name}.slowdown",
            )

    def start_gateway(self, name):
        if name not in self.addresses:
            self.create_host(name)
        if os.path.exists(get_socket_path(name)):
            os.unlink(get_socket_path(name))
        self.start_process(
            name,
            "gateway",
            "run",
            "--name",
            name,
            "--nbd-socket",
            get_socket_path(name),
            "--serial-poll",
            "0",
            "--threads",
            "2",
        )
        wait_until(lambda: os.path.exists(get_socket_path(name)), 20, 0.05)

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        with self.lock:
            processes = {name: self.processes.pop(name) for name in names if name in self.processes}
            for name, process in processes.items():
                try:
                    with open(f"/proc/{process.pid}/maps") as maps_file:
                        self.memory_files.setdefault(name, set()).update(
                            re.findall(r"/dev/shm/fedpool-\S+", maps_file.read())
                        )
                except OSError:
                    pass
            for name, process in processes.items():
                process.send_signal(signal_number)
                process.send_signal(signal.SIGCONT)
                self.paused.discard(name)
        for process in processes.values():
            process.wait(60)

    def erase_host_memory(self, names):
        """Deletes the shared memory of stopped servers, as a reboot of their hosts does."""
        for name in names:
            for path in self.memory_files.pop(name, ()):
                if os.path.exists(path):
                    os.unlink(path)

    def set_paused(self, names, is_paused):
        with self.lock:
            for name in names:
                if name in self.processes:
                    self.processes[name].send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
                    (self.paused.add if is_paused else self.paused.discard)(name)

    def set_slowdown(self, name, factor):
        with open(f"{WORK_DIRECTORY}/{name}.slowdown", "w") as slowdown_file:
            slowdown_file.write(str(factor))

    def set_cut(self, key, sources=(), destinations=(), is_one_way=False, match=""):
        """Drops the packets from sources to destinations, and back unless is_one_way. Empty lists remove the cut named
        key."""
        with self.lock:
            self.cuts.pop(key, None)
            if sources and destinations:
                sets = [
                    "{" + ",".join(self.addresses[name] for name in names) + "}" for names in (sources, destinations)
                ]
                self.cuts[key] = "".join(
                    f"ip saddr {first} ip daddr {second} {match} drop;"
                    for first, second in ([sets] if is_one_way else [sets, sets[::-1]])
                )
            run_shell(
                "nft -f -",
                "flush ruleset\ntable ip cuts { chain forward { type filter hook forward priority 0;"
                + "".join(self.cuts.values())
                + "\n}\n}\n",
            )

    def run_command(self, command, check=False, timeout_s=60):
        try:
            result = subprocess.run(
                [self.binary, *command.split()],
                text=True,
                capture_output=True,
                timeout=timeout_s,
                env=self.get_environment(),
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", f"timeout_s={timeout_s} expired")
        if check and result.returncode:
            raise RuntimeError(f"fedpool {command} exited with {result.returncode}: {result.stderr}")
        return result

    def get_json(self, command, default=None):
        result = self.run_command(command + " --json", timeout_s=30)
        return json.loads(result.stdout) if result.returncode == 0 else default

    def get_rack_servers(self, *racks):
        return [name for name in self.servers if get_rack(name) in racks]

    def get_data_file(self, name):
        return max((entry.path for entry in os.scandir(f"{WORK_DIRECTORY}/{name}")), key=os.path.getsize)

    def scan_disks(self, names):
        """Pauses all servers. Returns (time, {(volume_number, block_index): {write_id of the first cell: servers}}).
        Freed copies count too."""
        headers = {}
        with self.lock:
            running = [name for name in self.servers if name in self.processes and name not in self.paused]
            scan_time = get_time()
            self.set_paused(running, True)
            time.sleep(0.02)
            for name in names:
                if os.path.isdir(f"{WORK_DIRECTORY}/{name}") and os.listdir(f"{WORK_DIRECTORY}/{name}"):
                    headers[name] = read_block_headers(self.get_data_file(name))
            end_time = get_time()
            self.set_paused(running, False)
        holders = {}
        for name, (first_words, second_words) in headers.items():
            for first, second in zip(first_words, second_words, strict=False):
                if first >> 32 == MAGIC:
                    holders.setdefault((second & 0xFFFFFFFF, second >> 32), {}).setdefault(
                        first & 0xFFFFFFFF ^ CELL_KEYS[0], set()
                    ).add(name)
        return (scan_time, end_time), holders


def read_block_headers(path):
    first_words, second_words = [], []
    with open(path, "rb") as data_file, mmap.mmap(data_file.fileno(), 0, prot=mmap.PROT_READ) as mapping:  # noqa: SIM117
        with memoryview(mapping) as view, view.cast("Q") as words:
            end = 0
            while True:
                try:
                    begin = os.lseek(data_file.fileno(), end, os.SEEK_DATA)
                except OSError:
                    break
                end = os.lseek(data_file.fileno(), begin, os.SEEK_HOLE)
                first_words += words[begin // 8 : end // 8 : 512].tolist()
                second_words += words[begin // 8 + 1 : end // 8 : 512].tolist()
    return first_words, second_words


def get_rack(server_name):
    return server_name.split("s")[0]


def get_socket_path(gateway_name):
    return f"{WORK_DIRECTORY}/{gateway_name}.sock"


def run_in_namespaces(main_function):
    """Exits with the result of main_function, or 2 on an exception. The exit of PID 1 ends all processes and frees the
    disks."""
    if os.getpid() != 1:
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
    signal.signal(signal.SIGTERM, lambda *_: os._exit(2))
    exit_code = 2
    try:
        run_shell(
            f"mount -t tmpfs -o size=3g tmpfs /dev/shm && mount -t tmpfs tmpfs /run && mkdir {WORK_DIRECTORY} "
            "&& ip link set lo up && "
            "echo 1 > /proc/sys/net/ipv4/ip_forward"
        )
        exit_code = main_function()
    except BaseException:
        traceback.print_exc()
    log_message("RESULT:", ["PASS", "FAIL", "SETUP ERROR"][exit_code])
    os._exit(exit_code)
