"""Shared helpers of the data path reproductions. Extends loopback_fleet."""

import os
import signal
import subprocess
import sys
import time
import traceback

import nbd

from loopback_fleet import MIB, Fleet, count_values, log_message, make_block, send_requests

BLOCK_SIZE = 4096
IS_CONTROL = os.environ.get("CONTROL") == "1"


class SetupError(Exception):
    pass


def require_condition(condition, description):
    if not condition:
        raise SetupError(description)
    return condition


def run_main(main_function):
    """Exits with 0 if `main_function` returns true, with 1 if it returns false, and with 2 if it raises."""
    try:
        exit_code = 0 if main_function() else 1
    except Exception:
        traceback.print_exc()
        exit_code = 2
    log_message("RESULT:", ["PASS", "FAIL", "SETUP ERROR"][exit_code])
    sys.exit(exit_code)


class TrackedFleet(Fleet):
    """A Fleet that deletes the shared memory files of its own servers, and can emulate a reboot."""

    def __init__(self, *arguments, capacities=None, **options):
        self.memory_paths, self.capacities = {}, capacities or {}
        super().__init__(*arguments, **options)

    def start_servers(self, names):
        default_capacity = self.capacity
        for name in names:
            self.capacity = self.capacities.get(name, default_capacity)
            super().start_servers([name])
        self.capacity = default_capacity

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        for name in names:
            if name in self.processes and self.processes[name].poll() is None:
                with open(f"/proc/{self.processes[name].pid}/maps") as maps_file:
                    paths = {line.split()[-1] for line in maps_file}
                self.memory_paths.setdefault(name, set()).update(
                    path for path in paths if os.path.dirname(path) == "/dev/shm"
                )
        super().stop_processes(names, signal_number)

    def erase_host_memory(self, names):
        """Makes the next start of the stopped servers `names` a reboot."""
        for name in names:
            for path in self.memory_paths.pop(name, ()):
                if os.path.exists(path):
                    os.unlink(path)

    def clean_up(self):
        super().clean_up()
        self.erase_host_memory(list(self.memory_paths))

    def get_data_path(self, name):
        return max((entry.path for entry in os.scandir(f"{self.directory}/{name}")), key=os.path.getsize)

    def find_block_positions(self, name, contents):
        """Returns the byte offsets in the data file of server `name` at which the 4 KiB `contents` are stored."""
        positions = []
        with open(self.get_data_path(name), "rb", buffering=0) as data_file:
            position = 0
            while True:
                try:
                    position = os.lseek(data_file.fileno(), position, os.SEEK_DATA)
                except OSError:
                    return positions
                chunk = os.pread(data_file.fileno(), MIB + BLOCK_SIZE, position)
                index = chunk.find(contents)
                while 0 <= index < MIB:
                    positions.append(position + index)
                    index = chunk.find(contents, index + 1)
                position += MIB

    def corrupt_block(self, name, contents):
        """Overwrites 16 bytes of each stored copy of `contents` on server `name`. Returns the number of copies."""
        positions = self.find_block_positions(name, contents)
        with open(self.get_data_path(name), "r+b", buffering=0) as data_file:
            for position in positions:
                os.pwrite(data_file.fileno(), b"\xa5" * 16, position + 2000)
        return len(positions)

    def get_log_lines(self, name, pattern=""):
        with open(f"{self.directory}/logs/{name}.log") as log_file:
            return [line.rstrip() for line in log_file if pattern in line]


class EmulatedFleet(TrackedFleet):
    """Emulates each disk, so that stall_disk() can stop it."""

    def start_servers(self, names):
        for name in names:
            self.server_flags = ["--emulate-device", "--slowdown-file", f"{self.directory}/{name}.slowdown"]
            super().start_servers([name])

    def stall_disk(self, name):
        with open(f"{self.directory}/{name}.slowdown", "w") as slowdown_file:
            slowdown_file.write("100000000")


class RelocatingFleet(TrackedFleet):
    """Starts the servers in `data_directories` from those directories."""

    data_directories = {}  # noqa: RUF012

    def start_process(self, name, *arguments):
        default_directory = f"{self.directory}/{name}"
        super().start_process(
            name, *(self.data_directories.get(name, part) if part == default_directory else part for part in arguments)
        )

    def copy_data_directory(self, name):
        """Copies the data directory of the stopped server `name`, and uses the copy for its next starts."""
        self.data_directories[name] = f"{self.directory}/{name}_copy"
        subprocess.run(
            ["cp", "-a", "--sparse=always", f"{self.directory}/{name}", self.data_directories[name]], check=True
        )


def classify_blocks(handle, offsets):
    """Counts the blocks that have generation 2 ("ok"), have generation 1 ("previous_value"), or fail."""
    results = send_requests(handle, "read", 2, offsets)
    stale_offsets = [offset for offset in offsets if results[offset] == "wrong_data"]
    results.update(
        {
            offset: "previous_value"
            for offset, result in send_requests(handle, "read", 1, stale_offsets).items()
            if result == "ok"
        }
    )
    return count_values(results.values())


def time_request(request_function):
    """Returns (the result of `request_function` or the errno name, elapsed seconds)."""
    start_time = time.monotonic()
    try:
        result = request_function()
    except nbd.Error as error:
        result = error.errno or "connection closed"
    return result, round(time.monotonic() - start_time, 2)


def check_read(handle, generation, offset):
    """Reads one block. Returns ("ok" | "wrong_data" | errno name, elapsed seconds)."""
    return time_request(
        lambda: "ok" if handle.pread(BLOCK_SIZE, offset) == make_block(generation, offset) else "wrong_data"
    )
