"""A namesake on another host lets `pool delete` without --force delete a pool to which a client writes.

Promise: an unforced deletion is refused while a majority of a shard is silent, unless every replica has stopped.
Steps: a gateway and the only replica of a pool are cut off; the network drops their packets and refuses no connection.
A new server starts with that name and rack on another host. A client attaches behind the partition, and writes.
Expected: `pool delete` exits 1. Got: it exits 0 with "every replica of pool p refuses connections".
With CONTROL=1, the new server has a name of its own. Needs root.
"""

import os
import sys
import time

from history_support import (
    BLOCK_SIZE,
    WORK_DIRECTORY,
    WRITE,
    Fleet,
    NbdClient,
    get_rack,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    wait_until,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_namesake(fleet, name, host):
    command = (
        f"hostname {host} && exec {fleet.binary} server run --name {host if IS_CONTROL else name} "
        f"--rack {get_rack(name)} --listen {fleet.addresses[host]}:{fleet.ports[host]} "
        f"--data-dir {WORK_DIRECTORY}/{host} --capacity 128MiB --iops 8000 --bandwidth 200MiB/s --latency 200us"
    )
    binary, fleet.binary = fleet.binary, "unshare"
    fleet.start_process(host, "--uts", "sh", "-c", command)
    fleet.binary = binary


def main():
    fleet = Fleet(sys.argv[1], rack_count=6, servers_per_rack=1, capacity_mib=128)
    fleet.run_command("pool create p --capacity 1MiB --iops 100 --p99 60s --copies 1", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    client = NbdClient(get_socket_path("g0"), "p/v")
    write_request = (WRITE, 0, BLOCK_SIZE, make_block(0, 0, 1))
    assert client.run_request(*write_request)[0] == 0, "the first write failed"
    assert wait_until(lambda: len(fleet.get_json("pool show p")["voters"]) == 6, 60), "pool p has fewer than 6 voters"
    client.socket.close()
    assert wait_until(lambda: fleet.get_json("volume show p/v")["attachments"] == [], 30), "p/v is still attached"
    time.sleep(2)
    isolated_servers = fleet.get_json("pool show p")["members"]
    fleet.servers = [name for name in fleet.servers if name not in isolated_servers]
    hosts = {name: fleet.define_server(get_rack(name)) for name in isolated_servers}
    fleet.set_cut("partition", ["g0", *isolated_servers], fleet.servers)
    for name, host in hosts.items():
        start_namesake(fleet, name, host)
    client = NbdClient(get_socket_path("g0"), "p/v")
    outputs = set()

    def try_deletion():
        assert client.run_request(*write_request)[0] == 0, "a request failed before the deletion"
        result = fleet.run_command("pool delete p")
        if (output := result.stdout + result.stderr) not in outputs:
            outputs.add(output)
            log_message(f"pool delete p: exit code {result.returncode}: {output.strip()}")
        return result.returncode == 0

    is_deleted = wait_until(try_deletion, 40)
    log_message(f"{is_deleted=}; the client's next request has errno={client.run_request(*write_request)[0]}")
    if is_deleted:
        fleet.set_cut("partition")
        log_message("errno after the partition:", wait_until(lambda: client.run_request(*write_request)[0], 20))
    return int(is_deleted)


run_in_namespaces(main)
