"""`cluster up` on an existing directory starts its processes, also after an attempt to add servers has failed.

Another program has the port of the fifth server. CONTROL=1 leaves out the attempt to add servers.
"""

import shutil
import socket
import subprocess
import tempfile

from loopback_fleet import BINARY, log_message
from operator_support import IS_CONTROL, run_main

BASE_PORT = 23000


def run_cluster_command(command, directory, *flags):
    result = subprocess.run(
        [BINARY, "cluster", command, "--dir", directory, *map(str, flags)], capture_output=True, text=True
    )
    log_message(f"cluster {command} {flags}: exit code {result.returncode}: {result.stderr.strip()}")
    return result.returncode


def main():
    directory = tempfile.mkdtemp(dir="/dev/shm")
    try:
        with socket.create_server(("127.0.0.1", BASE_PORT + 4)):
            flags = ("--servers", 3, "--base-port", BASE_PORT, "--capacity", "64MiB")
            assert run_cluster_command("up", directory, *flags) == 0, "the first start failed"
            if not IS_CONTROL and run_cluster_command("up", directory, "--servers", 6) == 0:
                return 0
            run_cluster_command("down", directory)
            exit_codes = [run_cluster_command("up", directory), run_cluster_command("up", directory, "--servers", 3)]
            return int(0 not in exit_codes)
    finally:
        run_cluster_command("down", directory)
        shutil.rmtree(directory)


run_main(main)
