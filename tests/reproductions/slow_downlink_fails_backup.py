"""Usage: slow_downlink_fails_backup.py BINARY   (needs root)

Reads must succeed while every server is up and reachable, also over a slow link.

Five racks hold a pool with three copies. The link to its only gateway is limited to RATE, and the documented backup
command, `nbdcopy` with its defaults, reads a volume of 96 MiB. There is no other fault or load.
Expected: the copy succeeds, in about 85 s. Got: a read fails with EIO, and the gateway logs "no read quorum".

Environment: CONTROL=1 does not limit the link. RATE (10mbit), QUEUE_LATENCY (500ms), MTU (1500).
Exit code: 1 if the copy fails, 0 otherwise, 2 on a set-up error.
"""

import os
import subprocess
import sys

from history_support import MIB, Fleet, get_socket_path, get_time, log_message, run_in_namespaces, run_shell

RATE = os.environ.get("RATE", "10mbit")
QUEUE_LATENCY = os.environ.get("QUEUE_LATENCY", "500ms")
MTU = os.environ.get("MTU", "1500")


def run_test():
    fleet = Fleet(sys.argv[1], rack_count=5, servers_per_rack=1, gateway_count=0, capacity_mib=200, iops=20000)
    fleet.create_host("g0")
    run_shell(f"ip link set vg0 mtu {MTU} && ip -n g0 link set eth0 mtu {MTU}")
    fleet.start_gateway("g0")
    fleet.run_command("pool create p --capacity 96MiB --iops 6000 --p99 10ms", check=True)
    fleet.run_command("volume create p/v --size 96MiB", check=True)
    uri = f"nbd+unix:///p/v?socket={get_socket_path('g0')}"
    subprocess.run(["nbdcopy", "-", uri], input=os.urandom(96 * MIB), check=True)
    if os.environ.get("CONTROL") != "1":
        run_shell(f"tc qdisc add dev vg0 root tbf rate {RATE} burst 128k latency {QUEUE_LATENCY}")
    start_time = get_time()
    exit_code = subprocess.run(["nbdcopy", uri, "null:"], timeout=300).returncode
    log_message(f"nbdcopy: {exit_code=} elapsed_s={get_time() - start_time:.0f}")
    with open(f"{fleet.log_directory}/g0.log") as log_file:
        log_message("g0 logs:", log_file.readlines()[-1].strip())
    subprocess.run(["tc", "-s", "qdisc", "show", "dev", "vg0"], check=True)
    return 1 if exit_code else 0


run_in_namespaces(run_test)
