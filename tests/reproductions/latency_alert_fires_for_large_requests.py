"""The condition of FedpoolLatencyAboveTarget must not hold while `pool slo` and the pool's state say that the p99 is
met.

A tenant reads 24 MiB at a time, within its IOPS budget. The script evaluates the alert's expression on /metrics.

Usage: SCRIPT BINARY. With CONTROL=1, the reads have 16 KiB.
"""

import os
import re
import threading
import time

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import MIB, Fleet, log_message

READ_BYTES = 16384 if IS_CONTROL else 24 * MIB
SAMPLE_COUNT = 20


def run_reads(handle, stop_event):
    while not stop_event.wait(0.5):
        handle.pread(READ_BYTES, 0)


def is_alert_condition_true(gateway):
    text = gateway.send_request("GET", "/metrics")[1]
    values = {name: float(value) for name, value in re.findall(r'^fedpool_pool_(\w+)\{pool="db"\} (\S+)', text, re.M)}
    return (
        values["delivered_latency_seconds"] > values["target_latency_seconds"]
        and values["delivered_iops"] <= values["target_iops"]
    )


def run_test():
    fleet = Fleet(4, 2, iops=12000, bandwidth="100MiB/s", server_flags=("--emulate-device",))
    fleet.run_command("pool", "create", "db", "--capacity", "64MiB", "--iops", 6000, "--p99", "10ms", check=True)
    fleet.run_command("volume", "create", "db/v", "--size", "32MiB", check=True)
    gateway = Gateway(fleet, "g0", 0)
    handle = gateway.connect_unix("db/v")
    handle.pwrite(os.urandom(24 * MIB), 0)
    stop_event = threading.Event()
    reader = threading.Thread(target=run_reads, args=(handle, stop_event), daemon=True)
    reader.start()
    true_count = 0
    for _ in range(SAMPLE_COUNT):
        time.sleep(2)
        true_count += is_alert_condition_true(gateway)
    stop_event.set()
    reader.join()
    report, state = fleet.get_json("pool", "slo", "db"), fleet.get_pool("db")["state"]
    log_message(f"true_count={true_count} of {SAMPLE_COUNT} state={state} slo={report}")
    if true_count >= SAMPLE_COUNT - 1 and report["windows_missed"] == 0 and state == "healthy":
        return [
            f"the alert's condition held in {true_count} of {SAMPLE_COUNT} samples, but the pool is healthy "
            "and missed no window"
        ]
    return []


run_main(run_test)
