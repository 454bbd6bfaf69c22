"""Usage: failed_write_hides_block.py BINARY   (needs root)

Three copies. A failed write has overwritten a block on A. A and B run, and C and the standby are down. No server
reboots and no disk is damaged. A majority of the replicas is reachable, so a read must succeed.

With CONTROL=1, the failed write reaches no server.
Exit code: 1 if the read does not return the acknowledged write, 0 otherwise, 2 on a set-up error.
"""

from failed_write_support import ACKNOWLEDGED_WRITE, create_void_version, read_block
from history_support import log_message, run_in_namespaces


def run_test():
    create_void_version()
    result = read_block("g2")
    log_message(f"expected: write {ACKNOWLEDGED_WRITE}; got: {result}")
    return 0 if result == ACKNOWLEDGED_WRITE else 1


run_in_namespaces(run_test)
