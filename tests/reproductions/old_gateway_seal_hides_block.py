"""Usage: old_gateway_seal_hides_block.py BINARY OLD_BINARY   (needs root)

As failed_write_hides_block.py, but a gateway of 0.3.0 takes over after the failed write. Its seal aborts nothing.

With CONTROL=1, the failed write reaches no server.
Exit code: 1 if the read does not return the acknowledged write, 0 otherwise, 2 on a set-up error.
"""

import os
import sys

from failed_write_support import ACKNOWLEDGED_WRITE, create_void_version, read_block
from history_support import log_message, run_in_namespaces


def run_test():
    create_void_version(sealing_binary=os.path.abspath(sys.argv[2]))
    result = read_block("g2")
    log_message(f"expected: write {ACKNOWLEDGED_WRITE}; got: {result}")
    return 0 if result == ACKNOWLEDGED_WRITE else 1


run_in_namespaces(run_test)
