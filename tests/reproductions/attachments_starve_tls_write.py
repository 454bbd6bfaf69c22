"""A write is answered while its pool has a write quorum, also while other clients attach to the volume.

No process or link fails, and there is one gateway. A TLS client receives 50 Mbit/s, and keeps 16 reads of 128 KiB in
flight. Another client attaches to the volume every 20 ms, and sends no request. The TLS client sends one write of
4 KiB, which must be answered within 40 s.
CONTROL=1 attaches the other client every 2 s.
Needs its own network namespace, because it limits a rate on `lo`.
Usage: attachments_starve_tls_write.py BINARY. Exit code 1 if the write gets no acknowledgment, 0 if it does, 2 on a
set-up error.
"""

import socket
import subprocess
import threading
import time

import nbd

from clients_support import IS_CONTROL, RawConnection, connect_tls, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message

READ_BYTES = 128 * 1024
QUEUE_DEPTH = 16
TIMEOUT_S = 40


def limit_reply_rate(port):
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 50mbit quantum 1500",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def attach_periodically(socket_path, stop_event):
    while not stop_event.wait(2 if IS_CONTROL else 0.02):
        RawConnection(socket_path, "p/v").socket.close()


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(4, 1, capacity="256MiB")
    fleet.create_pool("p", 32, iops=2000)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 10
    limit_reply_rate(port)
    socket_path = start_gateway(fleet, "g0", port)
    handle = connect_tls(port, "p/v", key_path)
    handle.pwrite(b"O" * 8192, 0)
    read_errors, write_errors, stop_event = [], [], threading.Event()
    thread = threading.Thread(target=attach_periodically, args=(socket_path, stop_event), daemon=True)
    thread.start()

    def send_reads(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and not write_errors:
            while handle.aio_in_flight() < QUEUE_DEPTH:
                handle.aio_pread(nbd.Buffer(READ_BYTES), 0, lambda error: read_errors.append(error.value) or 1)
            handle.poll(50)

    send_reads(5)
    read_errors.clear()
    start_time = time.monotonic()
    payload = nbd.Buffer.from_bytearray(bytearray(b"N" * 4096))
    handle.aio_pwrite(payload, 0, lambda error: write_errors.append(error.value) or 1)
    send_reads(TIMEOUT_S)
    log_message(
        f"{time.monotonic() - start_time:.1f} s after the write: write_errors={write_errors} "
        f"successful_read_count={read_errors.count(0)}"
    )
    stop_event.set()
    thread.join()
    return 0 if write_errors == [0] else 1


exit_with_result(run_test)
