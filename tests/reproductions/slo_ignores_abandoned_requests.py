"""`pool slo` must report missed windows while every write of a tenant waits far beyond the p99.

Three racks hold three copies, and one rack is down, so no write can complete. The tenant's client closes its connection
after CLIENT_TIMEOUT_S and connects again, as a client with a request timeout does. A second connection reads.

Usage: SCRIPT BINARY. With CONTROL=1, the client waits for the gateway's EIO instead.
"""

import re
import threading
import time

import nbd

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message

CLIENT_TIMEOUT_S = 60 if IS_CONTROL else 15
OUTAGE_DURATION_S = 60
WRITE_COUNT = 32


def run_reads(gateway, stop_event):
    handle = gateway.connect_unix("db/v")
    while not stop_event.wait(0.5):
        handle.pread(4096, 1 << 20)


def send_writes(gateway):
    """Sends WRITE_COUNT concurrent writes. Returns "ok", "error" or "timeout" for the first."""
    handle = gateway.connect_unix("db/v")
    cookie, *_ = [
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"w" * 4096)), index * 4096)
        for index in range(WRITE_COUNT)
    ]
    deadline = time.monotonic() + CLIENT_TIMEOUT_S
    try:
        while time.monotonic() < deadline:
            handle.poll(100)
            if handle.aio_command_completed(cookie):
                return "ok"
    except nbd.Error:
        return "error"
    return "timeout"


def run_test():
    fleet = Fleet(3, 2)
    fleet.create_pool("db", 16, iops=1000)
    gateway = Gateway(fleet, "g0", 0)
    assert fleet.wait_until_healthy(["db"], 60), "pool db is not healthy"
    gateway.connect_unix("db/v").pwrite(b"w" * 4096, 0)
    manager_rack = int(fleet.get_pool("db")["manager"][1])
    fleet.stop_processes(fleet.get_rack_servers((manager_rack + 1) % 3))
    time.sleep(5)
    stop_event = threading.Event()
    threading.Thread(target=run_reads, args=(gateway, stop_event), daemon=True).start()
    outcomes, end_time = [], time.monotonic() + OUTAGE_DURATION_S
    while time.monotonic() < end_time:
        outcomes.append(send_writes(gateway))
    time.sleep(16)
    stop_event.set()
    log_message(f"write outcomes: {outcomes}")
    assert "ok" not in outcomes, "a write succeeded with two of three racks"
    report = fleet.get_json("pool", "slo", "db")
    log_message("pool slo:", report)
    log_message(
        "metrics:",
        re.findall(
            r"^fedpool_pool_(?:slo_windows|request_errors)_total.*", gateway.send_request("GET", "/metrics")[1], re.M
        ),
    )
    if report["windows_missed"] == 0:
        return [
            f"no write completed for {OUTAGE_DURATION_S} s, but windows_missed=0 and attainment={report['attainment']}"
        ]
    return []


run_main(run_test)
