"""The removal of an empty, long retired server turns the loss of two racks into a reported loss of three copies.

Promise: after `server remove`, a pool survives the permanent loss of fewer racks than copies.
Steps: three racks have two servers each. r2s1 is drained and switched off before the pool exists. A pool with three
copies is created and written. Racks r0 and r1 are destroyed and removed. The rebuild waits for every silent server, so
the operator also removes r2s1.
Expected: r2s0, which never stopped and has every write, serves reads.
Got: reads fail, and the pool "may have lost acknowledged writes" until `pool accept-loss`.
CONTROL=1 removes r2s1 before the racks fail.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, describe_pool, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main
from replication_support import classify_blocks, time_request

OFFSETS = range(0, 32 * MIB, MIB)


def remove_servers(fleet, names):
    assert wait_until(lambda: fleet.log_command("server", "remove", *names).returncode == 0, 60), f"{names} remain"


def run_test():
    fleet = OperatorFleet(3, 2)
    fleet.run_command("server", "drain", "r2s1", "--wait", check=True)
    fleet.stop_processes(["r2s1"], signal.SIGTERM)
    fleet.create_pool("p", 32)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    assert set(send_requests(handle, "write", 2, OFFSETS).values()) == {"ok"}, "a write failed"
    handle.shutdown()
    fleet.stop_processes(["gateway"])
    if IS_CONTROL:
        remove_servers(fleet, ["r2s1"])
    time.sleep(15)
    assert fleet.wait_until_healthy(["p"], 30), "the new pool is not healthy"

    lost_servers = fleet.get_rack_servers(0, 1)
    fleet.destroy_disks(lost_servers)
    remove_servers(fleet, lost_servers)

    def is_rebuilt():
        return any(text in describe_pool(fleet, "p") for text in ("accept-loss", "serve reads"))

    if not wait_until(is_rebuilt, 15) and not IS_CONTROL:
        log_message(describe_pool(fleet, "p"))
        remove_servers(fleet, ["r2s1"])
    wait_until(is_rebuilt, 40)
    socket_path = fleet.start_gateway("gateway")
    results, _ = time_request(lambda: classify_blocks(connect_volume(socket_path, "p"), OFFSETS))
    log_message(describe_pool(fleet, "p"))
    log_message(f"expected: {len(OFFSETS)} blocks; got: {results}")
    return int(results != {"ok": len(OFFSETS)})


if __name__ == "__main__":
    run_main(run_test)
