"""The requests of a gateway's clients stay within `--memory-limit`.

fio writes 450 MiB of a 2 GiB volume (about 100 shards) in random 4 KiB blocks. One connection then sends 128 block
status requests for the whole volume to a gateway with `--memory-limit 64MiB`. The peak resident size of the gateway
must grow by less than that limit.
CONTROL=1 sends 128 reads of 16 MiB instead.
Usage: block_status_exceeds_memory_limit.py BINARY. Exit code 1 if it grows more, 0 if not, 2 on a set-up error.
"""

import signal
import subprocess

import nbd

from clients_support import IS_CONTROL, connect_unix, exit_with_result, start_gateway
from loopback_fleet import MIB, Fleet, log_message

VOLUME_MIB = 2048
LIMIT_MIB = 64
REQUEST_COUNT = 128


def get_peak_resident_mib(process):
    with open(f"/proc/{process.pid}/status") as status_file:
        return next(int(line.split()[1]) // 1024 for line in status_file if line.startswith("VmHWM"))


def run_test():
    fleet = Fleet(4, 3)
    fleet.create_pool("p", VOLUME_MIB, iops=20000)
    uri = f"nbd+unix:///p/v?socket={start_gateway(fleet, 'writer')}"
    subprocess.run(
        [
            "fio",
            "--name=fill",
            "--ioengine=nbd",
            f"--uri={uri}",
            "--rw=randwrite",
            "--bs=4k",
            "--iodepth=64",
            "--io_size=450M",
            "--zero_buffers",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    fleet.stop_processes(["writer"], signal.SIGTERM)
    handle = connect_unix(start_gateway(fleet, "g0", flags=["--memory-limit", f"{LIMIT_MIB}MiB"]), "p/v")
    handle.block_status(VOLUME_MIB * MIB, 0, lambda *_: 0)
    initial_mib = get_peak_resident_mib(fleet.processes["g0"])
    read_buffer = nbd.Buffer(16 * MIB)
    for _ in range(REQUEST_COUNT):
        if IS_CONTROL:
            handle.aio_pread(read_buffer, 0, lambda _: 1)
        else:
            handle.aio_block_status(VOLUME_MIB * MIB, 0, lambda *_: 0, lambda _: 1)
    while handle.aio_in_flight():
        handle.poll(100)
    growth_mib = get_peak_resident_mib(fleet.processes["g0"]) - initial_mib
    log_message(f"shard_count={fleet.get_pool('p')['shard_count']} growth_mib={growth_mib} limit_mib={LIMIT_MIB}")
    return 1 if growth_mib > LIMIT_MIB else 0


exit_with_result(run_test)
