"""On SIGTERM a gateway answers the requests in progress for up to 5 s.

A TLS client on a 100 Mbit/s link keeps 8 reads of 256 KiB in flight. The gateway gets SIGTERM. Every read that the
client had sent at least 50 ms earlier must complete.
CONTROL=1 sends no further read after the signal.
Needs its own network namespace, because it limits the rate of the NBD port on `lo`.
Usage: sigterm_reset_discards_replies.py BINARY. Exit code 1 if such a read fails, 0 if not, 2 on a set-up error.
"""

import contextlib
import functools
import signal
import socket
import subprocess
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message

TLS_PORT = 11000
QUEUE_DEPTH = 8
READ_BYTES = 256 * 1024
MIN_AGE_S = 0.05
SIGNAL_DELAY_S = 2


def limit_reply_rate():
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {TLS_PORT} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 64)
    key_path = issue_credential(fleet, "p")
    start_gateway(fleet, "g0", TLS_PORT)
    limit_reply_rate()
    handle = connect_tls(TLS_PORT, "p/v", key_path)
    send_times, completed_indices = [], set()

    def record_completion(index, error):
        if not error.value:
            completed_indices.add(index)
        return 1

    start_time, signal_time = time.monotonic(), None
    with contextlib.suppress(nbd.Error):
        while signal_time is None or (handle.aio_in_flight() and time.monotonic() < signal_time + 10):
            if signal_time is None and time.monotonic() > start_time + SIGNAL_DELAY_S:
                if IS_CONTROL:
                    time.sleep(0.01)
                signal_time = time.monotonic()
                fleet.send_signal(["g0"], signal.SIGTERM)
            while handle.aio_in_flight() < QUEUE_DEPTH and not (IS_CONTROL and signal_time):
                handle.aio_pread(nbd.Buffer(READ_BYTES), 0, functools.partial(record_completion, len(send_times)))
                send_times.append(time.monotonic())
            handle.poll(10)
    assert signal_time is not None, "the connection failed before the signal"
    failed_count = sum(
        send_time < signal_time - MIN_AGE_S and index not in completed_indices
        for index, send_time in enumerate(send_times)
    )
    log_message(
        f"failed reads that were in progress: {failed_count};",
        f"the connection ended {time.monotonic() - signal_time:.2f} s after the signal",
    )
    return 1 if failed_count else 0


exit_with_result(run_test)
