"""A drain that cannot finish names the shortfall in `server drain --wait`.

Three servers hold a pool with two copies, and one is drained. CONTROL=1 has a fourth server.
"""

import re
import subprocess

from loopback_fleet import BINARY, log_message
from operator_support import IS_CONTROL, OperatorFleet, run_main

DRAIN_TIMEOUT_S = 45
PROGRESS_PATTERN = re.compile(r"Server \S+ is draining|Server \S+: [^(]* left to move \([^)]*\)")


def main():
    fleet = OperatorFleet(4 if IS_CONTROL else 3, 1)
    fleet.create_pool("p", 32, copies=2)
    assert fleet.wait_until_healthy(["p"], 60), "the pool is not healthy"
    result = subprocess.run(
        ["timeout", str(DRAIN_TIMEOUT_S), BINARY, "server", "drain", "r2s0", "--wait"],
        env=fleet.environment,
        capture_output=True,
        text=True,
    )
    output = result.stdout + result.stderr
    log_message(f"exit code {result.returncode}:\n{output}")
    if result.returncode == 0:
        return 0
    fleet.log_command("server", "remove", "r2s0")
    return int(all(PROGRESS_PATTERN.fullmatch(line) for line in output.splitlines()))


run_main(main)
