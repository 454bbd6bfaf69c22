"""Extends loopback_fleet with per-process binaries and per-server flags."""

import os
import signal
import subprocess
import sys
import time
import traceback

import nbd

import loopback_fleet
from loopback_fleet import BINARY, log_message, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
BLOCK_BYTES = 4096


class OperatorFleet(loopback_fleet.Fleet):
    """`binaries[name]` selects the binary of a process, and `overrides[name]` replaces flags of `server run`."""

    def __init__(self, *arguments, default_binary=BINARY, **options):
        self.default_binary, self.cli_binary = default_binary, default_binary
        self.binaries, self.overrides, self.shared_memory_paths = {}, {}, set()
        super().__init__(*arguments, **options)

    def run_command(self, *arguments, check=False):
        result = subprocess.run(
            [self.cli_binary, *map(str, arguments)], env=self.environment, capture_output=True, text=True
        )
        assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def log_command(self, *arguments):
        result = self.run_command(*arguments)
        log_message(
            f"fedpool {' '.join(map(str, arguments))}: exit code {result.returncode}: "
            f"{(result.stdout + result.stderr).strip()}"
        )
        return result

    def start_process(self, name, *arguments):
        arguments = list(arguments)
        for flag, value in self.overrides.get(name, {}).items():
            if flag in arguments:
                arguments[arguments.index(flag) + 1] = value
            else:
                arguments += [flag, value]
        with open(f"{self.directory}/logs/{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.binaries.get(name, self.default_binary), *arguments],
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
            )

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        for name in names:
            if name in self.processes:
                self.shared_memory_paths |= list_shared_memory_paths(self.processes[name].pid)
        super().stop_processes(names, signal_number)

    def wait_until_up(self, names, timeout_s=60):
        def are_all_up():
            return set(names) <= {server["name"] for server in self.list_servers() if server["state"] == "up"}

        return wait_until(are_all_up, timeout_s)

    def upgrade_servers(self, names, pools):
        self.stop_processes(names, signal.SIGTERM)
        self.binaries.update(dict.fromkeys(names, BINARY))
        self.start_servers(names)
        assert self.wait_until_up(names), f"{names} are not up after the upgrade"
        time.sleep(1)
        assert self.wait_until_healthy(pools, 60), f"{pools} are not healthy after the upgrade of {names}"

    def clean_up(self):
        super().clean_up()
        remove_files(self.shared_memory_paths)


def list_shared_memory_paths(process_id):
    try:
        with open(f"/proc/{process_id}/maps") as maps_file:
            return {line.split()[5] for line in maps_file if "/dev/shm/fedpool-" in line}
    except OSError:
        return set()


def remove_files(paths):
    for path in paths:
        if os.path.exists(path):
            os.unlink(path)


def connect_export(socket_path, export_name):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_unix(socket_path)
    return handle


def run_main(main):
    """Exits with the result of main(), or with 2 on an exception."""
    try:
        exit_code = main()
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
