"""With the TLS options of clients.md, QEMU resends its requests after a gateway restart.

qemu-io writes 1 MiB at a time over TLS. The gateway's host loses power: the NBD port drops all packets, the gateway
gets SIGKILL, and its sockets expire. The gateway then starts again. The writes must resume within TIMEOUT_S (40).
CONTROL=1 drops no packets, as in a crash of only the process. KEEPALIVE=0 omits `server.keep-alive=on`, and a
tcp_keepalive_time of 10 s.
Needs its own network namespace, because it adds a packet filter and changes sysctl values.
Usage: tls_guest_hangs_after_gateway_power_loss.py BINARY. Exit code 1 after a hang, 0 without, 2 on a set-up error.
"""

import os
import socket
import subprocess
import time
from pathlib import Path

from clients_support import IS_CONTROL, exit_with_result, issue_credential, start_gateway
from loopback_fleet import Fleet, log_message, wait_until

ROUND_COUNT = 4
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 40))
MAX_RETRANSMISSION_DELAY_S = 120
USES_KEEPALIVE = os.environ.get("KEEPALIVE") != "0"
# The options of clients.md for a guest that connects over TCP.
GUEST_OPTIONS = "driver=nbd,server.type=inet,server.host=127.0.0.1,tls-creds=tls0,reconnect-delay=120"


def set_tcp_option(name, value):
    Path(f"/proc/sys/net/ipv4/tcp_{name}").write_text(str(value))


def list_sockets(selector):
    command = ["ss", "-Htno", "exclude", "time-wait", selector]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def drop_packets(port):
    rules = (
        "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; "
        f"add rule ip outage input tcp dport {port} drop; add rule ip outage input tcp sport {port} drop"
    )
    subprocess.run(["nft", rules], check=True)


def wait_for_progress(output_path, timeout_s):
    initial_size = output_path.stat().st_size
    return wait_until(lambda: output_path.stat().st_size > initial_size, timeout_s, 0.1)


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    set_tcp_option("orphan_retries", 1)
    set_tcp_option("fin_timeout", 1)
    fleet = Fleet(4, 1, capacity="256MiB", iops=3000, bandwidth="40MiB/s", server_flags=["--emulate-device"])
    fleet.create_pool("p", 64, iops=1000)
    issue_credential(fleet, "p")
    port = fleet.base_port + 10
    start_gateway(fleet, "g0", port)
    credentials = f"tls-creds-psk,id=tls0,endpoint=client,dir={fleet.directory},username=p+host"
    image = f"{GUEST_OPTIONS},server.port={port},export=p/v"
    if USES_KEEPALIVE:
        set_tcp_option("keepalive_time", 10)
        image += ",server.keep-alive=on"
    input_path, output_path = Path(fleet.directory, "commands"), Path(fleet.directory, "output")
    input_path.write_text("write 0 1M\n" * 100_000)
    with input_path.open() as input_file, output_path.open("w") as output_file:
        writer = subprocess.Popen(
            ["qemu-io", "--object", credentials, "--image-opts", image], stdin=input_file, stdout=output_file
        )
    try:
        for round_index in range(ROUND_COUNT):
            time.sleep(1)
            assert wait_for_progress(output_path, 10), "qemu-io completes no write before the fault"
            if not IS_CONTROL:
                drop_packets(port)
            fleet.stop_processes(["g0"])
            if not IS_CONTROL:
                assert wait_until(lambda: not list_sockets(f"sport = :{port}"), 90), "a gateway socket remains"
                subprocess.run(["nft", "delete table ip outage"], check=True)
            start_gateway(fleet, "g0", port)
            has_resumed = wait_for_progress(output_path, TIMEOUT_S)
            if not has_resumed and "timer:" in list_sockets(f"dport = :{port}"):
                has_resumed = wait_for_progress(output_path, MAX_RETRANSMISSION_DELAY_S)
            log_message(f"round {round_index}: {has_resumed=}; QEMU's socket:", list_sockets(f"dport = :{port}"))
            assert "failed" not in output_path.read_text(), "a write failed"
            if not has_resumed:
                assert writer.poll() is None, f"qemu-io ended: returncode={writer.returncode}"
                # A new client shows that the gateway serves the volume.
                command = ["qemu-io", "--object", credentials, "--image-opts", image, "-c", "write -q 1M 4k"]
                subprocess.run(command, check=True, timeout=10)
                return 1
    finally:
        writer.kill()
    return 0


exit_with_result(run_test)
