"""Promise 4: during a drain, the destination, one replica and the manager's quorum fail. Two of three replicas run."""

import os
import sys
import time

from loopback_fleet import (
    MIB,
    Fleet,
    connect_volume,
    count_values,
    describe_pool,
    log_message,
    send_requests,
    wait_until,
)

fleet = Fleet(rack_count=6, servers_per_rack=1, capacity="8GiB", server_flags=["--emulate-device"], bandwidth="4MiB/s")
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 32, iops=3)
handle = connect_volume(socket_path, "p")
for index in range(32):
    handle.pwrite(os.urandom(MIB), index * MIB)
offsets = range(0, 32 * MIB, MIB)
assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}
pool = fleet.get_pool("p")
assert pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1"
drained, retained, failed_replica = pool["members"]
fleet.run_command("server", "drain", drained, check=True)
assert wait_until(lambda: fleet.get_pool("p").get("move_count"), 30), "the move did not start"
time.sleep(2)
(destination,) = [
    server["name"]
    for server in fleet.list_servers()
    if server["granted"]["capacity_bytes"] and server["name"] not in pool["members"]
]
voters = set(fleet.get_pool("p")["voters"])
failed = {failed_replica, destination}
while 2 * len(failed & voters) < len(voters):
    failed.add(min(voters - failed - {drained, retained}))
fleet.stop_processes(failed)
time.sleep(20)
results = count_values(send_requests(handle, "read", 1, offsets).values())
log_message(f"replicas: {pool['members']}; failed: {sorted(failed)};", describe_pool(fleet, "p"))
log_message(f"expected: {len(offsets)} successful reads; got: {results}")
sys.exit(0 if set(results) == {"ok"} else 1)
