"""Removed servers that return with the only copies of writes are no source if one replica was not removed.

Promise (recovery.md, "A removed server returns"): if a shard waits for `pool accept-loss`, such a server is a source of
its repair; with a majority of the voters, "if its stored config shows no move, and the number of replicas is odd".
Steps: a pool has three replicas and a standby. One replica stops in maintenance, and a client overwrites its blocks.
The other three servers pause, the replica starts, and the operator removes them. They continue.
Expected: the pool has the writes again. Got: the three exit, and reads fail until `pool accept-loss`, which rolls back.
CONTROL=1 omits `server remove`.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, MIB, MIB // 16)


def read_blocks(fleet):
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    fleet.stop_processes(["gateway"])
    return results


def run_test():
    fleet = OperatorFleet(4, 1)
    fleet.create_pool("p", 1, iops=100)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 1, OFFSETS).values()) == {"ok"}, "a write of generation 1 failed"
    assert fleet.wait_until_healthy(["p"], 30), "the new pool is not healthy"
    time.sleep(15)
    survivor = max(fleet.list_servers(), key=lambda server: server["granted"]["capacity_bytes"])["name"]
    others = [name for name in fleet.servers if name != survivor]
    fleet.run_command("server", "maintenance", survivor, "--duration", "10min", check=True)
    fleet.stop_processes([survivor], signal.SIGTERM)
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write of generation 2 failed"
    handle.shutdown()
    fleet.stop_processes(["gateway"])
    assert fleet.get_pool("p")["move_count"] == 0, "the shard moves"

    fleet.send_signal(others, signal.SIGSTOP)
    fleet.start_servers([survivor])
    time.sleep(6)
    if not IS_CONTROL:
        assert wait_until(lambda: fleet.log_command("server", "remove", *others).returncode == 0, 60), "no removal"
        assert wait_until(lambda: "accept-loss" in describe_pool(fleet, "p"), 60), "no shard waits for accept-loss"
    fleet.send_signal(others, signal.SIGCONT)
    wait_until(lambda: all(fleet.processes[name].poll() is not None for name in others), 35)
    log_message("exit codes:", {name: fleet.processes[name].poll() for name in others})
    results = read_blocks(fleet)
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: {len(OFFSETS)} blocks of generation 2; got: {results}")
    if results == {"ok": len(OFFSETS)}:
        return 0
    fleet.log_command("pool", "accept-loss", "p")
    log_message(f"after `pool accept-loss`: {read_blocks(fleet)}")
    fleet.log_command("pool", "events", "p")
    return 1


if __name__ == "__main__":
    run_main(run_test)
