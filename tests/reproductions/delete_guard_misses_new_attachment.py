"""Usage: delete_guard_misses_new_attachment.py BINARY

A client uses a volume and disconnects. The pool's manager then becomes silent (SIGSTOP, like a failed host), and is
replaced. 15 s later, the client attaches the volume again through the same gateway, and has a write acknowledged. The
operator then deletes the volume without force, through the HTTP API. The script makes up to three such trials.

Environment: DELETE_DELAY_S (0.2) between the write and the deletion, BASE_PORT, DISK_ROOT. CONTROL=1 pauses no server.
Exit code: 1 if the attached volume is deleted, 0 if each deletion is refused, 2 on a set-up error.
"""

import os
import signal
import time

from control_support import HttpApi
from loopback_fleet import connect_volume, log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main

TRIAL_COUNT = 3
VOLUME_PATH = "/pools/p/volumes/v"


def run_trial(fleet, api, socket_path):
    """Returns whether the deletion of the attached volume is refused."""
    require_condition(fleet.wait_until_healthy(["p"], 40), "pool p is not healthy")
    handle = connect_volume(socket_path, "p")
    handle.pwrite(make_block(1, 0), 0)
    handle.shutdown()
    time.sleep(4)
    paused_servers = [] if IS_CONTROL else [fleet.get_pool("p")["manager"]]
    fleet.send_signal(paused_servers, signal.SIGSTOP)
    time.sleep(15)
    require_condition(api.send_request("GET", VOLUME_PATH)[0] == 200, f"GET {VOLUME_PATH} failed")

    handle = connect_volume(socket_path, "p")
    handle.pwrite(make_block(2, 0), 0)
    log_message(f"{paused_servers=}; the volume is attached, and a write is acknowledged")
    time.sleep(float(os.environ.get("DELETE_DELAY_S", 0.2)))
    status_code, document = api.send_request("DELETE", VOLUME_PATH)
    log_message(f"DELETE without force: {status_code=} {document=}")
    require_condition(status_code in (204, 409), f"unexpected {status_code=}")
    if status_code == 204:
        time.sleep(1)
        log_message("read on the attached connection:", check_read(handle, 2, 0))
        return False
    handle.shutdown()
    fleet.send_signal(paused_servers, signal.SIGCONT)
    return True


def run_test():
    fleet = TrackedFleet(3, 2, capacity="256MiB")
    fleet.create_pool("p", 32)
    api, socket_path = HttpApi(fleet, 50), fleet.start_gateway("gateway")
    return all(run_trial(fleet, api, socket_path) for _ in range(TRIAL_COUNT))


if __name__ == "__main__":
    run_main(run_test)
