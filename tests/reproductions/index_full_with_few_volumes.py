"""Usage: index_full_with_few_volumes.py BINARY

Three servers of 1 GiB hold one pool of 896 MiB with three copies. The script fills its 112 volumes of 8 MiB with
4 KiB writes in random order. There is no fault. After the first failed write, it tries overwrites.

Environment: VOLUME_MIB (8), BASE_PORT, DISK_ROOT. CONTROL=1 uses 2 volumes of 448 MiB.
Exit code: 1 if a write within the pool's capacity fails, 0 if none does, 2 on a set-up error.
"""

import os

from loopback_fleet import MIB, Fleet, count_values, describe_pool, log_message
from store_support import BLOCK_BYTES, connect_export, run_and_exit, shuffle_indices, write_blocks

POOL_MIB = 896
VOLUME_MIB = POOL_MIB // 2 if os.environ.get("CONTROL") == "1" else int(os.environ.get("VOLUME_MIB", 8))
VOLUME_COUNT = POOL_MIB // VOLUME_MIB
VOLUME_BLOCKS = VOLUME_MIB * MIB // BLOCK_BYTES


def run_test():
    fleet = Fleet(3, 1, capacity="1GiB", iops=400000, bandwidth="8000MiB/s")
    fleet.run_command(
        "pool", "create", "p", "--capacity", f"{POOL_MIB}MiB", "--iops", 100000, "--p99", "500ms", check=True
    )
    socket_path = fleet.start_gateway("gateway")
    written_block_count = 0
    for volume_index in range(VOLUME_COUNT):
        fleet.run_command("volume", "create", f"p/v{volume_index}", "--size", f"{VOLUME_MIB}MiB", check=True)
        handle = connect_export(socket_path, f"p/v{volume_index}")
        acknowledged_indices, errors = write_blocks(handle, volume_index, shuffle_indices(VOLUME_BLOCKS))
        handle.shutdown()
        written_block_count += len(acknowledged_indices)
        if errors:
            log_message(
                f"a write to volume {volume_index + 1} of {VOLUME_COUNT} failed with '{errors[0]}' "
                f"at {written_block_count * BLOCK_BYTES // MIB} of {POOL_MIB} MiB"
            )
            handle = connect_export(socket_path, "p/v0")
            acknowledged_indices, errors = write_blocks(handle, 0, shuffle_indices(VOLUME_BLOCKS)[:64])
            log_message(
                f"overwrites in the first volume: acknowledged_count={len(acknowledged_indices)} "
                f"errors={count_values(errors)}"
            )
            log_message(describe_pool(fleet, "p"))
            return 1
    log_message(f"wrote all {POOL_MIB} MiB in {VOLUME_COUNT} volumes")
    return 0


if __name__ == "__main__":
    run_and_exit(run_test)
