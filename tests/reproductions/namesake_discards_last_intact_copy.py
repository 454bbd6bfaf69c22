"""Usage: namesake_discards_last_intact_copy.py BINARY

Five servers in five racks, two copies. A server with data is restarted with the name of another one, which
docs/operations.md allows. One block is corrupt on its other replica. The server stops until its replicas are rebuilt,
and returns with its disk.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 restarts the server with a unique name.
Exit code: 1 if an acknowledged block is unreadable 30 s after the return, 0 otherwise, 2 on a set-up error.
"""

import mmap
import signal
import time

from leads_support import BLOCK_BYTES, IS_CONTROL, LeadsFleet, run_main, write_range
from loopback_fleet import (
    MIB,
    connect_volume,
    count_values,
    describe_pool,
    find_holders,
    log_message,
    make_block,
    send_requests,
    wait_until,
)

VOLUME_BYTES = 8 * MIB


def corrupt_block(fleet, name, offset):
    with open(f"{fleet.directory}/{name}/device", "r+b") as data_file, mmap.mmap(data_file.fileno(), 0) as contents:
        position = contents.find(make_block(1, offset))
        assert position >= 0, f"{name} does not store the block at offset={offset}"
        contents[position + 100] ^= 0xFF


def main():
    fleet = LeadsFleet(5, 1, capacity_mib=128)
    fleet.create_pool("p", 64, copies=2, volume_mib=VOLUME_BYTES // MIB)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    for begin_offset in (0, VOLUME_BYTES // 2):  # The second half advances the watermark past the first.
        write_range(handle, 1, begin_offset, begin_offset + VOLUME_BYTES // 2)
        time.sleep(1)
    offset, holders = next(
        (offset, names) for offset, names in sorted(find_holders(fleet, fleet.servers, 1).items()) if len(names) == 2
    )
    corrupt_server, renamed_server = sorted(holders)
    namesake = next(name for name in fleet.servers if name not in holders)
    fleet.overrides[renamed_server] = {"--name": "unique" if IS_CONTROL else namesake}
    fleet.stop_processes([renamed_server], signal.SIGTERM)
    fleet.start_servers([renamed_server])
    time.sleep(3)
    assert fleet.wait_until_healthy(["p"], 30), describe_pool(fleet, "p")
    corrupt_block(fleet, corrupt_server, offset)
    log_message(
        f"offset={offset} is corrupt on {corrupt_server}; stopping {renamed_server}, which runs with "
        f"{fleet.overrides[renamed_server]}"
    )
    fleet.stop_processes([renamed_server])
    time.sleep(25)
    log_message(describe_pool(fleet, "p"))
    fleet.start_servers([renamed_server])
    wait_until(lambda: send_requests(handle, "read", 1, [offset])[offset] == "ok", 30, 2)
    results = count_values(send_requests(handle, "read", 1, range(0, VOLUME_BYTES, BLOCK_BYTES)).values())
    log_message(describe_pool(fleet, "p"))
    fleet.log_command("server", "list")
    log_message(f"expected: {VOLUME_BYTES // BLOCK_BYTES} successful reads; got: {results}")
    return 0 if set(results) == {"ok"} else 1


if __name__ == "__main__":
    run_main(main)
