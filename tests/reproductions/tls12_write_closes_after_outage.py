"""Payloads of up to 32 MiB work over TLS 1.2, also after an outage has ended.

The servers are paused for 4 s, during which a client starts a write of 32 MiB and is killed. Once the pool is healthy,
qemu-io writes 32 MiB over TLS 1.2 and a link of 100 Mbit/s through the same gateway. The write must succeed.
CONTROL=1 sends no write during the pause.
Needs its own network namespace, because it limits a rate on `lo`.
Usage: tls12_write_closes_after_outage.py BINARY. Exit code 1 if the write fails, 0 if not, 2 on a set-up error.
"""

import signal
import socket
import subprocess
import time

import nbd

from clients_support import IS_CONTROL, connect_tls, exit_with_result, issue_credential, start_gateway
from loopback_fleet import MIB, Fleet, log_message

ROUND_COUNT = 3


def limit_request_rate(port):
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 65536",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def pause_servers(fleet, handle):
    time.sleep(0.5)
    fleet.send_signal(fleet.servers, signal.SIGSTOP)
    if not IS_CONTROL:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(32 * MIB)), 0)
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        handle.poll(100)


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(6, 6, capacity="256MiB", iops=5000)
    fleet.create_pool("p", 2048, iops=30000, volume_mib=512)
    key_path = issue_credential(fleet, "p")
    port = fleet.base_port + 100
    limit_request_rate(port)
    credentials = f"tls-creds-psk,id=tls0,endpoint=client,dir={fleet.directory},username=p+host"
    image = f"driver=nbd,host=127.0.0.1,port={port},export=p/v,tls-creds=tls0"
    command = ["qemu-io", "--object", f"{credentials},priority=NORMAL:-VERS-TLS1.3", "--image-opts", image, "-c"]
    failure_count = 0
    for _ in range(ROUND_COUNT):
        start_gateway(fleet, "g0", port)
        pause_servers(fleet, connect_tls(port, "p/v", key_path))
        time.sleep(0.5)
        fleet.send_signal(fleet.servers, signal.SIGCONT)
        time.sleep(5)
        assert fleet.wait_until_healthy(["p"], 90), "pool p is not healthy"
        failure_count += subprocess.run([*command, "write -q 0 32M"], timeout=60).returncode != 0
        fleet.stop_processes(["g0"], signal.SIGTERM)
    with open(f"{fleet.directory}/logs/g0.log") as log_file:
        failure_lines = [line for line in log_file if "NBD request failed" in line]
    log_message(f"{failure_count} of {ROUND_COUNT} writes failed", *failure_lines[-1:])
    return 1 if failure_count else 0


exit_with_result(run_test)
