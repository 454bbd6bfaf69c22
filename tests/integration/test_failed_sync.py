"""A server stops after a failed sync, whatever its error code."""

import errno
import os

import pytest

import faulty_file
from harness.fleet import Fleet


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK) or os.geteuid() != 0, reason="requires root and /dev/fuse")
def test_sync_that_fails_with_enomem_is_not_repeated(loopback_fleet: Fleet) -> None:
    fleet = loopback_fleet
    fleet.start_cluster(rack_count=1, capacity="64MiB")
    fleet.stop_processes("r0s0")
    error_codes = [errno.ENOMEM]

    def handle_request(backing: int, opcode: int, body: bytes) -> bytes | int:
        if opcode == faulty_file.FSYNC and error_codes:
            return error_codes.pop()
        return faulty_file._handle_request(backing, set(), opcode, body)

    with (
        faulty_file._mount_file(fleet.get_device_path("r0s0"), handle_request),
        pytest.raises(RuntimeError, match=os.strerror(errno.ENOMEM)),
    ):
        fleet.start_processes("r0s0")
    fleet.start_processes("r0s0")
