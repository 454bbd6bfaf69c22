"""A running gateway needs one running server among its join addresses or the servers that it has seen.

The gateway has one join address and serves volume v0. That one server is killed, and the pool becomes healthy again.
The gateway still serves v0. Each of the pool's other volumes must be readable through it too.
CONTROL=1 runs the gateway with --threads 1 instead of 4, the default from 16 cores on.
Usage: idle_thread_join_address.py BINARY. Exit code 1 if a volume is unreadable, 0 if not, 2 on a set-up error.
"""

import time

from clients_support import IS_CONTROL, RawConnection, exit_with_result, start_gateway
from loopback_fleet import Fleet, describe_pool, log_message

VOLUME_COUNT = 4


def run_test():
    fleet = Fleet(5, 2, capacity="256MiB")
    fleet.create_pool("p", 64, iops=1000, volume_mib=4)
    setup_socket_path = start_gateway(fleet, "setup")
    for index in range(VOLUME_COUNT):
        fleet.run_command("volume", "create", f"p/v{index}", "--size", "4MiB", check=True)
        RawConnection(setup_socket_path, f"p/v{index}").write_range(0, bytes([index + 1]) * 4096)
    join_server = fleet.servers[0]
    socket_path = start_gateway(
        fleet, "g0", flags=["--join", f"127.0.0.1:{fleet.ports[join_server]}", "--threads", "1" if IS_CONTROL else "4"]
    )
    attached = RawConnection(socket_path, "p/v0")
    assert attached.read_range(0, 4096) == bytes([1]) * 4096
    fleet.stop_processes([join_server])
    time.sleep(10)
    assert fleet.wait_until_healthy(["p"], 60), describe_pool(fleet, "p")
    assert attached.read_range(0, 4096) == bytes([1]) * 4096
    log_message(f"{join_server} is dead, the pool is healthy, and the gateway serves p/v0")
    failure_count = 0
    for index in range(1, VOLUME_COUNT):
        start_time = time.monotonic()
        try:
            is_correct = RawConnection(socket_path, f"p/v{index}").read_range(0, 4096) == bytes([index + 1]) * 4096
            result = "ok" if is_correct else "wrong data"
        except OSError as error:
            result = repr(error)
        failure_count += result != "ok"
        log_message(f"read of p/v{index} after {time.monotonic() - start_time:.1f} s: {result}")
    with open(f"{fleet.directory}/logs/g0.log") as log_file:
        log_message("last line of the gateway's log:", log_file.read().splitlines()[-1])
    return 1 if failure_count else 0


exit_with_result(run_test)
