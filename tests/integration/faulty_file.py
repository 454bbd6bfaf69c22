"""A FUSE mount of one file, in which reads of some blocks fail with EIO. Requires root."""

import ctypes
import errno
import multiprocessing
import os
import stat
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.blocks import BLOCK_BYTES, MIB

# From linux/fuse.h and linux/mount.h.
FORGET, GETATTR, SETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT = (
    2,
    3,
    4,
    14,
    15,
    16,
    17,
    18,
    20,
    25,
    26,
)
INTERRUPT, BATCH_FORGET = 36, 42
ASYNC_READ, BIG_WRITES, ASYNC_DIO, MAX_PAGES = 1, 1 << 5, 1 << 15, 1 << 22
REQUEST_HEADER_BYTES = WRITE_HEADER_BYTES = 40
MNT_DETACH = 2


def _handle_request(backing: int, unreadable_indexes: set[int], opcode: int, body: bytes) -> bytes | int:
    """Return the payload of the reply, or an errno."""
    if opcode == INIT:
        flags = ASYNC_READ | BIG_WRITES | ASYNC_DIO | MAX_PAGES
        return struct.pack("<IIIIHHIIHH32x", 7, 31, 0, flags, 64, 48, MIB, 1, MIB // BLOCK_BYTES, 0)
    if opcode in (GETATTR, SETATTR):
        size = os.fstat(backing).st_size
        return struct.pack("<Q8x3Q36x2I12xI4x", 3600, 1, size, size // 512, stat.S_IFREG | 0o600, 1, BLOCK_BYTES)
    if opcode == OPEN:
        return bytes(16)
    if opcode == STATFS:
        return struct.pack("<5Q4I24x", 1 << 30, 1 << 30, 1 << 30, 1, 1, BLOCK_BYTES, 255, BLOCK_BYTES, 0)
    if opcode in (READ, WRITE):
        _, offset, length = struct.unpack_from("<QQI", body)
        if opcode == WRITE:
            return struct.pack("<I4x", os.pwrite(backing, body[WRITE_HEADER_BYTES:], offset))
        if any(
            offset < (index + 1) * BLOCK_BYTES and index * BLOCK_BYTES < offset + length for index in unreadable_indexes
        ):
            return errno.EIO
        return os.pread(backing, length, offset)
    return b"" if opcode in (RELEASE, FSYNC, FLUSH) else errno.ENOSYS


def _serve_requests(channel: int, backing: int, unreadable_indexes: set[int]) -> None:
    while True:
        request = os.read(channel, 2 * MIB)
        _, opcode, request_id = struct.unpack_from("<IIQ", request)
        if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
            reply = _handle_request(backing, unreadable_indexes, opcode, request[REQUEST_HEADER_BYTES:])
            error_code, payload = (-reply, b"") if isinstance(reply, int) else (0, reply)
            with suppress(FileNotFoundError):  # The request was aborted.
                os.write(channel, struct.pack("<IiQ", 16 + len(payload), error_code, request_id) + payload)


@contextmanager
def make_blocks_unreadable(path: Path, indexes: set[int]) -> Iterator[None]:
    """Applies to the processes that open `path` in the `with` block."""
    libc = ctypes.CDLL(None, use_errno=True)
    with path.open("r+b") as backing, open("/dev/fuse", "r+b", buffering=0) as channel:
        options = f"fd={channel.fileno()},rootmode={stat.S_IFREG:o},user_id=0,group_id=0"
        if libc.mount(b"faulty", bytes(path), b"fuse", 0, options.encode()) != 0:
            raise OSError(ctypes.get_errno(), f"mount {path}")
        arguments = (channel.fileno(), backing.fileno(), indexes)
        server = multiprocessing.get_context("fork").Process(target=_serve_requests, args=arguments, daemon=True)
        server.start()
        try:
            yield
        finally:
            libc.umount2(bytes(path), MNT_DETACH)
            server.kill()
            server.join()
