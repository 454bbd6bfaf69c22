"""Additions to loopback_fleet: exit codes, block corruption, emulated reboots, and per-server options."""

import os
import signal
import struct
import sys
import traceback

import nbd

from loopback_fleet import MIB, Fleet, log_message, wait_until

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
    """A Fleet that deletes the shared memory files of its own servers. `overrides` maps a server to {flag: value}."""

    def __init__(self, *arguments, overrides=None, **options):
        self.memory_paths, self.overrides = {}, overrides or {}
        super().__init__(*arguments, **options)

    def start_process(self, name, *arguments):
        arguments = list(arguments)
        for flag, value in self.overrides.get(name, {}).items():
            if flag in arguments:
                arguments[arguments.index(flag) + 1] = value
            else:
                arguments += [flag] if value is None else [flag, value]
        super().start_process(name, *arguments)

    def add_servers(self, names):
        self.servers += names
        self.start_servers(names)
        require_condition(
            wait_until(lambda: set(names) <= {server["name"] for server in self.list_servers()}, 30),
            f"{names} are not listed",
        )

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

    def set_join_servers(self, names):
        self.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{self.ports[name]}" for name in names)

    def run_logged_command(self, *arguments):
        result = self.run_command(*arguments)
        log_message(
            "$ fedpool", *arguments, f"-> exit_code={result.returncode}", (result.stdout + result.stderr).strip()[:2500]
        )
        return result

    def get_servers(self):
        return {server["name"]: server for server in self.list_servers()}

    def corrupt_block(self, name, contents):
        """Overwrites 16 bytes of each stored copy of the 4 KiB `contents` on server `name`. Returns the number of
        copies."""
        path = max((entry.path for entry in os.scandir(f"{self.directory}/{name}")), key=os.path.getsize)
        copy_count = position = 0
        with open(path, "r+b", buffering=0) as data_file:
            while True:
                try:
                    position = os.lseek(data_file.fileno(), position, os.SEEK_DATA)
                except OSError:
                    return copy_count
                chunk = os.pread(data_file.fileno(), MIB + BLOCK_SIZE, position)
                index = chunk.find(contents)
                while 0 <= index < MIB:
                    os.pwrite(data_file.fileno(), b"\xa5" * 16, position + index + 2000)
                    copy_count += 1
                    index = chunk.find(contents, index + 1)
                position += MIB


def connect_export(socket_path, export_name):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_unix(socket_path)
    return handle


def try_request(request_function):
    """Returns the result of `request_function`, or the name of its NBD error."""
    try:
        return request_function()
    except nbd.Error as error:
        return f"error {error.errno}"


def read_generation(handle, offset):
    """Returns the `generation` that make_block() stored at `offset`, 0 for zeros, or the name of the NBD error."""
    return try_request(lambda: struct.unpack_from("<Q", handle.pread(BLOCK_SIZE, offset), 8)[0])
