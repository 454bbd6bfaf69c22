"""While a pool's deletion is unconfirmed, `volume list` of the cluster fails with a false reason.

Promise: a listing fails only if the pool has neither a majority of a shard nor a manager (CHANGELOG).
Steps: two of three replicas of pool p stop, and `pool delete p --force` is recorded but not confirmed.
Expected: `volume list` succeeds, or names the deletion. Got: it exits 1 after 10 s with "no server of pool 'p'
answers", while `pool show p` gets its answer from the manager. CONTROL=1 omits the deletion.
"""

import time

from loopback_fleet import describe_pool, log_message, wait_until
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main


def main():
    fleet = TrackedFleet(8, 1)
    fleet.create_pool("p", 2, iops=100)
    require_condition(wait_until(lambda: len(fleet.get_pool("p")["voters"]) == 6, 30), "p has fewer than 6 voters")
    fleet.stop_processes(fleet.get_pool("p")["members"][:2])
    time.sleep(8)
    if not IS_CONTROL:
        deletion = fleet.run_command("pool", "delete", "p", "--force")
        require_condition("recorded but not confirmed" in deletion.stderr, f"pool delete: {deletion.stderr}")
    log_message(describe_pool(fleet, "p"))
    result = fleet.run_command("volume", "list")
    log_message(f"volume list: exit_code={result.returncode} {result.stderr}")
    return result.returncode == 0 or "delet" in result.stderr


run_main(main)
