"""`secret rotate` must refuse a step that a running server cannot load. Usage: SCRIPT BINARY OLD_BINARY.

One of four servers runs OLD_BINARY. After step 1 it restarts. With CONTROL=1, the rotation is left out.
"""

import os
import signal
import sys
import time

import loopback_fleet
from loopback_fleet import BINARY, log_message
from suspects_support import IS_CONTROL, TrackedFleet, run_main

OLD_SERVER = "r3s0"


class MixedFleet(TrackedFleet):
    def start_process(self, name, *arguments):
        loopback_fleet.BINARY = os.path.abspath(sys.argv[2]) if name == OLD_SERVER else BINARY
        arguments = arguments[: arguments.index("--busy-poll")] if name == OLD_SERVER else arguments
        super().start_process(name, *arguments)
        loopback_fleet.BINARY = BINARY


def main():
    fleet = MixedFleet(rack_count=4, servers_per_rack=1)
    if not IS_CONTROL:
        fleet.run_logged_command("secret", "rotate")
    fleet.stop_processes([OLD_SERVER], signal.SIGTERM)
    fleet.start_servers([OLD_SERVER])
    time.sleep(8)
    exit_code, state = fleet.processes[OLD_SERVER].poll(), fleet.get_servers()[OLD_SERVER]["state"]
    with open(f"{fleet.directory}/logs/{OLD_SERVER}.log") as log_file:
        log_message(
            f"{OLD_SERVER}: exit_code={exit_code} state={state} last_log_line={log_file.readlines()[-1].strip()!r}"
        )
    return exit_code is None and state == "up"


run_main(main)
