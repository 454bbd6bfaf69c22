"""A connection's unread replies make no other connection wait.

A client requests 24 MiB of volume p/w and reads no reply, as a paused process does. The rate of a second client's
32 MiB writes to volume p/v must stay above half of its earlier value. The disks have a latency of 5 ms.
CONTROL=1 puts the paused client's volume in another pool.
Usage: paused_reader_slows_large_writes.py BINARY. Exit code 1 if the rate drops, 0 if not, 2 on a set-up error.
"""

import time

from clients_support import IS_CONTROL, READ, RawConnection, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

WRITE_MIB = 32
WRITE_COUNT = 8


class SlowDiskFleet(Fleet):
    def start_process(self, name, *arguments):
        super().start_process(name, *("5ms" if argument == "200us" else argument for argument in arguments))


def measure_write_rate(handle):
    """Returns the MiB/s of the fastest of WRITE_COUNT writes."""
    payload, durations = b"w" * WRITE_MIB * MIB, []
    for _ in range(WRITE_COUNT):
        start_time = time.monotonic()
        handle.pwrite(payload, 0)
        durations.append(time.monotonic() - start_time)
    return WRITE_MIB / min(durations)


def run_test():
    fleet = SlowDiskFleet(4, 2, iops=200_000, bandwidth="4000MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", 256, iops=100_000, volume_mib=64)
    fleet.create_pool("q", 64)
    fleet.run_command("volume", "create", "p/w", "--size", "64MiB", check=True)
    socket_path = start_gateway(fleet, "g0")
    handle = connect_unix(socket_path, "p/v")
    initial_rate = measure_write_rate(handle)
    paused_client = RawConnection(socket_path, "q/v" if IS_CONTROL else "p/w")
    for index in range(24):
        paused_client.send_request(READ, index * MIB, MIB, cookie=index)
    time.sleep(3)
    rate = measure_write_rate(handle)
    log_message(f"{initial_rate:.0f} MiB/s alone, {rate:.0f} MiB/s beside the paused client")
    return int(rate < initial_rate / 2)


exit_with_result(run_test)
