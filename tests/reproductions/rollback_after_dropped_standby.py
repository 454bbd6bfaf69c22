"""Promises 1 and 2: acknowledged writes roll back although an intact server that was never removed stores them.

Replica A is paused, so replicas B and C and standby S acknowledge. S is paused too, and the manager replaces it.
B and C lose their disks. A resumes, B and C are removed, and then S resumes.
With `control` as the second argument, S resumes before the removal.
"""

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
    log_message,
    send_requests,
    wait_until,
)

is_control = sys.argv[2:] == ["control"]
# The emulated 4 MiB/s disks keep the repair of A in progress, as a large shard would.
fleet = Fleet(rack_count=9, servers_per_rack=1, capacity="8GiB", server_flags=["--emulate-device"], bandwidth="4MiB/s")
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 64, iops=5)
handle = connect_volume(socket_path, "p")
for index in range(64):
    handle.pwrite(os.urandom(MIB), index * MIB)
offsets = range(0, 64 * MIB, 656 * 1024)
assert set(send_requests(handle, "write", 1, offsets).values()) == {"ok"}
time.sleep(3)
pool = fleet.get_pool("p")
assert pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1"
replica_a, *destroyed = sorted(pool["members"], key=lambda name: name == pool["manager"])
(standby,) = pool["standbys"]

fleet.send_signal([replica_a], signal.SIGSTOP)
assert set(send_requests(handle, "write", 2, offsets).values()) == {"ok"}
fleet.send_signal([standby], signal.SIGSTOP)
log_message(
    f"A={replica_a} B,C={destroyed} S={standby}; S stores {len(find_holders(fleet, [standby], 2))} of "
    f"{len(offsets)} acknowledged writes"
)
wait_until(lambda: standby not in (fleet.get_pool("p").get("standbys") or [standby]), 20)
wait_until(lambda: not {standby, replica_a} & set(fleet.get_pool("p")["voters"]), 10)
fleet.destroy_disks(destroyed)
fleet.send_signal([replica_a] + ([standby] if is_control else []), signal.SIGCONT)
time.sleep(5)
assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 30), "server remove failed"
early_results = count_values(send_requests(handle, "read", 2, offsets).values())
log_message("reads after the removal:", early_results)
fleet.send_signal([standby], signal.SIGCONT)
fleet.wait_until_healthy(["p"], 70)
results = count_values(send_requests(handle, "read", 2, offsets).values())
previous_count = list(send_requests(handle, "read", 1, offsets).values()).count("ok")
log_message(describe_pool(fleet, "p"), f"; S now stores {len(find_holders(fleet, [standby], 2))}")
log_message(
    f"expected: {len(offsets)} reads of the acknowledged value; got: {results}, of which {previous_count} "
    "returned the previous value"
)
sys.exit(0 if set(results) == {"ok"} and "wrong_data" not in early_results else 1)
