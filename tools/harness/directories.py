"""Chooses where emulated disks and host records are stored."""

import atexit
import functools
import os
import shutil
import tempfile

MEMORY_DIRECTORY = "/dev/shm"
MIN_FREE_MEMORY_BYTES = 4 << 30


def choose_emulation_directory() -> str:
    """Return TMPDIR, or else a tmpfs if it has room, so that one real disk does not limit all emulated disks."""
    if "TMPDIR" not in os.environ and shutil.disk_usage(MEMORY_DIRECTORY).free >= MIN_FREE_MEMORY_BYTES:
        return MEMORY_DIRECTORY
    return tempfile.gettempdir()


@functools.cache
def get_host_record_directory() -> str:
    """Return a directory that lasts as long as this process, for servers that must not use the host's default."""
    directory = tempfile.mkdtemp(prefix="fedpool-host-", dir=choose_emulation_directory())
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    return directory
