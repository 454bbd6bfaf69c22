"""Usage: failed_starts_defeat_confirmation.py BINARY

Three servers hold a pool with three copies. One stops for good. A second one is restarted, and its first 33 starts fail
because its listen address is not assigned to the host yet (systemd repeats a failed start every second). Its disk is
intact. The script then runs `server confirm --all`, and reads with two of three copies running.

Environment: REBOOT=1 also erases the server's host memory. BASE_PORT, DISK_ROOT. CONTROL=1 has 3 failed starts.
Exit code: 1 if the read fails, 0 if it succeeds, 2 on a set-up error.
"""

import os
import signal
import time

from loopback_fleet import connect_volume, describe_pool, log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, check_read, require_condition, run_main

FAILED_START_COUNT = 3 if IS_CONTROL else 33
UNASSIGNED_HOST = "192.0.2.1"  # Reserved for documentation, and only passed to bind().


def run_failed_start(fleet, name, arguments):
    """Starts server `name` with a listen address that bind() refuses, and returns its exit code."""
    fleet.start_process(name, *(argument.replace("127.0.0.1", UNASSIGNED_HOST) for argument in arguments))
    return fleet.processes.pop(name).wait(20)


def run_test():
    fleet = TrackedFleet(3, 1, capacity="256MiB")
    fleet.create_pool("p", 32)
    require_condition(fleet.wait_until_healthy(["p"], 60), "pool p is not healthy")
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    handle.pwrite(make_block(1, 0), 0)

    arguments = fleet.processes["r1s0"].args[1:]
    fleet.stop_processes(["r2s0"])
    time.sleep(5)
    fleet.stop_processes(["r1s0"], signal.SIGTERM)
    if os.environ.get("REBOOT") == "1":
        fleet.erase_host_memory(["r1s0"])
    exit_codes = {run_failed_start(fleet, "r1s0", arguments) for _ in range(FAILED_START_COUNT)}
    log_message(f"{FAILED_START_COUNT} starts ended with exit_codes={exit_codes}: {fleet.get_log_lines('r1s0')[-1]}")
    fleet.start_servers(["r1s0"])
    time.sleep(3)
    log_message("read before the confirmation:", check_read(handle, 1, 0))
    confirmation = fleet.run_command("server", "confirm", "--all")
    log_message(f"server confirm --all: exit_code={confirmation.returncode}", confirmation.stdout, confirmation.stderr)
    result = check_read(handle, 1, 0)
    log_message("read after the confirmation:", result)
    log_message(describe_pool(fleet, "p"))
    return result[0] == "ok"


if __name__ == "__main__":
    run_main(run_test)
