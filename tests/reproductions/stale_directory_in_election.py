"""During an election of the directory, commands answer from a voter that has missed confirmed changes.

Each trial pauses one of six servers, creates a pool and deletes another, resumes the server and pauses the leader of
the directory. `pool list` must then show both changes or fail, and the deleted name must be free for `pool create`.
CONTROL=1 omits the pause of the follower.
"""

import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from control_support import FAILURES, IS_CONTROL, check_condition, run_test
from loopback_fleet import Fleet, wait_until

TARGET = ("--capacity", "4MiB", "--iops", 100, "--p99", "500ms")


def test_stale_directory_in_election():
    fleet = Fleet(rack_count=6, servers_per_rack=1, capacity="256MiB", server_flags=("--log-level", "debug"))

    def list_elections():
        """Returns (group_id, term, server_name) tuples from the logs."""
        return [
            (group_id, int(term), name)
            for name in fleet.servers
            for group_id, term in re.findall(
                r"group (\w+): leading term (\d+)", open(f"{fleet.directory}/logs/{name}.log").read()
            )
        ]

    assert wait_until(list_elections, 10), "no log names the leader of the directory"
    directory_id = list_elections()[0][0]
    time.sleep(3)
    for trial in range(10):
        deleted_pool, created_pool = f"deleted{trial}", f"created{trial}"
        fleet.run_command("pool", "create", deleted_pool, *TARGET, check=True)
        leader = max(election for election in list_elections() if election[0] == directory_id)[2]
        followers = [] if IS_CONTROL else [[name for name in fleet.servers if name != leader][trial % 5]]
        fleet.send_signal(followers, signal.SIGSTOP)
        time.sleep(3)
        fleet.run_command("pool", "delete", deleted_pool, check=True)
        fleet.run_command("pool", "create", created_pool, *TARGET, check=True)
        fleet.send_signal([leader], signal.SIGSTOP)
        fleet.send_signal(followers, signal.SIGCONT)
        with ThreadPoolExecutor(1) as executor:
            creation = executor.submit(fleet.run_command, "pool", "create", deleted_pool, *TARGET)
            listing = fleet.run_command("pool", "list", "--json")
        fleet.send_signal([leader], signal.SIGCONT)
        label = f"trial {trial} (leader={leader}, paused followers={followers})"
        if listing.returncode == 0:
            names = [pool["name"] for pool in json.loads(listing.stdout)]
            check_condition(
                created_pool in names,
                f"{label}: `pool list` has {created_pool}: {[name for name in names if name.endswith(str(trial))]}",
            )
        check_condition(
            not re.search("no manager of pool|does not exist", creation.result().stderr),
            f"{label}: `pool create {deleted_pool}` does not find the deleted pool: {creation.result().stderr.strip()}",
        )
        if FAILURES:
            return
        time.sleep(3)


run_test(test_stale_directory_in_election)
