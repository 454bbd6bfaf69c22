"""A new server with the name and rack of a stopped one must not let an old disk fork a pool's Raft group.

Servers A, B and C are the voters. A and B commit a volume while C is down. Then B is down with an intact disk, C is up,
A reboots with a backup, and a new server starts with B's name and rack at another address. With CONTROL=1, the new
server has a name of its own.
"""

import signal
import subprocess
import time

from loopback_fleet import describe_pool, get_rack, log_message, make_block
from suspects_support import IS_CONTROL, TrackedFleet, connect_export, read_generation, run_main, try_request


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2, volume_mib=4)
    time.sleep(3)
    server_a, server_b = fleet.get_pool("p")["members"]
    (server_c,) = set(fleet.servers) - {server_a, server_b}
    for name in (server_c, server_a):
        fleet.stop_processes([name], signal.SIGTERM)
    backup_path = f"{fleet.directory}/backup"
    subprocess.run(["cp", "-a", "--sparse=always", f"{fleet.directory}/{server_a}", backup_path], check=True)
    fleet.start_servers([server_a])
    time.sleep(5)
    fleet.run_command("volume", "create", "p/first", "--size", "4MiB", check=True)
    handle = connect_export(fleet.start_gateway("g0"), "p/first")
    handle.pwrite(make_block(1, 0), 0)
    handle.shutdown()

    fleet.stop_processes(["g0", server_a, server_b])
    fleet.overrides[server_a] = {"--data-dir": backup_path}
    fleet.overrides[server_b] = {
        "--data-dir": f"{fleet.directory}/new",
        "--listen": f"127.0.0.1:{fleet.ports[server_b] + 20}",
        "--name": "new" if IS_CONTROL else server_b,
    }
    log_message(f"A={server_a} B={server_b}; new server in r{get_rack(server_b)}: {fleet.overrides[server_b]}")
    fleet.start_servers([server_a, server_b, server_c])
    time.sleep(20)
    is_second_created = fleet.run_logged_command("volume", "create", "p/second", "--size", "4MiB").returncode == 0
    fleet.stop_processes([server_b])
    del fleet.overrides[server_b]
    fleet.start_servers([server_b])
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 30)
    log_message(describe_pool(fleet, "p"))
    socket_path = fleet.start_gateway("g1")
    generation = try_request(lambda: read_generation(connect_export(socket_path, "p/first"), 0))
    log_message(f"p/first reads {generation=}, expected 1; {is_second_created=}")
    return generation == 1


run_main(main)
