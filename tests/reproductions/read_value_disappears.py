"""Promise 2: a read returns a value, and a later read returns the previous one, without a write in between.

While replica A is down, a pending write reaches B and C and is read. B returns with an old disk, and C is paused.
"""

import os
import signal
import subprocess
import sys
import time

import nbd

from loopback_fleet import Fleet, connect_volume, describe_pool, get_rack, log_message, make_block, send_requests

fleet = Fleet(rack_count=3, servers_per_rack=3)
socket_path = fleet.start_gateway("g0")
fleet.create_pool("p", 8, iops=100)
handle, writer = connect_volume(socket_path, "p"), connect_volume(socket_path, "p")
assert send_requests(handle, "write", 1, [0]) == {0: "ok"}
pool = fleet.get_pool("p")
assert pool["shard_count"] == 1, f"shard_count={pool['shard_count']}, expected 1"
replica_a, replica_b, replica_c = pool["members"]
device_path, snapshot_path = f"{fleet.directory}/{replica_b}/device", f"{fleet.directory}/snapshot"
time.sleep(2)


def read_generation():
    try:
        data = handle.pread(4096, 0)
    except nbd.Error as error:
        return error.errno
    return next((generation for generation in (1, 2) if data == make_block(generation, 0)), "unknown")


rack_a = fleet.get_rack_servers(get_rack(replica_a))
standbys = [name for name in pool["standbys"] if name not in rack_a]
fleet.send_signal([replica_b], signal.SIGSTOP)
subprocess.run(["cp", "--sparse=always", device_path, snapshot_path], check=True)
fleet.send_signal([replica_b], signal.SIGCONT)
stopped = rack_a + (standbys if sys.argv[2:] != ["keep_standbys"] else [])
fleet.stop_processes(stopped)
buffer = nbd.Buffer.from_bytearray(bytearray(make_block(2, 0)))
writer.aio_pwrite(buffer, 0)
writer.poll(200)
generations = [read_generation()]
fleet.stop_processes(["g0"])
fleet.send_signal([replica_c], signal.SIGSTOP)
fleet.stop_processes([replica_b])
os.rename(snapshot_path, device_path)
fleet.start_servers([*stopped, replica_b])
time.sleep(15)
handle = connect_volume(fleet.start_gateway("g1"), "p")
generations.append(read_generation())
fleet.send_signal([replica_c], signal.SIGCONT)
fleet.wait_until_healthy(["p"], 40)
generations.append(read_generation())
log_message(describe_pool(fleet, "p"))
log_message("expected: no generation 1 after generation 2; three sequential reads returned:", generations)
sys.exit(1 if 2 in generations and 1 in generations[generations.index(2) :] else 0)
