"""Promise 1: a confirmed volume and its acknowledged writes disappear when the pool's group is rebuilt.

The only voter of rack X is down while the volume is created and written. Then all servers lose power, and the other two
racks lose their disks. Optional arguments: the delay before that failure in seconds, and `no_power_loss`.
"""

import sys
import time

import nbd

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

delay_s = float(sys.argv[2]) if sys.argv[2:] else 0
fleet = Fleet(rack_count=3, servers_per_rack=3)
socket_path = fleet.start_gateway("g0")
fleet.run_command("pool", "create", "p", "--capacity", "64MiB", "--iops", 4000, "--p99", "500ms", check=True)
time.sleep(3)
voters = fleet.get_pool("p")["voters"]
surviving_rack = min(range(3), key=[get_rack(name) for name in voters].count)
survivors = fleet.get_rack_servers(surviving_rack)
destroyed = [name for name in fleet.servers if name not in survivors]

fleet.stop_processes([name for name in voters if name in survivors])
fleet.run_command("volume", "create", "p/v", "--size", "48MiB", check=True)
offsets = range(0, 48 * MIB, 516 * 1024)
assert set(send_requests(connect_volume(socket_path, "p"), "write", 1, offsets).values()) == {"ok"}
time.sleep(delay_s)
fleet.stop_processes(destroyed + ["g0"] + ([] if "no_power_loss" in sys.argv else survivors))
fleet.destroy_disks(destroyed)
log_message(
    f"rack {surviving_rack} stores {len(find_holders(fleet, survivors, 1))} of {len(offsets)} acknowledged writes"
)
fleet.start_servers([name for name in fleet.servers if name not in fleet.processes])
time.sleep(5)
assert wait_until(lambda: fleet.run_command("server", "remove", *destroyed).returncode == 0, 30), "server remove failed"
fleet.wait_until_healthy(["p"], 60)

try:
    results = count_values(send_requests(connect_volume(fleet.start_gateway("g1"), "p"), "read", 1, offsets).values())
except nbd.Error as error:
    results = {error.string: 1}
log_message(describe_pool(fleet, "p"), "volumes:", fleet.get_pool("p").get("volumes"))
log_message(f"expected: {len(offsets)} successful reads; got: {results}")
sys.exit(0 if set(results) == {"ok"} else 1)
