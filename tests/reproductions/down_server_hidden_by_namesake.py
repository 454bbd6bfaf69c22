"""Usage: down_server_hidden_by_namesake.py BINARY

Four servers in four racks hold data. r3s0 is restarted with the name of r2s0, which docs/operations.md allows ("If both
hold data, commands need the ID from `server list`"). Then it is killed.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 restarts it with a unique name.
Exit code: 1 if `server list` does not show the killed server as `down` within 30 s, 0 otherwise, 2 on a set-up error.
"""

import signal
import time

from leads_support import IS_CONTROL, LeadsFleet, run_main, write_range
from loopback_fleet import MIB, connect_volume, log_message, wait_until


def main():
    fleet = LeadsFleet(4, 1)
    fleet.create_pool("p", 32, copies=4)
    write_range(connect_volume(fleet.start_gateway("g0"), "p"), 1, 0, 8 * MIB)
    fleet.stop_processes(["r3s0"], signal.SIGTERM)
    fleet.overrides["r3s0"] = {"--name": "unique" if IS_CONTROL else "r2s0"}
    fleet.start_servers(["r3s0"])

    def get_states():
        return [server["state"] for server in fleet.list_servers() if server["rack"] == "r3"]

    time.sleep(2)
    assert wait_until(lambda: get_states() == ["up"], 30) and fleet.wait_until_healthy(["p"], 30), "r3s0 did not return"
    fleet.log_command("server", "list")
    fleet.stop_processes(["r3s0"])
    is_listed_as_down = wait_until(lambda: get_states() == ["down"], 30)
    for arguments in (["server", "list"], ["cluster", "status"], ["pool", "show", "p"]):
        fleet.log_command(*arguments)
    log_message(f"expected: the states of rack r3 are ['down']; got: {get_states()}")
    return 0 if is_listed_as_down else 1


if __name__ == "__main__":
    run_main(main)
