"""One old disk must not fork a pool's Raft group.

Servers A, B and C are the voters. While C is down, A's data directory is backed up and renamed, and the operator
confirms the renamed disk, which is intact. A and B commit a volume. Then B is down, C is up, and A starts from the
backup, at the original path. With CONTROL=1, A starts from the renamed directory.
"""

import os
import signal
import subprocess
import time

from loopback_fleet import describe_pool, log_message, make_block
from suspects_support import IS_CONTROL, TrackedFleet, connect_export, read_generation, run_main, try_request


def list_volume_names(fleet):
    return [volume["name"] for volume in fleet.get_json("volume", "list", "p") or []]


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1, capacity="8GiB")
    fleet.create_pool("p", 32, iops=100, copies=2, volume_mib=4)
    time.sleep(3)
    server_a, server_b = fleet.get_pool("p")["members"]
    (server_c,) = set(fleet.servers) - {server_a, server_b}
    original_path, renamed_path = f"{fleet.directory}/{server_a}", f"{fleet.directory}/renamed"
    for name in (server_c, server_a):
        fleet.stop_processes([name], signal.SIGTERM)
    os.rename(original_path, renamed_path)
    subprocess.run(["cp", "-a", "--sparse=always", renamed_path, original_path], check=True)
    fleet.overrides[server_a] = {"--data-dir": renamed_path}
    fleet.start_servers([server_a])
    time.sleep(5)
    log_message(describe_pool(fleet, "p"))
    fleet.run_command("server", "confirm", server_a, check=True)
    fleet.run_command("volume", "create", "p/first", "--size", "4MiB", check=True)
    handle = connect_export(fleet.start_gateway("g0"), "p/first")
    handle.pwrite(make_block(1, 0), 0)
    handle.shutdown()
    log_message(f"A={server_a} B={server_b} C={server_c}; p/first has an acknowledged write")

    fleet.stop_processes(["g0", server_a, server_b])
    if not IS_CONTROL:
        del fleet.overrides[server_a]
    fleet.start_servers([server_a, server_c])
    time.sleep(5)
    is_second_created = fleet.run_logged_command("volume", "create", "p/second", "--size", "4MiB").returncode == 0
    fleet.start_servers([server_b])
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 30)
    log_message(describe_pool(fleet, "p"))
    volume_names = list_volume_names(fleet)
    log_message(
        f"volume_names={volume_names}, expected to include p/first" + (" and p/second" if is_second_created else "")
    )
    socket_path = fleet.start_gateway("g1")
    first_generation = try_request(lambda: read_generation(connect_export(socket_path, "p/first"), 0))
    second_generation = (
        try_request(lambda: read_generation(connect_export(socket_path, "p/second"), 0)) if is_second_created else 0
    )
    log_message(
        f"p/first reads generation={first_generation}, expected 1; unwritten p/second reads "
        f"generation={second_generation}, expected 0"
    )
    return first_generation == 1 and second_generation == 0


run_main(main)
