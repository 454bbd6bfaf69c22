"""`server maintenance` must not vouch for every pool while the directory lacks one. Usage: SCRIPT BINARY.

The six voters of the directory are lost and removed, and `cluster init` replaces it. They held no data, but two of the
pool's votes. The pool's standby is down too, so the pool serves reads and writes without a manager, and cannot register
again. A maintenance of two of its three replicas must be refused. CONTROL=1 keeps the standby running.
"""

import signal
import time

from loopback_fleet import connect_volume, log_message, send_requests, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(6, 1, iops=10)
    directory_voters, data_servers = list(fleet.servers), [f"r{rack}s0" for rack in range(6, 10)]
    time.sleep(5)
    fleet.iops = 20000
    fleet.start_servers(data_servers)
    assert fleet.wait_until_up(data_servers), f"{data_servers} are not up"
    fleet.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{fleet.ports[name]}" for name in data_servers)
    time.sleep(3)
    fleet.create_pool("p", 4, iops=50)
    time.sleep(8)
    pool = fleet.get_pool("p")
    log_message(f"members={pool['members']} standbys={pool['standbys']} voters={pool['voters']}")
    assert sorted(pool["members"] + pool["standbys"]) == data_servers, "the pool must have one shard on data_servers"
    assert set(data_servers) <= set(pool["voters"]), "each of data_servers must be a voter"
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    assert send_requests(handle, "write", 1, [0]) == {0: "ok"}, "the first write failed"
    fleet.stop_processes(directory_voters + ([] if IS_CONTROL else pool["standbys"]))
    fleet.run_command("server", "remove", *directory_voters, check=True)
    time.sleep(3)
    assert wait_until(lambda: fleet.log_command("cluster", "init").returncode == 0, 30, 3), "cluster init failed"
    time.sleep(30)
    assert send_requests(handle, "write", 2, [0]) == {0: "ok"}, "the write before the maintenance failed"
    fleet.log_command("cluster", "status")
    fleet.log_command("volume", "list")
    stopped_servers = pool["members"][:2]
    if fleet.log_command("server", "maintenance", *stopped_servers, "--duration", "15min").returncode:
        return 0
    fleet.stop_processes(stopped_servers, signal.SIGTERM)
    log_message("read during the maintenance:", send_requests(handle, "read", 2, [0]))
    return 1


run_main(main)
