"""A server that is paused during a secret rotation must block a step, or adopt the new secret when it resumes.

Usage: SCRIPT BINARY. With CONTROL=1, the server is paused for the same time before the rotation instead.
"""

import shutil
import signal
import time

from access_support import IS_CONTROL, read_log, run_main
from loopback_fleet import Fleet, log_message, wait_until

PAUSED_SERVER = "r3s1"


def try_step(fleet, timeout_s):
    is_accepted = wait_until(lambda: fleet.run_command("secret", "rotate").returncode == 0, timeout_s)
    time.sleep(2)
    return is_accepted


def get_state(fleet):
    return {server["name"]: server["state"] for server in fleet.list_servers()}.get(PAUSED_SERVER)


def run_test():
    fleet = Fleet(4, 2)
    fleet.create_pool("db", 16, iops=1000)
    old_secret_path = shutil.copy(f"{fleet.directory}/secret", f"{fleet.directory}/old-secret")
    fleet.send_signal([PAUSED_SERVER], signal.SIGSTOP)
    time.sleep(5)
    if IS_CONTROL:
        fleet.send_signal([PAUSED_SERVER], signal.SIGCONT)
    step_count = 0
    while step_count < 3 and try_step(fleet, 20):
        step_count += 1
    fleet.send_signal([PAUSED_SERVER], signal.SIGCONT)
    log_message(f"steps accepted before SIGCONT: {step_count}")
    for step in range(step_count + 1, 4):
        if not try_step(fleet, 30):
            return [f"step {step} is refused although every process runs and has the present file"]
    violations = []
    if not wait_until(lambda: get_state(fleet) == "up", 40):
        violations.append(
            f"40 s after SIGCONT, {PAUSED_SERVER} runs with the present secret file, but is {get_state(fleet)}"
        )
        log_message(*[line for line in read_log(fleet, PAUSED_SERVER).splitlines() if "secret file" in line])
    result = fleet.run_command(
        "server", "list", "--secret-file", old_secret_path, "--join", f"127.0.0.1:{fleet.ports[PAUSED_SERVER]}"
    )
    if result.returncode == 0:
        violations.append(f"{PAUSED_SERVER} still accepts the old secret after step 3")
    return violations


run_main(run_test)
