"""Payloads of up to 32 MiB work over TLS 1.2, whatever other connections to the volume do.

No process or link fails. qemu-io writes the first 32 MiB of a volume over TLS 1.2 and a link of 50 Mbit/s, and reads
them back. Meanwhile other clients attach every 20 ms, write the blocks that follow, or read through a
second gateway. Each large write must succeed. CONTROL=1 uses TLS 1.3.
Needs its own network namespace, because it limits a rate on `lo`.
Usage: SCRIPT BINARY. Exit code 1 if a write fails, 0 if not, 2 on a set-up error.
"""

import random
import socket
import subprocess
import time

from clients_support import (
    IS_CONTROL,
    RawConnection,
    exit_with_result,
    issue_credential,
    limit_request_rate,
    start_gateway,
)
from loopback_fleet import MIB, Fleet, log_message


def run_test():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "needs its own network namespace"
    fleet = Fleet(4, 1)
    fleet.create_pool("p", 256, iops=6000, volume_mib=128)
    issue_credential(fleet, "p")
    port = fleet.base_port + 100
    limit_request_rate(port)
    socket_path = start_gateway(fleet, "g0", port)
    writers = [RawConnection(socket_path, "p/v") for _ in range(2)]
    reader = RawConnection(start_gateway(fleet, "g1"), "p/v")

    def attach_client():
        RawConnection(socket_path, "p/v").socket.close()
        time.sleep(0.02)

    def write_nearby_block():
        random.choice(writers).write_range(random.randrange(32 * MIB, 48 * MIB, 4096), bytes(4096))

    def read_through_second_gateway():
        reader.read_range(random.randrange(0, 128 * MIB, 4096), 4096)

    credentials = f"tls-creds-psk,id=tls0,endpoint=client,dir={fleet.directory},username=p+host"
    image = f"driver=nbd,host=127.0.0.1,port={port},export=p/v,tls-creds=tls0"
    actions = (attach_client, write_nearby_block, read_through_second_gateway)
    failure_count = 0
    for value, action in enumerate(actions, 1):
        priority = "NORMAL" if IS_CONTROL else "NORMAL:-VERS-TLS1.3"
        command = ["qemu-io", "--object", f"{credentials},priority={priority}", "--image-opts", image]
        command += ["-c", f"write -q -P {value} 0 32M", "-c", f"read -q -P {value} 0 32M"]
        with subprocess.Popen(command) as process:
            while process.poll() is None:
                action()
        log_message(f"{action.__name__} exit_code={process.returncode}")
        failure_count += process.returncode != 0
    return 1 if failure_count else 0


exit_with_result(run_test)
