"""A gateway's unanswered requests stay within --memory-limit.

One of three racks is killed, so writes wait for a quorum while reads continue. One connection sends 1,500 writes of
4 KiB (6 MiB in total), and another reads 256 KiB between any two of them. With --memory-limit 64MiB, the gateway's
resident memory must grow by less than twice that limit.
CONTROL=1 does all reads before the writes.
Usage: queued_writes_exceed_memory_limit.py BINARY. Exit code 1 above the limit, 0 within it, 2 on a set-up error.
"""

import os
import time

from clients_support import IS_CONTROL, WRITE, RawConnection, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

MEMORY_LIMIT_MIB = int(os.environ.get("MEMORY_LIMIT_MIB", 64))
WRITE_COUNT = int(os.environ.get("WRITE_COUNT", 1500))
READ_BYTES = 256 * 1024


def get_peak_memory_mib(process):
    with open(f"/proc/{process.pid}/status") as status_file:
        return next(int(line.split()[1]) for line in status_file if line.startswith("VmHWM")) // 1024


def run_test():
    fleet = Fleet(3, 1, iops=40000, bandwidth="1GiB/s")
    fleet.create_pool("p", 256, iops=20000)
    socket_path = start_gateway(fleet, "g0", flags=["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"])
    reader, writer = RawConnection(socket_path, "p/v"), RawConnection(socket_path, "p/v")
    reader.write_range(0, os.urandom(READ_BYTES))
    fleet.stop_processes(fleet.get_rack_servers(0))
    time.sleep(2)
    initial_memory_mib = get_peak_memory_mib(fleet.processes["g0"])
    for _ in range(WRITE_COUNT if IS_CONTROL else 0):
        reader.read_range(0, READ_BYTES)
    for index in range(WRITE_COUNT):
        writer.send_request(WRITE, MIB + index * 4096, 4096, b"w" * 4096, cookie=index)
        if not IS_CONTROL:
            reader.read_range(0, READ_BYTES)
    time.sleep(1)
    growth_mib = get_peak_memory_mib(fleet.processes["g0"]) - initial_memory_mib
    log_message(
        f"{WRITE_COUNT * 4096 // MIB} MiB of waiting writes: growth_mib={growth_mib} "
        f"memory_limit_mib={MEMORY_LIMIT_MIB}"
    )
    return 1 if growth_mib > 2 * MEMORY_LIMIT_MIB else 0


exit_with_result(run_test)
