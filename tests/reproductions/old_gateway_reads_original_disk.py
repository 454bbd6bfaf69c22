"""A standby that has recorded a disk copy's resumption does not refute the original for a gateway of 0.4.0 or 0.3.0.

The set-up is that of repeated_epoch_admits_original_disk.py, without any cut. All servers run BINARY, and the gateway
that reads runs OLD_BINARY. Needs root. With CONTROL=1, that gateway runs BINARY.
Usage: SCRIPT BINARY OLD_BINARY. Exit code 1 if a read returns overwritten data, 0 if not, 2 on a set-up error.
"""

import os
import sys

from repeated_epoch_admits_original_disk import IS_CONTROL, count_write_ids, write_through_disk_copy

from history_support import NbdClient, get_socket_path, log_message, run_in_namespaces, wait_until


def main():
    fleet, _, replica_b, _ = write_through_disk_copy()
    fleet.stop_processes(["g0", "g1", replica_b])
    if not IS_CONTROL:
        fleet.binary = os.path.abspath(sys.argv[2])
    os.unlink(get_socket_path("g1"))
    fleet.start_process("g1", "gateway", "run", "--nbd-socket", get_socket_path("g1"))
    assert wait_until(lambda: os.path.exists(get_socket_path("g1")), 20), "gateway g1 has no socket"
    counts = count_write_ids(NbdClient(get_socket_path("g1"), "p/v"))
    log_message("expected: write_id 2 or errors; got:", dict(counts))
    return int(1 in counts)


run_in_namespaces(main)
