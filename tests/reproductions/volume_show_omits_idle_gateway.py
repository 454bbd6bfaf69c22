"""`volume show` must name every gateway on which the volume is attached, or say that it does not know.

Usage: SCRIPT BINARY. With CONTROL=1, the manager is not restarted.
"""

import signal
import threading
import time

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message


def run_writes(handle, stop_event):
    while not stop_event.wait(0.02):
        handle.pwrite(b"w" * 4096, 0)


def list_gateways(fleet):
    attachments = fleet.get_json("volume", "show", "db/v").get("attachments")
    return None if attachments is None else sorted(attachment["gateway"] for attachment in attachments)


def run_test():
    fleet = Fleet(4, 2)
    fleet.create_pool("db", 16, iops=1000)
    idle_handle = Gateway(fleet, "idle", 0).connect_unix("db/v")
    stop_event = threading.Event()
    writer = threading.Thread(
        target=run_writes, args=(Gateway(fleet, "busy", 1).connect_unix("db/v"), stop_event), daemon=True
    )
    writer.start()
    violations = []
    for _ in range(3):
        assert fleet.wait_until_healthy(["db"], 60), "pool db is not healthy"
        time.sleep(3)
        manager = fleet.get_pool("db")["manager"]
        if not IS_CONTROL:
            fleet.stop_processes([manager], signal.SIGTERM)
            fleet.start_servers([manager])
        wrong_times, end_time = [], time.monotonic() + 9
        while time.monotonic() < end_time:
            if (names := list_gateways(fleet)) not in (None, ["busy", "idle"]):
                wrong_times.append(time.monotonic())
                wrong_names = names
            time.sleep(0.1)
        log_message(f"manager={manager} wrong_answer_count={len(wrong_times)}")
        if wrong_times:
            violations.append(
                f"for {wrong_times[-1] - wrong_times[0]:.1f} s, the attachments were {wrong_names} instead of "
                "['busy', 'idle']"
            )
    stop_event.set()
    writer.join()
    idle_handle.pread(4096, 0)
    return violations


run_main(run_test)
