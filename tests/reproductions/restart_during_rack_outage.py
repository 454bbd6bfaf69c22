"""Promise 4: with one of three racks down, the clean restart of one server makes its shards unreadable."""

import os
import signal
import sys
import time

from loopback_fleet import (
    MIB,
    Fleet,
    connect_volume,
    count_values,
    describe_pool,
    find_holders,
    get_rack,
    log_message,
    send_requests,
)

fleet = Fleet(rack_count=3, servers_per_rack=3)
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 64)
handle = connect_volume(socket_path, "p")
offsets = range(0, 64 * MIB, 516 * 1024)
assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}
time.sleep(3)

fleet.stop_processes(fleet.get_rack_servers(0))
time.sleep(20)
holders = find_holders(fleet, fleet.get_rack_servers(1, 2), 1)
assert all({get_rack(name) for name in holders[offset]} == {1, 2} for offset in offsets)
restarted = max(fleet.get_rack_servers(1), key=lambda name: sum(name in names for names in holders.values()))
fleet.stop_processes([restarted], signal.SIGTERM)
fleet.start_servers([restarted])
time.sleep(int(os.environ.get("RECOVERY_TIME_S", 30)))

results = count_values(send_requests(handle, "read", 1, offsets).values())
log_message(describe_pool(fleet, "p"))
log_message(
    f"expected: {len(offsets)} successful reads, because 2 of 3 copies of each block are on running servers; "
    f"got: {results}"
)
sys.exit(0 if set(results) == {"ok"} else 1)
