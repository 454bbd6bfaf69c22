"""Payloads of up to 32 MiB work over TLS 1.2, also on a range that an earlier connection has written.

No process or link fails, and there is one gateway. One connection writes 32 MiB and is then idle. qemu-io overwrites
that range over TLS 1.2 and a link of 100 Mbit/s, in a volume of 16 GiB on 256 shards. The write must succeed.
CONTROL=1 omits the first write.
Needs its own network namespace, because it limits a rate on `lo`.
Usage: tls12_overwrite_closes_connection.py BINARY. Exit code 1 if the write fails, 0 if not, 2 on a set-up error.
"""

import signal
import socket
import subprocess

from clients_support import IS_CONTROL, connect_unix, exit_with_result, issue_credential, start_gateway
from loopback_fleet import MIB, Fleet, log_message

ROUND_COUNT = 5


def limit_request_rate(port):
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 65536",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(6, 6, capacity="4GiB", iops=5000)
    fleet.create_pool("p", 16384, iops=30000)
    issue_credential(fleet, "p")
    port = fleet.base_port + 100
    limit_request_rate(port)
    credentials = f"tls-creds-psk,id=tls0,endpoint=client,dir={fleet.directory},username=p+host"
    image = f"driver=nbd,host=127.0.0.1,port={port},export=p/v,tls-creds=tls0"
    command = ["qemu-io", "--object", f"{credentials},priority=NORMAL:-VERS-TLS1.3", "--image-opts", image, "-c"]
    failure_count = 0
    for _ in range(ROUND_COUNT):
        handle = connect_unix(start_gateway(fleet, "g0", port), "p/v")
        if not IS_CONTROL:
            handle.pwrite(b"w" * 32 * MIB, 0)
        failure_count += subprocess.run([*command, "write -q 0 32M"], timeout=60).returncode != 0
        fleet.stop_processes(["g0"], signal.SIGTERM)
    with open(f"{fleet.directory}/logs/g0.log") as log_file:
        failure_lines = [line for line in log_file if "NBD request failed" in line]
    log_message(f"{failure_count} of {ROUND_COUNT} writes failed", *failure_lines[:1])
    return 1 if failure_count else 0


exit_with_result(run_test)
