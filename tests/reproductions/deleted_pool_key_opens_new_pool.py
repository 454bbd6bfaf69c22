"""The key of a deleted pool must not open another pool that is created later with the same name.

Usage: SCRIPT BINARY. With CONTROL=1, the later pool has another name.
"""

import time

import nbd

from access_support import IS_CONTROL, Gateway, issue_pool_credential, run_main
from loopback_fleet import Fleet, log_message

ATTEMPT_COUNT = 5
PRIVATE_DATA = b"data of the second tenant".ljust(4096, b".")
FOREIGN_DATA = b"written by the first tenant".ljust(4096, b"!")


def run_attempt(fleet, gateway, index, connects_early):
    first_pool = f"db{index}"
    second_pool = f"other{index}" if IS_CONTROL else first_pool
    fleet.create_pool(first_pool, 16, iops=200)
    key_path = issue_pool_credential(fleet, f"{first_pool}/host", "first.psk")
    handle = gateway.connect_tls(f"{first_pool}/v", key_path, is_option_mode=connects_early)
    if not connects_early:
        handle.shutdown()
    fleet.run_command("pool", "delete", first_pool, check=True)
    deletion_time = time.monotonic()
    fleet.create_pool(second_pool, 16, iops=200)
    owner = gateway.connect_unix(f"{second_pool}/v")
    owner.pwrite(PRIVATE_DATA, 0)
    violations = []
    try:
        if connects_early:
            handle.set_export_name(f"{second_pool}/v")
            handle.opt_go()
        else:
            handle = gateway.connect_tls(f"{second_pool}/v", key_path)
        if handle.pread(4096, 0) == PRIVATE_DATA:
            violations.append(
                f"the key of the deleted pool read the new pool {second_pool} (connects_early={connects_early})"
            )
        handle.pwrite(FOREIGN_DATA, 0)
        while time.monotonic() < deletion_time + 10:
            handle.pread(4096, 0)
            time.sleep(0.05)
    except nbd.Error as error:
        log_message(
            f"connects_early={connects_early}: access ended {time.monotonic() - deletion_time:.2f} s after "
            f"the deletion: {error}"
        )
    if owner.pread(4096, 0) != PRIVATE_DATA:
        violations.append(f"the key of the deleted pool overwrote an acknowledged write of the new pool {second_pool}")
    owner.shutdown()
    return violations


def run_test():
    fleet = Fleet(4, 1)
    gateway = Gateway(fleet, "g0", 0)
    return [
        violation
        for index in range(2 * ATTEMPT_COUNT)
        for violation in run_attempt(fleet, gateway, index, index % 2 == 1)
    ]


run_main(run_test)
