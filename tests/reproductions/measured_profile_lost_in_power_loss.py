"""A server whose disk figures were measured starts unaided after a power loss.

The data directory is on ext4 with default options, and `--device` is elsewhere, as in install.md. A copy of the mounted
file system's image stands for the power loss. CONTROL=1 waits for ext4's periodic commit before it.
"""

import os
import subprocess
import sys
import time

from loopback_fleet import connect_volume, log_message, send_requests, wait_until
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main

DEVICE_BYTES = 256 << 20


def run_program(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


def start_measured_server(fleet):
    fleet.start_process(
        "new",
        "server",
        "run",
        "--name",
        "new",
        "--rack",
        "r2",
        "--listen",
        f"127.0.0.1:{fleet.base_port + 10}",
        "--data-dir",
        f"{fleet.directory}/mount/state",
        "--device",
        f"{fleet.directory}/disk",
    )


def has_data(fleet):
    return any(server["name"] == "new" and server["used_bytes"] for server in fleet.list_servers())


def main():
    if "HAS_MOUNT_NAMESPACE" not in os.environ:
        os.execvp("unshare", ["unshare", "--mount", "env", "HAS_MOUNT_NAMESPACE=1", sys.executable, *sys.argv])
    fleet = OperatorFleet(2, 1)
    fleet.create_pool("p", 16, iops=200, copies=2)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    results = send_requests(handle, "write", 1, range(0, 16 << 20, 33 * BLOCK_BYTES))
    assert set(results.values()) == {"ok"}, "a write failed"
    image_path, mount_path = f"{fleet.directory}/root.img", f"{fleet.directory}/mount"
    run_program("truncate", "--size", str(DEVICE_BYTES), f"{fleet.directory}/disk")
    run_program("mkfs.ext4", "-q", image_path, "32M")
    os.mkdir(mount_path)
    run_program("mount", "-o", "loop", image_path, mount_path)
    try:
        start_measured_server(fleet)
        assert wait_until(lambda: len(fleet.list_servers()) == 3, 30, 0.05), "the new server has not joined"
        fleet.run_command("pool", "set", "p", "--copies", 3, check=True)
        assert wait_until(lambda: has_data(fleet), 30, 0.05), "the new server has received no data"
        time.sleep(12 if IS_CONTROL else 0)
        fleet.stop_processes(["new"])
        run_program("cp", image_path, image_path + ".crashed")
        run_program("umount", mount_path)
        run_program("mount", "-o", "loop", image_path + ".crashed", mount_path)
        log_message(f"the data directory has {os.listdir(mount_path + '/state')}")
        start_measured_server(fleet)
        time.sleep(8)
        exit_code = fleet.processes["new"].poll()
        with open(f"{fleet.directory}/logs/new.log") as log_file:
            log_message(f"exit code {exit_code}: {log_file.readlines()[-1]}")
        return int(exit_code is not None)
    finally:
        fleet.stop_processes(["new"])
        run_program("umount", mount_path)


run_main(main)
