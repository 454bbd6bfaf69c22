"""Promise 1: after `server remove` of two of four racks, a 3-copy pool acknowledges writes that only two racks
store."""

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
    wait_until,
)

fleet = Fleet(rack_count=4, servers_per_rack=2)
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 64)
handle = connect_volume(socket_path, "p")
offsets = range(0, 64 * MIB, 516 * 1024)
assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}
time.sleep(3)

first_block_racks = sorted({get_rack(name) for name in find_holders(fleet, fleet.servers, 1)[0]})
destroyed = fleet.get_rack_servers(*first_block_racks[:2])
fleet.destroy_disks(destroyed)
assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 30), "server remove failed"
time.sleep(20)

results = send_requests(handle, "write", 2, offsets)
holders = find_holders(fleet, [name for name in fleet.servers if name not in destroyed], 2)
rack_counts = [
    len({get_rack(name) for name in holders.get(offset, ())}) for offset in offsets if results[offset] == "ok"
]
log_message("target copies:", fleet.get_pool("p")["target"]["copies"], describe_pool(fleet, "p"))
log_message("expected: no acknowledged write, because only 2 racks exist")
log_message("got:", count_values(results.values()), "acknowledged writes by rack count:", count_values(rack_counts))
sys.exit(1 if rack_counts else 0)
