"""Removed servers that are started again serve overwritten data, although their disks record their removal.

Promise: each read returns the latest acknowledged write; a removed server exits and stays out.
Steps: a pool has three copies on r0s0, r1s0 and r2s0. A gateway with a client is paused. r0s0 and r1s0 stop and are
removed. The pool recovers onto new servers, r2s0 is drained, and a second gateway overwrites the blocks. The removed
servers start, learn of their removal and exit. They are started once more, and the paused gateway continues. There is
no partition, and the pool is healthy.
Expected: its client reads the new data. Got: it reads the overwritten data, from the removed servers.
CONTROL=1 omits the last start. TRIGGER=first_start reads during the first start, once both have logged their removal.
"""

import os
import signal
import time
from pathlib import Path

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, MIB, MIB // 16)
REMOVED_SERVERS = ["r0s0", "r1s0"]
ADDED_SERVERS = ["r3s0", "r4s0", "r5s0"]
# Each gateway permits one attempt, because it then learns the new route.
READING_GATEWAYS = ["g0", "g1", "g2"]


def has_logged_removal(fleet, name):
    return "this server was removed" in Path(f"{fleet.directory}/logs/{name}.log").read_text()


def have_removed_servers_exited(fleet):
    return all(fleet.processes[name].poll() is not None for name in REMOVED_SERVERS)


def run_test():
    fleet = OperatorFleet(3, 1)
    fleet.create_pool("p", 1, iops=100)
    writer = connect_volume(fleet.start_gateway("writing_gateway"), "p")
    readers = {name: connect_volume(fleet.start_gateway(name), "p") for name in READING_GATEWAYS}
    assert set(send_requests(writer, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    for reader in readers.values():
        assert set(send_requests(reader, "read", 1, OFFSETS).values()) == {"ok"}, "a read of generation 1 failed"
    time.sleep(12)
    fleet.send_signal(READING_GATEWAYS, signal.SIGSTOP)
    fleet.stop_processes(REMOVED_SERVERS)
    assert wait_until(lambda: fleet.run_command("server", "remove", *REMOVED_SERVERS).returncode == 0, 60), "no removal"
    fleet.start_servers(ADDED_SERVERS)
    assert fleet.wait_until_healthy(["p"], 90), "the repaired pool is not healthy"
    fleet.run_command("server", "drain", "r2s0", "--wait", check=True)
    assert set(send_requests(writer, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"

    fleet.start_servers(REMOVED_SERVERS)
    for name in REMOVED_SERVERS:
        assert wait_until(lambda name=name: has_logged_removal(fleet, name), 30, 0.05), f"{name} missed its removal"
    for name, reader in readers.items():
        if IS_CONTROL or os.environ.get("TRIGGER") != "first_start":
            assert wait_until(lambda: have_removed_servers_exited(fleet), 60), f"{REMOVED_SERVERS} did not exit"
            if not IS_CONTROL:
                fleet.start_servers(REMOVED_SERVERS)
        time.sleep(0.7)
        fleet.send_signal([name], signal.SIGCONT)
        results, _ = time_request(lambda reader=reader: classify_blocks(reader, OFFSETS))
        log_message(describe_pool(fleet, "p"))
        log_message(f"{name}: expected: {len(OFFSETS)} blocks of generation 2; got: {results}")
        if "previous_value" in results or "wrong_data" in results:
            return 1
    return 0


if __name__ == "__main__":
    run_main(run_test)
