"""When `server drain --rack RACK --wait` succeeds, the rack holds no data and can be switched off.

One server of the rack restarts while the command runs. CONTROL=1 leaves it running.
"""

import signal
import threading
import time

from loopback_fleet import connect_volume, count_values, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(4, 2)
    fleet.create_pool("p", 64, iops=20000, copies=1)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    offsets = range(0, 64 << 20, 33 * BLOCK_BYTES)
    assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a write failed"
    time.sleep(2)
    name = fleet.get_pool("p")["members"][0]
    restarted_names = [] if IS_CONTROL else [name]
    fleet.stop_processes(restarted_names, signal.SIGTERM)
    restart_timer = threading.Timer(4, fleet.start_servers, [restarted_names])
    restart_timer.start()
    result = fleet.log_command("server", "drain", "--rack", name[:2], "--wait")
    restart_timer.join()
    if result.returncode != 0:
        return 0
    time.sleep(10)
    log_message(f"switching off rack {name[:2]}\n{fleet.run_command('server', 'list').stdout}")
    fleet.stop_processes(fleet.get_rack_servers(int(name[1])), signal.SIGTERM)
    results = count_values(send_requests(handle, "read", 1, offsets).values())
    log_message(f"reads: {results}")
    return int(set(results) != {"ok"})


run_main(main)
