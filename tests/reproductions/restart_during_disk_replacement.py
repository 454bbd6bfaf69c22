"""Promise 4: one disk is replaced, and another rack restarts during the repair. Shards stay unreadable with all servers
up.

Optional arguments: the rack count (6), the downtime in seconds (9), and the scope of the restart: rack, server or all.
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
    get_rack,
    log_message,
    send_requests,
    wait_until,
)

rack_count, downtime_s, scope = (int(sys.argv[2]), float(sys.argv[3]), sys.argv[4]) if sys.argv[2:] else (6, 9, "rack")
# The emulated 8 MiB/s disks keep the repair in progress for several seconds.
fleet = Fleet(rack_count, 12 // rack_count, capacity="192MiB", server_flags=["--emulate-device"], bandwidth="8MiB/s")
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 192, iops=1000)
handle = connect_volume(socket_path, "p")
for index in range(24):
    handle.pwrite(os.urandom(8 * MIB), index * 8 * MIB)
offsets = range(0, 192 * MIB, 388 * 1024)
assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}
time.sleep(5)
assert fleet.wait_until_healthy(["p"], 40), "pool p is not healthy before the fault"

manager_rack = get_rack(fleet.get_pool("p")["manager"])
replaced = fleet.get_rack_servers((manager_rack + 1) % rack_count)[:1]
other_rack = fleet.get_rack_servers((manager_rack + 2) % rack_count)
restarted = {"rack": other_rack, "server": other_rack[:1], "all": fleet.servers}[scope]
fleet.destroy_disks(replaced)
fleet.start_servers(replaced)
assert wait_until(lambda: fleet.get_pool("p").get("move_count"), 30, 0.1), "the repair did not start"
fleet.stop_processes(restarted)
time.sleep(downtime_s)
fleet.start_servers(restarted)
time.sleep(3)
fleet.wait_until_healthy(["p"], int(os.environ.get("RECOVERY_TIME_S", 50)))

results = count_values(send_requests(handle, "read", 1, offsets).values())
log_message("servers:", count_values(server["state"] for server in fleet.list_servers()), describe_pool(fleet, "p"))
log_message(f"expected: {len(offsets)} successful reads, because only one disk was lost; got: {results}")
if set(results) != {"ok"}:
    fleet.run_command("server", "remove", *replaced)
    log_message(
        "after `server remove` of the former identity:",
        count_values(send_requests(handle, "read", 1, offsets).values()),
    )
sys.exit(0 if set(results) == {"ok"} else 1)
