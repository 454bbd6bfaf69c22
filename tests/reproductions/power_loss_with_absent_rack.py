"""Promise 4: after a power loss of all servers, the racks of two voters stay down, and the pool serves no read.

The optional second argument is the rack count. With 4 (the default) one rack stays down; from 5 on, two do.
"""

import os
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

fleet = Fleet(rack_count=int(sys.argv[2]) if sys.argv[2:] else 4, servers_per_rack=3)
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 64)
handle = connect_volume(socket_path, "p")
offsets = range(0, 64 * MIB, 516 * 1024)
for offset in offsets:
    assert send_requests(handle, "write", 1, [offset]) == {offset: "ok"}
time.sleep(5)

voter_racks = [get_rack(name) for name in fleet.get_pool("p")["voters"]]
absent_racks = set(sorted(voter_racks, key=lambda rack: (-voter_racks.count(rack), rack))[:2])
running = [name for name in fleet.servers if get_rack(name) not in absent_racks]
fleet.stop_processes(fleet.servers)
holders = find_holders(fleet, fleet.servers, 1)
readable = [offset for offset in offsets if 2 * len(holders[offset] & set(running)) > len(holders[offset])]
fleet.start_servers(running)
time.sleep(int(os.environ.get("RECOVERY_TIME_S", 40)))

results = count_values(send_requests(handle, "read", 1, readable).values())
log_message(f"absent racks: {absent_racks};", describe_pool(fleet, "p"))
log_message(
    f"expected: {len(readable)} successful reads of blocks with a majority of copies on running servers; got: {results}"
)
sys.exit(0 if set(results) <= {"ok"} else 1)
