"""Usage: foreign_data_over_old_store.py BINARY   (needs root for a loop device, and sfdisk, mkswap and wipefs)

A server runs once on a block device and stops. The device is then reused: in one case it gets a DOS partition table, in
the other a swap signature. `wipefs` lists either. The server is started again with its unchanged flags.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 leaves out the first run of the server.
Exit code: 1 if the server writes to the device, 0 if it refuses it and writes nothing, 2 on a set-up error.
"""

import hashlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from store_support import run_and_exit

BINARY = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("BASE_PORT", 10000))
DEVICE_BYTES = 64 << 20
FORMAT_COMMANDS = {
    "partition table": "wipefs --all {0} && echo ',,L' | sfdisk --quiet --no-reread --no-tell-kernel {0}",
    "swap area": "wipefs --all {0} && mkswap {0}",
}


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()


def run_server(directory, device):
    """Returns whether the server was still running after 3 s, and its log."""
    server = subprocess.Popen(
        [
            BINARY,
            "server",
            "run",
            "--name",
            "server",
            "--rack",
            "rack",
            "--listen",
            f"127.0.0.1:{PORT}",
            "--join",
            f"127.0.0.1:{PORT}",
            "--secret-file",
            f"{directory}/secret",
            "--data-dir",
            f"{directory}/data",
            "--device",
            device,
            "--iops",
            "1000",
            "--bandwidth",
            "100MiB/s",
            "--latency",
            "1ms",
            "--busy-poll",
            "0",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    time.sleep(3)
    is_running = server.poll() is None
    server.send_signal(signal.SIGTERM)
    return is_running, server.communicate()[1].strip()


def compute_digest(path):
    with open(path, "rb") as image:
        return hashlib.file_digest(image, "sha256").hexdigest()


def is_device_written(directory, case_name):
    image_path = f"{directory}/image"
    with open(image_path, "wb") as image:
        image.truncate(DEVICE_BYTES)
    device = run_shell(f"losetup --find --show {image_path}")
    try:
        if os.environ.get("CONTROL") != "1":
            assert run_server(directory, device)[0], "the server refused the empty device"
        run_shell(FORMAT_COMMANDS[case_name].format(device))
        list_command = f"wipefs --noheadings --output TYPE {device}"
        signatures_before, digest = run_shell(list_command).split(), compute_digest(image_path)
        assert signatures_before, "wipefs lists no signature"
        is_running, log_text = run_server(directory, device)
        is_written = compute_digest(image_path) != digest
        print(
            f"{case_name}: server_started={is_running} device_written={is_written} "
            f"signatures_before={signatures_before} "
            f"signatures_after={run_shell(list_command).split()}\n  {log_text.splitlines()[0]}"
        )
        return is_written
    finally:
        run_shell(f"losetup --detach {device}")


def run_test():
    root = os.environ.get("DISK_ROOT", "/dev/shm")
    os.makedirs(root, exist_ok=True)
    directory = tempfile.mkdtemp(dir=root)
    try:
        run_shell(f"{BINARY} secret create {directory}/secret")
        return int(any(is_device_written(directory, case_name) for case_name in FORMAT_COMMANDS))
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    run_and_exit(run_test)
