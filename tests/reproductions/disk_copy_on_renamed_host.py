"""As disk_copy_at_same_address.py, but the second host has its own host name. Needs root."""

import ctypes
import socket

from disk_copy_at_same_address import IdenticalStorageFleet, main, mount_private_shared_memory

from replication_support import require_condition, run_main

CLONE_NEWUTS = 0x4000000


def enter_second_host():
    mount_private_shared_memory()
    require_condition(ctypes.CDLL(None).unshare(CLONE_NEWUTS) == 0, "unshare(CLONE_NEWUTS) failed")
    socket.sethostname("second-host")


class RenamedHostFleet(IdenticalStorageFleet):
    def get_process_options(self, name):
        return {"preexec_fn": enter_second_host} if name in self.data_directories else {}


run_main(lambda: main(RenamedHostFleet))
