"""A server's earlier change of host name makes its pools unavailable when it later gets an empty disk in a power loss.

The pool has three copies. Server B restarts with another host name, which docs/operations.md says has no effect, and
the pool is healthy again. Then all servers lose power, and B returns on the same host with an empty disk. Needs root.
With CONTROL=1, B keeps its host name. With TRIGGER=reinstall, it gets the host name together with the empty disk.
Usage: SCRIPT BINARY. Exit code 1 if two reads in a row fail, 0 if not, 2 on a set-up error.
"""

import ctypes
import os
import shutil
import socket
import sys
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WORK_DIRECTORY,
    WRITE,
    Fleet,
    NbdClient,
    decode_block,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    wait_until,
)

CLONE_NEWUTS = 0x04000000
TRIGGER = "none" if os.environ.get("CONTROL") == "1" else os.environ.get("TRIGGER", "rename")


def set_host_name(host_name):
    """Affects only the processes that start afterwards."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWUTS) == 0, "unshare(CLONE_NEWUTS) failed"
    socket.sethostname(host_name)


def main():
    set_host_name("original")
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 3", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    for index in range(3):
        assert client.run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, 1))[0] == 0
    server_a = fleet.get_json("pool show p")["manager"]  # A new term would refresh the roster.
    server_b, server_c = (name for name in fleet.servers if name != server_a)

    fleet.stop_processes([server_b])
    set_host_name("renamed" if TRIGGER == "rename" else "original")
    fleet.start_servers([server_b])
    time.sleep(8)  # No command shows whether the groups have recorded the host.
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("state") == "healthy", 30), "p is not healthy"

    fleet.stop_processes(fleet.servers)
    fleet.erase_host_memory(fleet.servers)
    shutil.rmtree(f"{WORK_DIRECTORY}/{server_b}")
    set_host_name("original" if TRIGGER == "none" else "renamed")
    fleet.start_servers([server_b])
    set_host_name("original")
    fleet.start_servers([server_a, server_c])
    for _ in range(2):
        error, data = client.run_request(READ, 0, BLOCK_SIZE)
        result = os.strerror(error) if error else decode_block(0, 0, data)
        log_message("expected: write_id 1; got:", result)
        if not error:
            break
    log_message(fleet.run_command("pool show p").stdout)
    return int(result != 1)


run_in_namespaces(main)
