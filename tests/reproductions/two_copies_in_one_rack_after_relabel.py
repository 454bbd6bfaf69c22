"""Promise 1: after a server restarts with another --rack, two replicas share a rack and the pool stays healthy."""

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

fleet = Fleet(rack_count=5, servers_per_rack=1)
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 64)
handle = connect_volume(socket_path, "p")
offsets = range(0, 64 * MIB, 516 * 1024)
assert send_requests(handle, "write", 1, [0]) == {0: "ok"}
moved, peer = sorted(find_holders(fleet, fleet.servers, 1)[0])[:2]
arguments = list(fleet.processes[moved].args[1:])
arguments[arguments.index("--rack") + 1] = f"r{get_rack(peer)}"
fleet.stop_processes([moved], signal.SIGTERM)
fleet.start_process(moved, *arguments)
time.sleep(int(os.environ.get("RECOVERY_TIME_S", 60)))

racks = {server["name"]: server["rack"] for server in fleet.list_servers()}
results = send_requests(handle, "write", 2, offsets)
holders = find_holders(fleet, fleet.servers, 2)
rack_counts = [len({racks[name] for name in holders[offset]}) for offset in offsets if results[offset] == "ok"]
log_message(racks, describe_pool(fleet, "p"))
log_message("expected: 3 racks for each acknowledged write; got, by rack count:", count_values(rack_counts))
sys.exit(1 if min(rack_counts, default=3) < 3 else 0)
