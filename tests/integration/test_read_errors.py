"""A server starts on a disk with an unreadable block."""

import errno
import os

import pytest

from faulty_file import make_blocks_unreadable
from harness.blocks import count_versions, fill_range
from harness.fleet import Fleet


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK) or os.geteuid() != 0, reason="requires root and /dev/fuse")
@pytest.mark.parametrize("block_index", [0, 1])
def test_starts_from_the_other_copy_of_an_unreadable_superblock(loopback_fleet: Fleet, block_index: int) -> None:
    loopback_fleet.start_cluster(rack_count=1, capacity="256MiB")
    handle = loopback_fleet.connect_volume(loopback_fleet.create_volume("db", "1MiB", copies=1))
    fill_range(handle, 1)
    loopback_fleet.stop_processes("r0s0")
    path = loopback_fleet.get_device_path("r0s0")
    with make_blocks_unreadable(path, {block_index}):
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            path.read_bytes()
        loopback_fleet.start_processes("r0s0")
        assert count_versions(handle) == {1: 256}
        loopback_fleet.kill_processes("r0s0")
