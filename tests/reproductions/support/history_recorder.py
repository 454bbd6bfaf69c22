"""Records NBD requests, faults, status samples and disk scans of a fleet under overlapping faults."""

import contextlib
import errno
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import threading
import time
import traceback

from history_support import (
    BLOCK_SIZE,
    BLOCK_STATUS,
    CELL_OFFSETS,
    MAGIC,
    MIB,
    RANDOM_BYTES,
    READ,
    TRIM,
    WORK_DIRECTORY,
    WRITE,
    WRITE_ZEROES,
    Fleet,
    NbdClient,
    decode_block,
    get_rack,
    get_socket_path,
    get_time,
    log_message,
    make_block,
    run_shell,
    wait_until,
)

COMMAND_CODES = {"read": READ, "write": WRITE, "trim": TRIM, "zero": WRITE_ZEROES, "status": BLOCK_STATUS}
COMMAND_WEIGHTS = {"read": 34, "write": 50, "trim": 6, "zero": 5, "status": 5}
SCRATCH_MIB = 2
# --spread leaves unwritten gaps between segments of this many blocks. Only trims and write-zeroes span the gaps.
SEGMENT_BLOCK_COUNT = 64
HEAL_TIMEOUT_S = 120


class RecordFile:
    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def add_entry(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps({"kind": kind, **fields}) + "\n")
            self.file.flush()


def get_cell_offset(cell):
    return cell // 8 * BLOCK_SIZE + CELL_OFFSETS[cell % 8]


