"""Payloads of up to 32 MiB work over TLS 1.2, also while another connection writes other blocks of the volume.

No process or link fails, and there is one gateway. qemu-io writes the first 32 MiB of a volume over TLS 1.2 and a link
of 50 Mbit/s. A second connection, opened earlier, sends writes of 4 KiB to the second half of the volume. No block
has two writers, so the large write must succeed. CONTROL=1 sends the small writes to another volume of the pool.
Needs its own network namespace, because it limits a rate on `lo`.
Usage: SCRIPT BINARY. Exit code 1 if the write fails, 0 if not, 2 on a set-up error.
"""

import random
import socket
import subprocess

from clients_support import (
    IS_CONTROL,
    connect_unix,
    exit_with_result,
    issue_credential,
    limit_request_rate,
    start_gateway,
)
from loopback_fleet import MIB, Fleet, log_message, send_requests

ROUND_COUNT = 5
QUEUE_DEPTH = 16


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 256, iops=6000, volume_mib=128)
    fleet.run_command("volume", "create", "p/other", "--size", "128MiB", check=True)
    issue_credential(fleet, "p")
    port = fleet.base_port + 100
    limit_request_rate(port)
    handle = connect_unix(start_gateway(fleet, "g0", port), "p/other" if IS_CONTROL else "p/v")
    credentials = f"tls-creds-psk,id=tls0,endpoint=client,dir={fleet.directory},username=p+host"
    image = f"driver=nbd,host=127.0.0.1,port={port},export=p/v,tls-creds=tls0"
    command = ["qemu-io", "--object", f"{credentials},priority=NORMAL:-VERS-TLS1.3", "--image-opts", image, "-c"]
    failure_count = 0
    for _ in range(ROUND_COUNT):
        with subprocess.Popen([*command, "write -q 0 32M"]) as process:
            while process.poll() is None:
                offsets = random.sample(range(64 * MIB, 128 * MIB, 4096), QUEUE_DEPTH)
                assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}, "a small write failed"
        failure_count += process.returncode != 0
    with open(f"{fleet.directory}/logs/g0.log") as log_file:
        failure_lines = [line for line in log_file if "NBD request failed" in line]
    log_message(f"{failure_count} of {ROUND_COUNT} writes failed", *failure_lines[:1])
    return 1 if failure_count else 0


exit_with_result(run_test)
