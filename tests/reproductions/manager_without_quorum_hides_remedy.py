"""One of three servers is down and another has rebooted. The status must name the rebooted server or `server confirm`.

The manager keeps its role although it can commit nothing. Its status blames only the absent server and advises `server
remove`. CONTROL=1 restarts the second server without a reboot. Needs root; runs in private namespaces, so BASE_PORT and
DISK_ROOT are unused.
"""

import os
import sys
import time

from history_support import (
    MIB,
    RANDOM_BYTES,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    get_socket_path,
    log_message,
    run_in_namespaces,
)

VOLUME_MIB = 8
CONTENTS = RANDOM_BYTES[:MIB] * VOLUME_MIB


def is_readable():
    try:
        return NbdClient(get_socket_path("g0"), "p/v", 40).run_request(READ, 0, len(CONTENTS)) == (0, CONTENTS)
    except OSError:
        return False


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=1)
    fleet.run_command("pool create p --capacity 10MiB --iops 3000 --p99 2s --copies 3", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
    assert NbdClient(get_socket_path("g0"), "p/v").run_request(WRITE, 0, len(CONTENTS), CONTENTS)[0] == 0, (
        "the initial write failed"
    )
    time.sleep(2)
    manager = fleet.get_json("pool show p")["manager"]
    absent, rebooted = [name for name in fleet.servers if name != manager]
    fleet.stop_processes([absent])
    time.sleep(8)
    fleet.stop_processes([rebooted])
    if not os.environ.get("CONTROL"):
        fleet.erase_host_memory([rebooted])
    fleet.start_servers([rebooted])
    log_message(f"manager={manager} absent={absent} rebooted={rebooted}")
    time.sleep(10)
    if is_readable():
        log_message("reads succeed")
        return 0
    pool = fleet.get_json("pool show p")
    log_message(f"reads fail; state={pool['state']} manager={pool['manager']} reasons={pool['reasons']}")
    is_explained = any(rebooted in reason or "server confirm" in reason for reason in pool["reasons"])
    fleet.run_command("server confirm --all", check=True)
    log_message(f"after `server confirm --all`: is_readable={is_readable()}")
    log_message(f"expected: a reason that names {rebooted} or `server confirm`; got is_explained={is_explained}")
    return 0 if is_explained else 1


run_in_namespaces(run_test)
