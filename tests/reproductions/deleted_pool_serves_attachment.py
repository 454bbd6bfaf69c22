"""A gateway that has used the present pool `p` must not attach to a deleted pool of that name.

The two replicas of the first pool are down while it is deleted and created again. The gateway writes to
the second pool. Later those servers return while three others are paused, so the directory has no leader.
With CONTROL=1, the first pool has another name.
"""

import signal
import time

from loopback_fleet import MIB, connect_volume, log_message, make_block
from suspects_support import IS_CONTROL, TrackedFleet, read_generation, run_main, try_request

DELETED_GENERATION, PRESENT_GENERATION, LATE_GENERATION = 1, 2, 3
PRESENT_SIZE_MIB = 16


def main():
    fleet = TrackedFleet(rack_count=6, servers_per_rack=1, capacity="8GiB")
    first_name = "q" if IS_CONTROL else "p"
    # The first server is early in the list of the directory's voters, which gateways ask in order.
    for _ in range(60):
        fleet.create_pool(first_name, 32, iops=100, copies=2)
        if fleet.servers[0] in fleet.get_pool(first_name)["members"]:
            break
        fleet.run_command("pool", "delete", first_name, "--force", check=True)
    handle = connect_volume(fleet.start_gateway("g0"), first_name)
    handle.pwrite(make_block(DELETED_GENERATION, 0), 0)
    handle.shutdown()
    time.sleep(3)
    stale_servers = fleet.get_pool(first_name)["members"]
    other_servers = [name for name in fleet.servers if name not in stale_servers]
    fleet.stop_processes(stale_servers)
    time.sleep(8)
    fleet.run_command("pool", "delete", first_name, check=True)
    fleet.create_pool("p", PRESENT_SIZE_MIB, iops=100, copies=2)
    socket_path = fleet.start_gateway("g1")
    handle = connect_volume(socket_path, "p")
    handle.pwrite(make_block(PRESENT_GENERATION, 0), 0)
    handle.shutdown()
    time.sleep(10)

    fleet.send_signal(other_servers, signal.SIGSTOP)
    fleet.start_servers(stale_servers)
    time.sleep(17)
    generation = None
    # The outcome depends on the order in which the gateway asks the directory's voters, so each one gets a turn.
    for running_server in other_servers:
        fleet.send_signal([running_server], signal.SIGCONT)
        time.sleep(2)
        handle = try_request(lambda: connect_volume(socket_path, "p"))
        size_mib = handle if isinstance(handle, str) else handle.get_size() // MIB
        log_message(
            f"running_servers={[*stale_servers, running_server]}: p/v has size_mib={size_mib}, expected "
            f"{PRESENT_SIZE_MIB} or an error"
        )
        if not isinstance(handle, str) and size_mib != PRESENT_SIZE_MIB:
            generation = read_generation(handle, 0)
            result = try_request(lambda: handle.pwrite(make_block(LATE_GENERATION, 0), 0)) or "acknowledged"
            log_message(
                f"read generation={generation}, expected {PRESENT_GENERATION}; write of generation "
                f"{LATE_GENERATION}: {result}"
            )
            break
        fleet.send_signal([running_server], signal.SIGSTOP)
        time.sleep(2)
    fleet.send_signal(other_servers, signal.SIGCONT)
    time.sleep(5)
    fleet.wait_until_healthy(["p"], 30)
    log_message("with all servers up, p/v reads generation", read_generation(connect_volume(socket_path, "p"), 0))
    return generation != DELETED_GENERATION


run_main(main)
