"""On three racks, a healthy pool must serve reads after the loss of one rack and the reboot of one other server.

Trigger: a rack was away for 8 s shortly before. Its former voters stay excluded for 30 s, so the healthy pool has five
voters. CONTROL=1 omits that earlier outage. Needs root; runs in private namespaces, so BASE_PORT and DISK_ROOT are
unused.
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
    get_rack,
    get_socket_path,
    log_message,
    run_in_namespaces,
    wait_until,
)

VOLUME_MIB = 8
CONTENTS = RANDOM_BYTES[:MIB] * VOLUME_MIB


def is_readable():
    try:
        return NbdClient(get_socket_path("g0"), "p/v", 40).run_request(READ, 0, len(CONTENTS)) == (0, CONTENTS)
    except OSError:
        return False


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=3, servers_per_rack=3)

    def get_pool():
        return fleet.get_json("pool show p", {})

    fleet.run_command("pool create p --capacity 10MiB --iops 3000 --p99 2s --copies 3", check=True)
    fleet.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
    assert NbdClient(get_socket_path("g0"), "p/v").run_request(WRITE, 0, len(CONTENTS), CONTENTS)[0] == 0, (
        "the initial write failed"
    )
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        fleet.stop_processes(fleet.get_rack_servers("r1"))
        time.sleep(8)
        fleet.start_servers(fleet.get_rack_servers("r1"))
    assert wait_until(lambda: get_pool().get("state") == "healthy", 90), "the pool is not healthy"
    time.sleep(8)
    pool = get_pool()
    log_message(f"state={pool['state']} warnings={pool['warnings']} voters={sorted(pool['voters'])}")
    # Only the present manager excludes the former voters, so the rack that fails is not its own.
    kept_rack, lost_rack = ("r2", "r0") if get_rack(pool["manager"]) == "r2" else ("r0", "r2")
    rebooted = next(name for name in pool["voters"] if get_rack(name) == kept_rack and name in pool["members"])
    fleet.stop_processes(fleet.get_rack_servers(lost_rack))
    time.sleep(10)
    fleet.stop_processes([rebooted])
    fleet.erase_host_memory([rebooted])
    fleet.start_servers([rebooted])
    log_message(f"rack {lost_rack} is down, and {rebooted} has rebooted")
    is_served = wait_until(is_readable, 45)
    pool = get_pool()
    log_message(
        f"state={pool.get('state')} voters={sorted(pool.get('voters', []))} reasons={pool.get('reasons', [])[:2]}"
    )
    log_message(f"expected: reads succeed with 2 of 3 copies running; got is_served={is_served}")
    return 0 if is_served else 1


run_in_namespaces(run_test)
