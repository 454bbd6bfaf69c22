"""Usage: upgrade_refuses_full_disk.py BINARY OLD_BINARY

OLD_BINARY (0.3.0) fills a pool of 448 MiB on three servers of 512 MiB: 56 volumes of 8 MiB, with 4 KiB writes in random
order. The servers then stop with SIGTERM and start with BINARY. There is no fault.

Environment: VOLUME_MIB (8), BASE_PORT, DISK_ROOT. CONTROL=1 uses 2 volumes of 224 MiB.
Exit code: 1 if a server of BINARY exits or a read or overwrite fails, 0 if none does, 2 on a set-up error.
"""

import os
import signal
import sys
import time

import loopback_fleet
from loopback_fleet import MIB, Fleet, count_values, log_message
from store_support import BLOCK_BYTES, connect_export, make_block, run_and_exit, shuffle_indices, write_blocks

POOL_MIB = 448
VOLUME_MIB = POOL_MIB // 2 if os.environ.get("CONTROL") == "1" else int(os.environ.get("VOLUME_MIB", 8))
VOLUME_COUNT = POOL_MIB // VOLUME_MIB
VOLUME_BLOCKS = VOLUME_MIB * MIB // BLOCK_BYTES


def run_test():
    new_binary, loopback_fleet.BINARY = loopback_fleet.BINARY, os.path.abspath(sys.argv[2])
    fleet = Fleet(3, 1, capacity="512MiB", iops=400000, bandwidth="8000MiB/s")
    fleet.run_command(
        "pool", "create", "p", "--capacity", f"{POOL_MIB}MiB", "--iops", 100000, "--p99", "500ms", check=True
    )
    socket_path = f"{fleet.directory}/old_gateway.sock"
    fleet.start_process("old_gateway", "gateway", "run", "--nbd-socket", socket_path, "--busy-poll", "0")
    assert loopback_fleet.wait_until(lambda: os.path.exists(socket_path), 30, 0.05), "the old gateway did not start"
    for volume_index in range(VOLUME_COUNT):
        fleet.run_command("volume", "create", f"p/v{volume_index}", "--size", f"{VOLUME_MIB}MiB", check=True)
        handle = connect_export(socket_path, f"p/v{volume_index}")
        errors = write_blocks(handle, volume_index, shuffle_indices(VOLUME_BLOCKS))[1]
        assert not errors, f"OLD_BINARY failed a write: {errors[0]}"
        handle.shutdown()
    log_message(f"OLD_BINARY wrote {POOL_MIB} MiB in {VOLUME_COUNT} volumes")
    fleet.stop_processes(["old_gateway", *fleet.servers], signal.SIGTERM)

    loopback_fleet.BINARY = new_binary
    fleet.start_servers(fleet.servers)
    time.sleep(10)
    exited_servers = [name for name in fleet.servers if fleet.processes[name].poll() is not None]
    for name in exited_servers:
        with open(f"{fleet.directory}/logs/{name}.log") as log_file:
            log_message(
                f"{name} exited with code {fleet.processes[name].returncode}: {log_file.readlines()[-1].strip()}"
            )
    if exited_servers:
        return 1
    socket_path = fleet.start_gateway("gateway")
    for volume_index in range(VOLUME_COUNT):
        handle = connect_export(socket_path, f"p/v{volume_index}")
        for first_block in range(0, VOLUME_BLOCKS, 256):
            expected = b"".join(make_block(volume_index, first_block + index) for index in range(256))
            if handle.pread(len(expected), first_block * BLOCK_BYTES) != expected:
                log_message(f"wrong data in volume_index={volume_index} from block_index={first_block}")
                return 1
        errors = write_blocks(handle, volume_index, shuffle_indices(VOLUME_BLOCKS)[:256])[1]
        handle.shutdown()
        if errors:
            log_message(f"overwrites in volume_index={volume_index} failed after the upgrade: {count_values(errors)}")
            return 1
    log_message("BINARY serves reads and overwrites of all volumes")
    return 0


if __name__ == "__main__":
    run_and_exit(run_test)
