"""`pool slo` must not count misses after a stopped gateway's volume is served again. Usage: SCRIPT BINARY.

A gateway gets SIGTERM while it serves reads of two pools, and starts again at once. The client of `restart` connects
again, reads for 1 s and disconnects. The client of `failover` continues for 35 s on its open connection to a second
gateway. No read fails or is late. The interruption of under 1 s can touch two windows of 10 s, so no more may be
missed. CONTROL=1 disconnects the clients before the signal.
"""

import signal
import time

from loopback_fleet import connect_volume, log_message
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main

POOLS = ("restart", "failover")


def send_reads(handles, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        for handle in handles:
            handle.pread(BLOCK_BYTES, 0)
        assert time.monotonic() - start_time < 5, "a read exceeded the p99 of 5 s"
        time.sleep(0.02)


def main():
    fleet = OperatorFleet(4, 1)
    for pool in POOLS:
        fleet.create_pool(pool, 16, iops=1000)
        fleet.run_command("pool", "set", pool, "--p99", "5s", check=True)
    failover_handle = connect_volume(fleet.start_gateway("second"), "failover")
    socket_path = fleet.start_gateway("first")
    handles = [connect_volume(socket_path, pool) for pool in POOLS]
    send_reads(handles, 5)
    if IS_CONTROL:
        for handle in handles:
            handle.shutdown()
        time.sleep(0.5)
    stop_time = time.monotonic()
    fleet.stop_processes(["first"], signal.SIGTERM)
    restart_handle = connect_volume(fleet.start_gateway("first"), "restart")
    interruption_s = time.monotonic() - stop_time
    assert interruption_s < 5, f"interruption_s={interruption_s:.1f} is too long"
    send_reads([restart_handle, failover_handle], 1)
    restart_handle.shutdown()
    send_reads([failover_handle], 35)
    time.sleep(12)
    reports = {pool: fleet.get_json("pool", "slo", pool) for pool in POOLS}
    for pool, report in reports.items():
        log_message(f"{pool}: interruption_s={interruption_s:.2f} {report}")
    return int(any(report["windows_missed"] > 2 for report in reports.values()))


run_main(main)
