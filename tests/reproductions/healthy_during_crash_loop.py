"""Usage: healthy_during_crash_loop.py BINARY   (needs root and /dev/fuse)

Three racks, three copies. The disk of one server fails each write of tenant data, so the server exits, and it is
restarted after
1 s as by its systemd unit. A client keeps 16 writes in flight, and none can succeed. `pool show` is sampled from 10 s
to 45 s.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 does not restart the server.
Exit code: 1 if over 10% of the samples are `healthy` while no write succeeds, 0 otherwise, 2 on a set-up error.
"""

import random
import threading
import time

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, enter_mount_namespace, run_main, write_range
from loopback_fleet import MIB, connect_volume, count_values, log_message, send_requests

SERVER, VOLUME_BYTES = "r0s0", 8 * MIB


def main():
    enter_mount_namespace()
    fleet = LeadsFleet(3, 1, faulty_names=[SERVER])
    fleet.create_pool("p", 32, iops=8000, volume_mib=VOLUME_BYTES // MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    write_range(handle, 1, 0, VOLUME_BYTES)
    time.sleep(1)
    fleet.faulty_files[SERVER].fails_tenant_writes[0] = True
    is_finished, write_results, states = threading.Event(), [], []

    def restart_after_exit():
        while not is_finished.wait(0.02):
            if fleet.processes[SERVER].poll() is not None and not IS_CONTROL and not is_finished.wait(1):
                fleet.start_servers([SERVER])

    def send_writes():
        while not is_finished.wait(0.05):
            write_results.extend(
                send_requests(handle, "write", 2, random.sample(range(0, VOLUME_BYTES, BLOCK_BYTES), 16)).values()
            )

    threads = [threading.Thread(target=function) for function in (restart_after_exit, send_writes)]
    for thread in threads:
        thread.start()
    time.sleep(10)
    deadline = time.monotonic() + 35
    while time.monotonic() < deadline:
        states.append(str(fleet.get_pool("p").get("state")))
        time.sleep(0.2)
    write_counts = count_values(write_results)
    is_finished.set()
    for thread in threads:
        thread.join()
    log_message(f"writes: {write_counts}; expected: no sample is healthy; got: {count_values(states)}")
    return 1 if "ok" not in write_counts and states.count("healthy") > len(states) / 10 else 0


if __name__ == "__main__":
    run_main(main)