class Load:
    """The clients of one pool, in a process of their own."""

    def __init__(self, options, pool, volume_number, gateways, stop_event):
        self.options, self.pool, self.volume_number, self.gateways, self.stop_event = (
            options,
            pool,
            volume_number,
            gateways,
            stop_event,
        )
        self.block_count, self.write_ids = options.volume_mib * 256, itertools.count(1)
        self.record = RecordFile(f"{options.output_directory}/requests-{pool}.jsonl")

    def choose_gateway(self, generator):
        """The set of gateways in use changes every 7 s, and is often a single one."""
        phase = random.Random(f"{self.options.seed}:{self.pool}:{int(get_time() / 7)}")
        return generator.choice(phase.sample(self.gateways, phase.choice([1, 1, 2, len(self.gateways)])))

    def draw_request(self, generator, is_read_only):
        command = (
            generator.choices(["read", "status"], [9, 1])[0]
            if is_read_only
            else generator.choices(*zip(*COMMAND_WEIGHTS.items(), strict=False))[0]
        )
        kind = generator.random()
        if kind < 0.45:  # Hot blocks on both sides of stripe boundaries.
            block_index = generator.randrange(1, 7) * 176 + generator.randrange(-3, 3)
        elif kind < 0.7:
            block_index = int(generator.paretovariate(0.5)) * 37 % (self.block_count // 2)
        elif kind < 0.9:
            block_index = generator.randrange(self.block_count * 3 // 4)
        else:  # A frontier that advances through blocks that were never written.
            block_index = self.block_count * 3 // 4 + (int(get_time() * 3) + generator.randrange(3)) % (
                self.block_count // 4
            )
            if not is_read_only and generator.random() < 0.4:
                command = generator.choice(["trim", "zero"])
        if generator.random() < 0.3:
            begin = block_index * 8 + generator.randrange(8)
            end = begin + generator.randint(1, 12)
        else:
            begin = block_index * 8
            end = (
                begin
                + 8
                * generator.choices(
                    [1, 2, 4, 20, 70, 300], [700, 130, 130, 30, 6, 15 if command in ("trim", "zero") else 1]
                )[0]
            )
        if command == "status":
            begin, end = begin // 8 * 8, (end + 7) // 8 * 8
        if self.options.spread > 1 and command not in ("trim", "zero"):
            end = min(end, (block_index // SEGMENT_BLOCK_COUNT + 1) * SEGMENT_BLOCK_COUNT * 8)
        return command, begin, min(end, self.block_count * 8)

    def get_gap_bytes(self, cell):
        return cell // 8 // SEGMENT_BLOCK_COUNT * (self.options.spread - 1) * SEGMENT_BLOCK_COUNT * BLOCK_SIZE

    def decode_reply(self, command, begin, end, data):
        first_block, end_block = begin // 8, (end + 7) // 8
        if command == "status":
            values = [0 if flags & 2 else None for length, flags in data for _ in range(length // BLOCK_SIZE)]
            return values + [None] * (end_block - first_block - len(values))
        data = bytes(CELL_OFFSETS[begin % 8]) + data + bytes(end_block * BLOCK_SIZE - get_cell_offset(end))
        return [
            decode_block(self.volume_number, first_block + index, data[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE])
            for index in range(end_block - first_block)
        ]

    def run_batch(self, clients, gateway, requests, timeout_s=90):
        """Sends `requests` concurrently. Closes the connection after timeout_s without a reply. Returns whether all
        succeeded."""
        entries, is_ok = {}, True
        try:
            if gateway not in clients:
                clients[gateway] = NbdClient(get_socket_path(gateway), f"{self.pool}/v", min(max(timeout_s, 2), 30))
            client = clients[gateway]
            client.socket.settimeout(timeout_s)
            for command, begin, end in requests:
                write_id, payload, offset = 0, b"", get_cell_offset(begin) + self.get_gap_bytes(begin)
                length = get_cell_offset(end) + self.get_gap_bytes(end - 1) - offset
                if command == "write":
                    write_id = next(self.write_ids)
                    payload = b"".join(
                        make_block(self.volume_number, index, write_id) for index in range(begin // 8, (end + 7) // 8)
                    )
                    payload = payload[offset % BLOCK_SIZE : offset % BLOCK_SIZE + length]
                entries[client.next_cookie + 1] = {
                    "pool": self.pool,
                    "gateway": gateway,
                    "command": command,
                    "cells": [begin, end],
                    "id": write_id,
                    "start": get_time(),
                }
                client.send_request(
                    COMMAND_CODES[command], offset, length, payload, 8 if command == "status" and begin // 8 % 2 else 0
                )
            while entries:
                cookie, error, data = client.receive_reply()
                entry = {**entries.pop(cookie), "end": get_time(), "result": errno.errorcode[error] if error else "ok"}
                if not error and entry["command"] in ("read", "status"):
                    entry["values"] = self.decode_reply(entry["command"], *entry["cells"], data)
                is_ok &= not error
                self.record.add_entry("request", **entry)
        except OSError as error:
            if gateway in clients:
                clients.pop(gateway).close()
            for entry in entries.values():
                self.record.add_entry(
                    "request",
                    **entry,
                    end=get_time(),
                    result="abandoned" if isinstance(error, TimeoutError) else "closed",
                )
            time.sleep(0 if entries else 0.1)
            return False
        return is_ok

    def run_client(self, index):
        generator, clients = random.Random(f"{self.options.seed}:{self.pool}:{index}"), {}
        is_read_only, timeout_s = [
            (False, 90),
            (False, 90),
            (False, 2),
            (False, 0.3),
            (True, 90),
            (True, 1),
            (True, 90),
        ][index]
        while not self.stop_event.is_set():
            requests = [self.draw_request(generator, is_read_only) for _ in range(generator.randint(1, 4))]
            if not is_read_only and generator.random() < 0.05:
                begin, end = requests[0][1:]
                end = min(end, (begin // 8 // SEGMENT_BLOCK_COUNT + 1) * SEGMENT_BLOCK_COUNT * 8)
                requests += [(generator.choice(["write", "write", "trim"]), begin, end) for _ in range(3)]
            self.run_batch(clients, self.choose_gateway(generator), requests, timeout_s)
            time.sleep(generator.expovariate(self.options.rate / 7 / 2.5))

    def read_volume(self, clients, choose_gateway, delay_s):
        start = get_time()
        for block_index in range(0, self.block_count, 64):
            if not self.run_batch(clients, choose_gateway(), [("read", block_index * 8, (block_index + 64) * 8)]):
                return
            time.sleep(delay_s)
        self.record.add_entry("sweep", pool=self.pool, start=start, end=get_time())

    def run_clients(self):
        clients, generator = {}, random.Random(self.options.seed)
        for block_index in range(0, self.block_count * (4 if self.options.full else 2) // 4, 64):
            self.run_batch(clients, self.gateways[0], [("write", block_index * 8, (block_index + 64) * 8)])
        threads = [threading.Thread(target=self.run_client, args=(index,)) for index in range(7)]
        for thread in threads:
            thread.start()
        while not self.stop_event.is_set():
            self.read_volume(clients, lambda: self.choose_gateway(generator), 8 * 64 / self.block_count)
        for thread in threads:
            thread.join()
        for gateway in self.gateways:
            self.read_volume({}, lambda: gateway, 0)


class Recorder:
    def __init__(self, options):
        self.options, self.generator = options, random.Random(options.seed)
        self.record = RecordFile(f"{options.output_directory}/events.jsonl")
        self.record.add_entry("shape", rack_count=options.racks, options=vars(options))
        self.copies = {f"p{index}c{copies}": copies for index, copies in enumerate(options.copies)}
        self.fleet = Fleet(
            options.binary,
            options.racks,
            options.servers_per_rack,
            3,
            options.disk_mib,
            log_directory=options.output_directory + "/logs",
            log_level=options.log_level,
        )
        for pool, copies in self.copies.items():
            self.fleet.run_command(
                f"pool create {pool} --capacity {options.volume_mib * options.spread + SCRATCH_MIB}MiB --iops "
                f"{options.iops} --p99 {options.p99} --copies {copies}",
                check=True,
            )
            self.fleet.run_command(
                f"volume create {pool}/v --size {options.volume_mib * options.spread}MiB", check=True
            )
        self.pools, self.reserved, self.retired, self.copy_ranges = [], set(), [], {}
        self.is_sampling, self.has_damaged_disk, self.has_old_disk, self.has_empty_disk = True, False, False, False

    def add_finding(self, severity, promise, text):
        log_message(severity.upper(), promise, text)
        self.record.add_entry("finding", severity=severity, promise=promise, text=text, time=get_time())

    def run_command(self, command, timeout_s=40):
        result = self.fleet.run_command(command, timeout_s=timeout_s)
        log_message(
            f"  $ {command} -> {result.returncode}", (result.stderr if result.returncode else "").strip()[-200:]
        )
        return result.returncode == 0

    def sample_status(self):
        while self.is_sampling:
            start = get_time()
            pools, servers = self.fleet.get_json("pool list", []), self.fleet.get_json("server list", [])
            self.pools = pools or self.pools
            self.record.add_entry("sample", start=start, end=get_time(), pools=pools, servers=servers)
            with self.fleet.lock:
                for name, process in list(self.fleet.processes.items()):
                    if (
                        process.poll() is not None
                        and name in self.fleet.servers + self.fleet.gateways
                        and name not in self.retired
                    ):
                        self.add_finding(
                            "broken", "crash", f"{name} exited with {self.fleet.processes.pop(name).returncode}"
                        )
            time.sleep(1)

    def scan_disks(self, is_healthy):
        (start, end), holders = self.fleet.scan_disks(
            sorted(set(self.fleet.servers + ([] if is_healthy else self.retired)))
        )
        pools = list(self.copies)
        listed = {pool: {} for pool in pools}
        for (volume_number, block_index), versions in holders.items():
            for write_id in sorted(versions)[-2:] if volume_number < len(pools) else ():
                listed[pools[volume_number]][f"{block_index}:{write_id}"] = sorted(versions[write_id])
        copies = (
            self.copies
            if is_healthy
            else {
                pool: bounds[0] - (self.has_old_disk or self.has_empty_disk)
                for pool, bounds in self.copy_ranges.items()
            }
        )
        self.record.add_entry("scan", start=start, end=end, is_healthy=is_healthy, copies=copies, holders=listed)

    def reserve_servers(self, generator, scope=None):
        """Returns servers that no other process fault of this moment uses."""
        scope = scope or generator.choice(["one", "one", "two", "rack", "rack", "rack", "manager"])
        with self.fleet.lock:
            free = [name for name in self.fleet.servers if name not in self.reserved]
            if scope == "manager":
                names = [name for name in free if name in {pool["manager"] for pool in self.pools}][:2]
            elif scope == "rack":
                rack = f"r{generator.randrange(self.options.racks)}"
                names = [name for name in free if get_rack(name) == rack]
            else:
                names = generator.sample(free, min(len(free), {"one": 1, "two": 2, "all": len(free)}[scope]))
            self.reserved.update(names)
            return names

    @contextlib.contextmanager
    def record_fault(self, name, release=(), **fields):
        start = get_time()
        log_message("start", name, fields)
        try:
            yield
        finally:
            self.reserved.difference_update(release)
            log_message("end  ", name, fields.get("servers", ""))
            self.record.add_entry("fault", name=name, start=start, end=get_time(), **fields)

    def inject_restart(self, generator, duration_s, is_reboot=False, scope=None):
        names, is_reboot = self.reserve_servers(generator, scope), is_reboot and self.allows_reboots
        signal_number = generator.choice([signal.SIGKILL] * 3 + [signal.SIGTERM])
        with self.record_fault(
            "reboot" if is_reboot else "restart",
            names,
            servers=names,
            is_silent=True,
            loses_memory=is_reboot,
            signal=int(signal_number),
        ):
            self.fleet.stop_processes(names, signal_number)
            time.sleep(duration_s)
            if is_reboot:
                self.fleet.erase_host_memory(names)
            self.fleet.start_servers(names)

    def inject_reboot(self, generator, duration_s):
        self.inject_restart(generator, duration_s, True)

    def inject_power_loss(self, generator, duration_s):
        self.inject_restart(generator, min(duration_s, 2), generator.random() < 0.7, "all")

    def inject_pause(self, generator, duration_s):
        names = self.reserve_servers(generator)
        with self.record_fault("pause", names, servers=names, is_silent=True):
            self.fleet.set_paused(names, True)
            time.sleep(duration_s)
            self.fleet.set_paused(names, False)

    def inject_slow_disk(self, generator, duration_s):
        names = self.reserve_servers(generator)
        with self.record_fault("slow_disk", names, servers=names):
            for name in names:
                self.fleet.set_slowdown(name, generator.choice([30, 300, 3000]))
            time.sleep(duration_s)
            for name in names:
                self.fleet.set_slowdown(name, 1)

    def hold_cut(self, name, duration_s, sources, destinations, is_one_way, **fields):
        key = object()
        with self.record_fault(
            name,
            is_partition=True,
            sources=sources,
            destination_count=len(destinations),
            is_one_way=is_one_way,
            **fields,
        ):
            self.fleet.set_cut(key, sources, destinations, is_one_way)
            time.sleep(duration_s)
            self.fleet.set_cut(key)

    def choose_servers(self, generator, max_rack_count=1):
        if generator.random() < 0.3:
            return generator.sample(self.fleet.servers, generator.randint(1, 2))
        return self.fleet.get_rack_servers(
            *(f"r{rack}" for rack in generator.sample(range(self.options.racks), generator.randint(1, max_rack_count)))
        )

    def inject_isolation(self, generator, duration_s):
        names = self.choose_servers(generator)
        sides = [names, [name for name in self.fleet.servers + self.fleet.gateways if name not in names]]
        generator.shuffle(sides)
        self.hold_cut("isolation", duration_s, *sides, generator.random() < 0.4, servers=names)

    def inject_split(self, generator, duration_s):
        names, gateway = self.choose_servers(generator, self.options.racks // 2), generator.choice(self.fleet.gateways)
        others = [name for name in self.fleet.servers + self.fleet.gateways if name not in [*names, gateway]]
        self.hold_cut("split", duration_s, [*names, gateway], others, False, servers=names, gateways=[gateway])

    def inject_server_cut(self, generator, duration_s):
        names = self.choose_servers(generator, 2)
        others = [
            name
            for name in (self.choose_servers(generator, 2) if generator.random() < 0.5 else self.fleet.servers)
            if name not in names
        ]
        self.hold_cut("server_cut", duration_s, names, others, generator.random() < 0.3)

    def inject_gateway_cut(self, generator, duration_s):
        names, gateway = self.choose_servers(generator, self.options.racks - 1), generator.choice(self.fleet.gateways)
        sides = [[gateway], names]
        generator.shuffle(sides)
        self.hold_cut("gateway_cut", duration_s, *sides, generator.random() < 0.5, servers=names, only_gateway=gateway)

    def inject_gateway_fault(self, generator, duration_s):
        with self.fleet.lock:
            names = [name for name in generator.sample(self.fleet.gateways, 3) if name not in self.reserved][:1]
            self.reserved.update(names)
        mode = generator.choice(["kill", "kill", "terminate", "pause", "pause"])
        with self.record_fault("gateway_" + mode, names, gateways=names):
            if mode == "pause":
                self.fleet.set_paused(names, True)
                time.sleep(duration_s)
                self.fleet.set_paused(names, False)
            else:
                self.fleet.stop_processes(names, signal.SIGKILL if mode == "kill" else signal.SIGTERM)
                time.sleep(min(duration_s, 3))
                for name in names:
                    self.fleet.start_gateway(name)

    def inject_failed_writes(self, generator, duration_s):
        """Lets writes reach only some servers, kills the gateways, and hides those servers from the new gateways."""
        with self.fleet.lock:
            gateways = [name for name in self.fleet.gateways if name not in self.reserved]
            self.reserved.update(gateways)
        names, key = self.choose_servers(generator, max(1, self.options.racks // 2)), object()
        with self.record_fault("failed_writes", gateways, gateways=gateways, is_partition=True, holders=names):
            self.fleet.set_cut(key, gateways, [name for name in self.fleet.servers if name not in names])
            time.sleep(generator.uniform(0.05, 0.4))
            self.fleet.stop_processes(gateways)
            for name in gateways:
                run_shell(f"ip netns exec {name} ss --kill --tcp state all > /dev/null 2>&1 || true")
            self.fleet.set_cut(
                key, self.fleet.gateways + (self.fleet.servers if generator.random() < 0.3 else []), names
            )
            for name in gateways:
                self.fleet.start_gateway(name)
        with self.record_fault("hidden_holders", servers=names, is_partition=True):
            time.sleep(duration_s)
            self.fleet.set_cut(key)

    def inject_maintenance(self, generator, duration_s):
        rack = f"r{generator.randrange(self.options.racks)}"
        with self.record_fault("maintenance", rack=rack):
            self.pending_commands.append(f"server maintenance --cancel --rack {rack}")
            self.run_command(f"server maintenance --rack {rack} --duration {duration_s + 3}s", 15)

    def inject_target_change(self, generator, duration_s):
        pool = generator.choice(list(self.copies))
        capacity_mib = self.options.volume_mib * self.options.spread + SCRATCH_MIB
        with self.record_fault("target_change", moves_data=True, pools=[pool]):
            self.pending_commands.append(f"pool set {pool} --iops {self.options.iops} --capacity {capacity_mib}MiB")
            self.run_command(
                f"pool set {pool} --iops {generator.choice([1000, 6000, 15000, 60000])} --capacity "
                f"{capacity_mib * generator.choice([1, 2, 8, 30])}MiB",
                20,
            )

    def replace_server(self, name):
        """Repeats `server remove` until it succeeds, and starts a new server in the same rack."""
        replacement = self.fleet.define_server(get_rack(name))
        self.reserved.add(replacement)
        self.fleet.start_servers([replacement])
        self.reserved.discard(replacement)
        self.retired.append(name)
        self.fleet.servers.remove(name)

        def try_removal():
            if self.run_command(f"server remove {name}"):
                return True
            self.fleet.run_command(f"server drain {name}")  # Another fault may have cancelled the drain.
            return False

        if not wait_until(try_removal, 90, 3):
            self.add_finding("lead", "O3", f"server remove {name} failed for 90 s")
        self.fleet.stop_processes([name])

    def inject_drain(self, generator, duration_s):
        names = self.choose_servers(generator)
        with self.record_fault("drain", moves_data=True, drained=names):
            if not self.run_command("server drain " + " ".join(names), 15):
                self.pending_commands.append("server drain --cancel " + " ".join(names))
                return
            time.sleep(duration_s)
            self.pending_commands.append("server drain --cancel " + " ".join(names))
            self.run_command("server drain --cancel " + " ".join(names), 15)

    def inject_retirement(self, generator, duration_s):
        names = self.reserve_servers(generator, "one")
        with self.record_fault("retirement", names, moves_data=True, drained=names):
            for name in names:
                if self.run_command(f"server drain {name} --wait", duration_s + 5):
                    self.replace_server(name)
                else:
                    self.pending_commands.append(f"server drain --cancel {name}")

    def claim_damaged_disk(self):
        with self.fleet.lock:
            was_damaged, self.has_damaged_disk = self.has_damaged_disk, True
            return not was_damaged

    def inject_destruction(self, generator, duration_s):
        if not self.claim_damaged_disk():
            return
        names = self.reserve_servers(generator, generator.choice(["one", "rack"]))
        with self.record_fault("destruction", names, servers=names, loses_memory=True, moves_data=True):
            self.fleet.stop_processes(names)
            time.sleep(duration_s)
            for name in names:
                self.replace_server(name)

    def inject_rack_loss(self, generator, duration_s):
        """Destroys one rack fewer than the lowest copy count, and blocks changes of the copy count for the rest of the
        episode."""
        with self.fleet.lock:
            racks = generator.sample(
                range(self.options.racks), min(bounds[0] for bounds in self.copy_ranges.values()) - 1
            )
            names = self.fleet.get_rack_servers(*(f"r{rack}" for rack in racks))
            if self.reserved & {*names, *self.copies} or not self.claim_damaged_disk():
                return
            self.reserved.update(names, self.copies)
        with self.record_fault("rack_loss", names, servers=names, loses_memory=True, moves_data=True):
            self.fleet.stop_processes(names)
            time.sleep(duration_s)
            for name in names:
                self.fleet.servers.remove(name)
                self.retired.append(name)
            self.fleet.start_servers([self.fleet.define_server(get_rack(name)) for name in names])
            if not wait_until(lambda: self.run_command("server remove " + " ".join(names)), 90, 3):
                self.add_finding("lead", "O3", f"server remove {names} failed for 90 s")

    def inject_old_disk(self, generator, duration_s):
        if not self.claim_damaged_disk():
            return
        names, self.has_old_disk, is_reboot = self.reserve_servers(generator, "one"), True, generator.random() < 0.5
        for name in names:
            with self.fleet.lock:
                self.fleet.set_paused(names, True)
                run_shell(f"cp --sparse=always {self.fleet.get_data_file(name)} {WORK_DIRECTORY}/backup")
                self.fleet.set_paused(names, False)
            time.sleep(min(duration_s, 12))
            with self.record_fault("old_disk", names, servers=names, loses_memory=True, is_reboot=is_reboot):
                self.fleet.stop_processes(names)
                os.rename(f"{WORK_DIRECTORY}/backup", self.fleet.get_data_file(name))
                self.fleet.erase_host_memory(names if is_reboot else [])
                self.fleet.start_servers(names)

    def inject_empty_disk(self, generator, duration_s):
        if not self.claim_damaged_disk():
            return
        names = self.reserve_servers(generator, "one")
        with self.record_fault("empty_disk", names, servers=names, loses_memory=True, moves_data=True):
            self.fleet.stop_processes(names)
            self.has_empty_disk = True
            for name in names:
                shutil.rmtree(f"{WORK_DIRECTORY}/{name}")
            time.sleep(min(duration_s, 3))
            self.fleet.start_servers(names)

    def inject_corruption(self, generator, duration_s):
        """Damages tenant blocks of one fixed server. The damage outlasts the episode, so use no other disk fault in the
        same run."""
        with self.fleet.lock, self.record_fault("corruption", loses_memory=True):
            if "r0s0" in self.fleet.servers:
                with open(self.fleet.get_data_file("r0s0"), "r+b", buffering=0) as data_file:
                    block_count = os.fstat(data_file.fileno()).st_size // BLOCK_SIZE
                    for index in generator.sample(range(block_count), block_count // 20):
                        if os.pread(data_file.fileno(), 4, index * BLOCK_SIZE + 4) == MAGIC.to_bytes(4, "little"):
                            os.pwrite(data_file.fileno(), b"damage", index * BLOCK_SIZE + 2000)

    def inject_port_change(self, generator, duration_s):
        names = self.reserve_servers(generator)
        with self.record_fault("port_change", names, servers=names, is_silent=True):
            self.fleet.stop_processes(names)
            time.sleep(duration_s)
            self.fleet.ports.update({name: self.fleet.ports[name] + 1 for name in names})
            self.fleet.start_servers(names)

    def inject_copy_change(self, generator, duration_s):
        with self.fleet.lock:
            pools = [pool for pool in self.copies if pool not in self.reserved]
            pools = generator.sample(pools, min(len(pools), 2))
            self.reserved.update(pools)
        with self.record_fault("copy_change", pools, moves_data=True, pools=pools):
            for _step in range(generator.randint(1, 3)):
                for pool in pools:
                    copies = generator.choice(
                        [count for count in range(2, min(self.options.racks, 5) + 1) if count != self.copies[pool]]
                    )
                    self.copies[pool], self.copy_ranges[pool] = (
                        copies,
                        [min(copies, self.copy_ranges[pool][0]), max(copies, self.copy_ranges[pool][1])],
                    )
                    self.pending_commands.append(f"pool set {pool} --copies {copies}")
                    self.run_command(self.pending_commands[-1], 20)
                time.sleep(generator.choice([0.05, 0.3, 1, duration_s / 3]))

    def inject_volume_churn(self, generator, duration_s):
        pool, volume = generator.choice(list(self.copies)), f"scratch{generator.getrandbits(24)}"
        with self.record_fault("volume_churn"):
            self.pending_commands.append(f"volume delete {pool}/{volume} --force")
            if self.run_command(f"volume create {pool}/{volume} --size {SCRATCH_MIB}MiB", 20):
                with (
                    contextlib.suppress(OSError),
                    contextlib.closing(
                        NbdClient(get_socket_path(generator.choice(self.fleet.gateways)), f"{pool}/{volume}", 30)
                    ) as client,
                ):
                    error, data = client.run_request(READ, 0, SCRATCH_MIB * MIB)
                    if not error and data != bytes(SCRATCH_MIB * MIB):
                        self.add_finding("broken", "D6", f"the new volume {pool}/{volume} is not zero")
                    client.run_request(WRITE, 0, MIB, RANDOM_BYTES[:MIB])
                self.run_command(f"volume delete {pool}/{volume} --force", 20)

    def probe_pools(self):
        """Returns whether a new connection to each pool can read the whole volume."""
        for pool in self.copies:
            try:
                with contextlib.closing(
                    NbdClient(get_socket_path(self.generator.choice(self.fleet.gateways)), f"{pool}/v", 5)
                ) as client:
                    if any(
                        client.run_request(READ, offset * MIB * self.options.spread, MIB)[0]
                        for offset in range(self.options.volume_mib)
                    ):
                        return False
            except OSError:
                return False
        return True

    def inject_outage(self, generator, _):
        """Keeps a minority of the racks absent while short faults hit the others, and until reads succeed or have
        failed for 45 s."""
        rack_count = generator.randint(1, max(1, (min(self.copies.values()) - 1) // 2))
        names = self.fleet.get_rack_servers(
            *(f"r{rack}" for rack in generator.sample(range(self.options.racks), rack_count))
        )
        self.reserved.update(names)
        mode, key, lead_time_s, span_s = (
            generator.choice(["kill", "kill", "isolate"]),
            object(),
            generator.choice([0, 0, 2]),
            generator.choice([1, 7, 7, 10]),
        )
        self.allows_reboots = (
            min(self.copies.values()) > 2
        )  # With two copies, a reboot beside an absent rack is a documented exception.
        threads = [
            threading.Thread(
                target=self.run_fault,
                args=(
                    generator.choice(self.options.outage_faults),
                    generator.random(),
                    generator.uniform(0, span_s + lead_time_s),
                    generator.choice([0.1, 0.5, 1, 2]),
                ),
            )
            for _ in range(generator.randint(1, 5))
        ]
        for thread in threads:
            thread.start()
        time.sleep(lead_time_s)
        with self.record_fault(
            "outage_" + mode, names, servers=names, is_silent=mode == "kill", is_partition=mode != "kill"
        ):
            if mode == "kill":
                self.fleet.stop_processes(names)
            else:
                self.fleet.set_cut(key, names, [name for name in self.fleet.addresses if name not in names])
            for thread in threads:
                thread.join()
            if not wait_until(self.probe_pools, 45):
                self.add_finding(
                    "lead",
                    "B6/A6",
                    f"reads fail 45 s after the last fault with only {names} absent: "
                    + str(
                        [
                            (pool["name"], pool["state"], pool["manager"], pool["voters"], pool["reasons"])
                            for pool in self.pools
                        ]
                    ),
                )
            elif not wait_until(
                lambda: all(pool["manager"] for pool in self.fleet.get_json("pool list", [{"manager": None}])), 30, 1
            ):
                self.add_finding(
                    "lead",
                    "A5/A9",
                    f"no manager after 30 s with only {names} absent: "
                    + str([(pool["name"], pool["manager"], pool["voters"]) for pool in self.pools]),
                )
            if mode == "kill":
                self.fleet.erase_host_memory(names)
                self.fleet.start_servers(names)
            else:
                self.fleet.set_cut(key)

    def run_fault(self, name, seed, delay_s, duration_s):
        time.sleep(delay_s)
        try:
            getattr(self, "inject_" + name)(random.Random(seed), duration_s)
        except Exception:
            self.add_finding("error", "harness", traceback.format_exc())

    def is_healthy(self):
        pools = self.fleet.get_json("pool list", [])

        def is_redundant(pool):
            return all(
                reason.startswith("the p99 is missed") for reason in pool["reasons"]
            )  # A loaded host misses a tight p99.

        return len(pools) == len(self.copies) and all(
            is_redundant(pool)
            and (not pool["move_count"] or pool["reasons"])
            and pool["target"]["copies"] == self.copies[pool["name"]]
            for pool in pools
        )

    def run_episode(self):
        """Runs overlapping faults, then waits until all pools are healthy. Returns False if they do not recover."""
        start, generator = get_time(), self.generator
        self.copy_ranges = {pool: [copies, copies] for pool, copies in self.copies.items()}
        self.pending_commands, self.has_damaged_disk, self.has_old_disk, self.has_empty_disk = [], False, False, False
        self.allows_reboots = True
        self.reserved.clear()
        is_rapid = generator.random() < self.options.rapid_fraction
        log_message("== episode")
        threads = [
            threading.Thread(
                target=self.run_fault,
                args=(
                    generator.choice(self.options.faults),
                    generator.random(),
                    *(
                        (generator.uniform(0, 20), generator.choice([0.2, 1, 2, 3, 6, 9]))
                        if is_rapid
                        else (generator.uniform(0, 9), generator.choice([3, 10, 30, 38, 38]))
                    ),
                ),
            )
            for _ in range(generator.randint(10, 20) if is_rapid else generator.randint(2, 4))
        ]
        if generator.random() < self.options.outage_fraction:
            threads = [
                threading.Thread(target=self.run_fault, args=("outage", generator.random(), generator.uniform(0, 4), 0))
            ]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            wait_until(lambda: not any(thread.is_alive() for thread in threads), generator.uniform(3, 10), 0.2)
            self.scan_disks(False)
        for command in self.pending_commands:
            words = [word for word in command.split() if word not in self.retired]
            if words[-1] != "--cancel":
                wait_until(lambda: self.fleet.run_command(" ".join(words)).returncode == 0 or "delete" in words, 30, 1)
        for name in self.fleet.servers + self.fleet.gateways:
            if name not in self.fleet.processes:
                self.fleet.start_gateway(name) if name in self.fleet.gateways else self.fleet.start_servers([name])
        fault_end = get_time()
        time.sleep(2)
        is_recovered = wait_until(self.is_healthy, 25, 1)
        if (
            not is_recovered
            and not self.has_old_disk
            and any("server confirm" in reason for pool in self.pools for reason in pool["reasons"])
        ):
            self.add_finding("note", "W4", "the status asks for `server confirm`")
            self.run_command("server confirm --all")
            self.record.add_entry(
                "fault", name="unconfirmed", start=fault_end - 25, end=get_time(), gateways=self.fleet.gateways
            )
        is_recovered = is_recovered or wait_until(self.is_healthy, HEAL_TIMEOUT_S - 25, 1)
        log_message(f"== recovered={is_recovered} after {get_time() - fault_end:.1f} s")
        if is_recovered:
            self.scan_disks(True)
            for name in self.retired:
                shutil.rmtree(f"{WORK_DIRECTORY}/{name}", ignore_errors=True)
        else:
            self.add_finding(
                "lead" if self.options.full else "broken",
                "A4",
                f"not healthy {HEAL_TIMEOUT_S} s after the faults: "
                + str([(pool["name"], pool["state"], pool["reasons"], pool["move_count"]) for pool in self.pools]),
            )
            for pool in self.copies:
                with open(f"{self.options.output_directory}/logs/{pool}.events", "w") as events_file:
                    events_file.write(
                        self.fleet.run_command(f"pool show {pool}").stdout
                        + self.fleet.run_command(f"pool events {pool}").stdout
                    )
        self.record.add_entry(
            "episode", start=start, end=get_time(), copies=self.copy_ranges, recovery_s=get_time() - fault_end
        )
        return is_recovered

    def run_burst_episode(self, loads):
        """Alternates failed writes, reads and partitions on a few blocks of each shard. Few writes succeed, so a late
        one stays visible."""
        fleet, generator, start = self.fleet, self.generator, get_time()
        self.copy_ranges = {pool: [copies, copies] for pool, copies in self.copies.items()}
        connections = {load.pool: {} for load in loads}

        def send_requests(command, fraction, timeout_s):
            first_cell = 0
            if command == "write" and fraction < 1:
                command, first_cell = generator.choice([("write", 0)] * 4 + [("write", 3), ("trim", 0)])
            threads = [
                threading.Thread(
                    target=load.run_batch,
                    args=(
                        connections[load.pool],
                        "g0",
                        [
                            (command, index * 8 + first_cell, index * 8 + 8)
                            for index in range(0, load.block_count, load.block_count // 128 | 1)
                            if generator.random() < fraction
                        ],
                        timeout_s,
                    ),
                )
                for load in loads
            ]
            for thread in threads:
                thread.start()
            return lambda: [thread.join() for thread in threads]

        def isolate_servers(names):
            log_message("isolated:", names)
            fleet.set_cut(
                "servers",
                names,
                [
                    name
                    for name in fleet.addresses
                    if name not in names and (name in fleet.gateways or generator.random() < 0.9)
                ],
            )

        with self.record_fault("bursts", gateways=fleet.gateways, is_partition=True):
            send_requests("write", 1, 30)()
            for _ in range(14):
                step = generator.choice(
                    ["failed_write"] * 5
                    + ["isolation"] * 4
                    + ["write"] * 3
                    + [
                        name
                        for name in ("copy_change", "restart", "reboot", "drain", "gateway_cut")
                        if name in self.options.faults
                    ]
                    * 2
                )
                if step == "failed_write":
                    holders = generator.sample(fleet.servers, generator.choice([1, 1, 2]))
                    log_message("failed writes on", holders)
                    fleet.set_cut("gateway", ["g0"], [name for name in fleet.servers if name not in holders])
                    join_threads = send_requests("write", 0.6, 5)
                    time.sleep(generator.choice([0.05, 0.2]))
                    fleet.stop_processes(["g0"])
                    join_threads()
                    run_shell("ip netns exec g0 ss --kill --tcp state all > /dev/null 2>&1 || true")
                    isolate_servers(holders)
                    fleet.set_cut("gateway")
                    fleet.start_gateway("g0")
                elif step == "isolation":
                    isolate_servers(generator.sample(fleet.servers, generator.choice([0, 1, 1, 2])))
                elif step == "write":
                    log_message("writes")
                    send_requests("write", 0.3, 1)()
                elif step in ("restart", "reboot"):
                    names = generator.sample(fleet.servers, generator.choice([1, 1, len(fleet.servers)]))
                    with self.record_fault(step, servers=names, loses_memory=step == "reboot"):
                        fleet.stop_processes(names)
                        fleet.erase_host_memory(names if step == "reboot" else [])
                        fleet.start_servers(names)
                elif step == "drain":
                    self.run_command("server drain --cancel " + " ".join(fleet.servers), 2)
                    self.run_command("server drain " + generator.choice(fleet.servers), 2)
                elif step == "gateway_cut":
                    names = generator.sample(fleet.servers, 1)
                    log_message("gateway cut off from", names)
                    fleet.set_cut("gateway", ["g0"], names)
                else:
                    for pool in self.copies:
                        self.copies[pool] = copies = generator.choice([2, 3, min(4, self.options.racks)])
                        self.copy_ranges[pool] = [
                            min(copies, self.copy_ranges[pool][0]),
                            max(copies, self.copy_ranges[pool][1]),
                        ]
                        self.run_command(f"pool set {pool} --copies {copies}", 2)
                for _ in range(2):
                    send_requests("read", 1, generator.choice([0.3, 0.8]))()
            self.scan_disks(False)
            isolate_servers([])
            fleet.set_cut("gateway")
        wait_until(lambda: fleet.run_command("server drain --cancel " + " ".join(fleet.servers)).returncode == 0, 30)
        for pool, copies in self.copies.items():
            wait_until(lambda: fleet.run_command(f"pool set {pool} --copies {copies}").returncode == 0, 30)
        send_requests("read", 1, 40)()

        def describe_pools():
            return [
                (pool["name"], pool["reasons"], pool["moves"])
                for pool in fleet.get_json("pool list", [])
                if pool["reasons"] or pool["moves"]
            ]

        if not (is_recovered := wait_until(self.is_healthy, 75, 1)):
            self.add_finding("broken", "A4", f"not healthy 75 s after the faults: {describe_pools()}")
            send_requests("read", 1, 40)()
            log_message("20 s after further reads:", wait_until(self.is_healthy, 20, 1) or describe_pools())
        send_requests("read", 1, 40)()
        self.record.add_entry("episode", start=start, end=get_time(), copies=self.copy_ranges)
        return is_recovered

    def check_leaks(self):
        for pool in self.copies:
            self.run_command(f"pool delete {pool} --force")

        def list_leaks():
            return [
                server
                for server in self.fleet.get_json("server list", [])
                if server["used_bytes"] or any(server["granted"].values())
            ]

        if not wait_until(lambda: not list_leaks(), 90, 1):
            self.add_finding(
                "broken", "A4/A10/R11", f"grants or blocks remain 90 s after the deletion of all pools: {list_leaks()}"
            )

    def run_recording(self):
        if self.options.bursts:
            loads = [
                Load(self.options, pool, index, self.fleet.gateways, None) for index, pool in enumerate(self.copies)
            ]
            while get_time() < self.options.duration and self.run_burst_episode(loads):
                self.scan_disks(True)
            return self.fleet.stop_processes(list(self.fleet.processes))
        stop_event = multiprocessing.Event()
        loads = [
            multiprocessing.Process(target=Load(self.options, pool, index, self.fleet.gateways, stop_event).run_clients)
            for index, pool in enumerate(self.copies)
        ]
        for load in loads:
            load.start()
        threading.Thread(target=self.sample_status, daemon=True).start()
        time.sleep(4)
        is_recovered = True
        while is_recovered and get_time() < self.options.duration:
            is_recovered = self.run_episode()
        stop_event.set()
        for load in loads:
            load.join()
            assert load.exitcode == 0, f"a load process exited with {load.exitcode}"
        self.is_sampling = False
        if is_recovered:
            self.scan_disks(True)
            self.check_leaks()
        self.fleet.stop_processes(list(self.fleet.processes))
