"""A FUSE mount of one file, in which reads of some blocks fail with EIO, or writes are torn. Requires root."""

import ctypes
import errno
import multiprocessing
import os
import random
import stat
import struct
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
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
SECTOR_BYTES = 512

# Takes the backing descriptor, the opcode and the body. The result None leaves the request unanswered.
RequestHandler = Callable[[int, int, bytes], bytes | int | None]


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


def _tear_write(backing: int, body: bytes) -> None:
    _, offset, length = struct.unpack_from("<QQI", body)
    unit_bytes = random.choice([SECTOR_BYTES, BLOCK_BYTES, length])
    probability = random.choice([0.1, 0.5, 0.9])
    for start in range(0, length, unit_bytes):
        if random.random() < probability:
            os.pwrite(backing, body[WRITE_HEADER_BYTES + start :][:unit_bytes], offset + start)


def _serve_requests(channel: int, backing: int, handle_request: RequestHandler) -> None:
    # The inherited sockets would keep the connections of the parent open.
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {0, 1, 2, channel, backing}:
        with suppress(OSError):
            os.close(descriptor)
    while True:
        request = os.read(channel, 2 * MIB)
        _, opcode, request_id = struct.unpack_from("<IIQ", request)
        if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
            reply = handle_request(backing, opcode, request[REQUEST_HEADER_BYTES:])
            if reply is None:
                continue
            error_code, payload = (-reply, b"") if isinstance(reply, int) else (0, reply)
            with suppress(FileNotFoundError):  # The request was aborted.
                os.write(channel, struct.pack("<IiQ", 16 + len(payload), error_code, request_id) + payload)


def make_blocks_unreadable(path: Path, indexes: set[int]) -> AbstractContextManager[None]:
    return _mount_file(path, lambda backing, opcode, body: _handle_request(backing, indexes, opcode, body))


def tear_writes(path: Path, has_lost_power: Callable[[], bool]) -> AbstractContextManager[None]:
    """Once has_lost_power() is true in a forked process, each write stores random parts and never completes."""

    def handle_request(backing: int, opcode: int, body: bytes) -> bytes | int | None:
        if opcode == WRITE and has_lost_power():
            return _tear_write(backing, body)
        return _handle_request(backing, set(), opcode, body)

    return _mount_file(path, handle_request)


@contextmanager
def _mount_file(path: Path, handle_request: RequestHandler) -> Iterator[None]:
    """Applies to the processes that open `path` in the `with` block."""
    libc = ctypes.CDLL(None, use_errno=True)
    with path.open("r+b") as backing, open("/dev/fuse", "r+b", buffering=0) as channel:
        options = f"fd={channel.fileno()},rootmode={stat.S_IFREG:o},user_id=0,group_id=0"
        if libc.mount(b"faulty", bytes(path), b"fuse", 0, options.encode()) != 0:
            raise OSError(ctypes.get_errno(), f"mount {path}")
        arguments = (channel.fileno(), backing.fileno(), handle_request)
        server = multiprocessing.get_context("fork").Process(target=_serve_requests, args=arguments, daemon=True)
        server.start()
        try:
            yield
        finally:
            libc.umount2(bytes(path), MNT_DETACH)
            server.kill()
            server.join()
