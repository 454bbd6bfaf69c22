"""A secret rotation whose steps are all accepted must leave every gateway working, without a restart.

No fault is injected. All processes share one secret file, as after `cluster up`, and each step is repeated until
`secret rotate` accepts it. Each round uses new processes, because the outcome depends on their random poll times.

Usage: SCRIPT BINARY. With CONTROL=1, the script waits 2 s after each step.
"""

import random
import time

import nbd

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message

ROUND_COUNT = 10
VOLUME_COUNT = 4
STEP_TIMEOUT_S = 15


def run_rotation(fleet):
    """Returns None, or the refusal of a step that was not accepted within STEP_TIMEOUT_S."""
    for step in (1, 2, 3):
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while (result := fleet.run_command("secret", "rotate")).returncode != 0:
            if time.monotonic() > deadline:
                return f"step {step} is still refused after {STEP_TIMEOUT_S} s: {result.stderr.strip()}"
            time.sleep(0.05)
        if IS_CONTROL:
            time.sleep(2)
    return None


def find_failed_request(gateway):
    status_code, _ = gateway.send_request("GET", "/api/v1/pools", token=gateway.get_token())
    if status_code != 200:
        return f"GET /api/v1/pools with the new token returned {status_code}"
    for index in range(VOLUME_COUNT):
        try:
            gateway.connect_unix(f"db/v{index}").pwrite(b"w" * 4096, 0)
        except nbd.Error as error:
            return f"db/v{index}: {error}"
    return None


def run_round(fleet):
    """Returns the description of a violation, or None."""
    gateways = [Gateway(fleet, f"g{index}", index, flags=("--threads", "4")) for index in range(3)]
    time.sleep(1.5 + random.random())
    if refusal := run_rotation(fleet):
        return refusal
    time.sleep(3)
    fleet.create_pool("db", 32, iops=1000, volume_mib=4)
    for index in range(VOLUME_COUNT):
        fleet.run_command("volume", "create", f"db/v{index}", "--size", "4MiB", check=True)
    for gateway in gateways:
        warnings = [line for line in gateway.read_log().splitlines() if " warning " in line]
        log_message(f"gateway {gateway.name}: warning_count={len(warnings)}", *warnings[:1])
        if failure := find_failed_request(gateway):
            return f"after three accepted steps, a request to gateway {gateway.name} failed: {failure}"
    return None


def run_test():
    for _ in range(ROUND_COUNT):
        fleet = Fleet(3, 1, capacity="256MiB")
        if violation := run_round(fleet):
            return [violation]
        fleet.stop_processes(list(fleet.processes))
    return []


run_main(run_test)
