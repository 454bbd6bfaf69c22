"""Usage: failed_write_returns_after_removal.py BINARY   (needs root)

Three copies. A failed write has overwritten a block on A, and a later read has returned the previous contents. C and
the standby are then destroyed and removed. B still has the acknowledged write, so a read must return it.

With CONTROL=1, the failed write reaches no server.
Exit code: 1 if the read does not return the acknowledged write, 0 otherwise, 2 on a set-up error.
"""

from failed_write_support import ACKNOWLEDGED_WRITE, create_void_version, read_block
from history_support import log_message, run_in_namespaces, wait_until


def run_test():
    fleet, absent_servers = create_void_version()
    command = "server remove " + " ".join(absent_servers)
    assert wait_until(lambda: fleet.run_command(command).returncode == 0, 60, 2), f"{command} failed"
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("manager"), 60), "pool p has no manager"
    result = read_block("g2")
    log_message(f"expected: write {ACKNOWLEDGED_WRITE}; got: {result}")
    return 0 if result == ACKNOWLEDGED_WRITE else 1


run_in_namespaces(run_test)
