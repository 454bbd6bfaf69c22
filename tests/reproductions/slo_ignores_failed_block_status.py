"""`pool slo` marks a 10 s window as missed if a request failed in it.

Two of the three replicas of a pool are paused. A client sends a block status request, as `qemu-img convert` and
`nbdcopy` do before they read, and gets EIO after 25 s. The servers resume. `pool slo` must report a missed window.
CONTROL=1 sends a read instead.
Usage: slo_ignores_failed_block_status.py BINARY. Exit code 1 if no window is missed, 0 if one is, 2 on a set-up error.
"""

import signal
import time

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import Fleet, log_message, wait_until


def run_test():
    fleet = Fleet(3, 1)
    fleet.create_pool("p", 64)
    handle = connect_unix(start_gateway(fleet, "g0"), "p/v")
    handle.pwrite(b"x" * 4096, 0)
    time.sleep(3)
    paused_names = fleet.servers[1:]
    fleet.send_signal(paused_names, signal.SIGSTOP)
    try:
        handle.pread(4096, 0) if IS_CONTROL else handle.block_status(4096, 0, lambda *_: 0)
        raise AssertionError("the request succeeded without a quorum")
    except nbd.Error as error:
        assert error.errno == "EIO", f"unexpected error: {error}"
    fleet.send_signal(paused_names, signal.SIGCONT)
    is_missed = wait_until(lambda: fleet.get_json("pool", "slo", "p").get("windows_missed"), 45, 1)
    log_message(f"the request failed with EIO; pool slo: {fleet.get_json('pool', 'slo', 'p')}")
    return 0 if is_missed else 1


exit_with_result(run_test)
