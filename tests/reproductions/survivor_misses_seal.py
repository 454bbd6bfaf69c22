"""Usage: survivor_misses_seal.py BINARY   (needs root)

Three copies. A failed write has reached only A, and B and C have sealed it and returned the previous contents. Both are
then destroyed and removed, before A or the standby learns of the seal. A read must not return the failed write.

With CONTROL=1, the failed write reaches no server.
Exit code: 1 if the read returns the failed write, 0 otherwise, 2 on a set-up error.
"""

from failed_write_support import ACKNOWLEDGED_WRITE, FAILED_WRITE, create_void_version, read_block
from history_support import log_message, run_in_namespaces, wait_until


def run_test():
    fleet, absent_servers = create_void_version(keeps_replica_b=False)
    command = "server remove " + " ".join(absent_servers)
    assert wait_until(lambda: fleet.run_command(command).returncode == 0, 60, 2), f"{command} failed"
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("manager"), 60), "pool p has no manager"
    result = read_block("g2")
    log_message(f"expected: write {ACKNOWLEDGED_WRITE} or an error; got: {result}")
    return 1 if result == FAILED_WRITE else 0


run_in_namespaces(run_test)
