"""An interrupted extension must not shorten a maintenance window. Usage: SCRIPT BINARY OLD_BINARY.

The servers run OLD_BINARY (0.4.0), and the commands BINARY, as at the start of a rolling upgrade. A stopped server has
a window of 1 h. Its extension is slowed by a paused server, and gets SIGINT once a server has logged its
first change. The server must still be in maintenance 40 s later. CONTROL=1 omits the signal.
"""

import signal
import subprocess
import time
from pathlib import Path

from loopback_fleet import BINARY, log_message, wait_until
from operator_support import IS_CONTROL, OLD_BINARY, OperatorFleet, run_main

MAINTAINED_SERVER = "r3s1"


def main():
    fleet = OperatorFleet(4, 2, default_binary=OLD_BINARY)
    fleet.cli_binary = BINARY

    def count_logged_changes():
        return sum(path.read_text().count("server maintenance") for path in Path(fleet.directory, "logs").iterdir())

    def count_logged_queries():
        return sum(path.read_text().count("duration_ms=0") for path in Path(fleet.directory, "logs").iterdir())

    fleet.run_command("server", "maintenance", MAINTAINED_SERVER, "--duration", "1h", check=True)
    fleet.stop_processes([MAINTAINED_SERVER], signal.SIGTERM)
    time.sleep(3)
    previous_count = count_logged_changes() - count_logged_queries()
    paused_servers = ["r1s0", "r2s1"]
    fleet.send_signal(paused_servers, signal.SIGSTOP)
    process = subprocess.Popen(
        [BINARY, "server", "maintenance", MAINTAINED_SERVER, "--duration", "2h"],
        env=fleet.environment,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    assert wait_until(lambda: count_logged_changes() - count_logged_queries() > previous_count, 20, 0.005), (
        "no server logged the extension"
    )
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    log_message(f"the extension ended with exit_code={process.wait()}")
    fleet.send_signal(paused_servers, signal.SIGCONT)
    time.sleep(40)
    state = next(server["state"] for server in fleet.list_servers() if server["name"] == MAINTAINED_SERVER)
    log_message(f"expected state=maintenance; got state={state}")
    return int(state != "maintenance")


run_main(main)
