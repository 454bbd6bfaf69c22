"""`pool delete` deletes the pool, but exits 1 and reports a lost quorum, if one rack has just fallen silent.

Promise: the exit code is 0 on success; the failure of one rack leaves each pool a manager.
Steps: one of four racks pauses. 1 to 2 s later, 24 pools with more members than voters are deleted. Up to 3 rounds.
Expected: exit code 0. Got: some commands fail after up to 21 s with "the voters have no leader; a majority must be
running" and "restart or remove" a paused server, although the pool is gone and 9 of 12 servers run.
CONTROL=1 omits the pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from loopback_fleet import log_message
from replication_support import IS_CONTROL, TrackedFleet, run_main

POOL_COUNT = 24


def main():
    fleet = TrackedFleet(4, 3, capacity="512MiB")

    def delete_pool(index):
        time.sleep(1 + index / POOL_COUNT)
        result = fleet.run_command("pool", "delete", f"p{index}", "--force")
        if result.returncode != 0:
            log_message(f"pool_exists={bool(fleet.get_pool(f'p{index}'))}", result.stderr.strip())
        return result.returncode != 0

    for rack in range(3):
        for index in range(POOL_COUNT):
            fleet.create_pool(f"p{index}", 40, iops=1000)
        time.sleep(2)
        paused_servers = [] if IS_CONTROL else fleet.get_rack_servers(rack)
        fleet.send_signal(paused_servers, signal.SIGSTOP)
        failure_count = sum(ThreadPoolExecutor(POOL_COUNT).map(delete_pool, range(POOL_COUNT)))
        log_message(f"expected: no failed deletion; got: {failure_count} of {POOL_COUNT}")
        fleet.send_signal(paused_servers, signal.SIGCONT)
        if failure_count > 0:
            return False
        time.sleep(5)
    return True


run_main(main)
