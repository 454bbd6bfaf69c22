"""Writes and verifies 4 KiB blocks whose contents name their version and offset."""

import errno
import random
import struct
import time
from collections import Counter
from collections.abc import Callable, Iterable

import nbd

BLOCK_BYTES = 4096
SECTOR_BYTES = 512
MIB = 1 << 20
BLOCK_TAG = b"BLOCKTAG"
HEADER = struct.Struct("<8sQQ")
# What a request returned: a version (0 is a block of zeros), "corrupt", or the name of an error such as "EIO".
Outcome = int | str


def find_stored_block(disk_contents: bytes, block: bytes) -> int | None:
    """Returns the offset of `block`. A disk scrambles some ranges, with one pad for all sectors, so this compares the
    differences between sectors."""

    def compute_differences(data: bytes) -> int:
        return int.from_bytes(data[SECTOR_BYTES:]) ^ int.from_bytes(data[:-SECTOR_BYTES])

    expected = compute_differences(block)
    offsets = range(0, len(disk_contents), BLOCK_BYTES)
    return next(
        (start for start in offsets if compute_differences(disk_contents[start : start + BLOCK_BYTES]) == expected),
        None,
    )


def make_block(version: int, offset: int) -> bytes:
    """The block is incompressible, so a disk stores it verbatim."""
    body = random.Random(version << 48 | offset).randbytes(BLOCK_BYTES - HEADER.size)
    return HEADER.pack(BLOCK_TAG, version, offset) + body


def make_blocks(version: int, offset: int, length: int) -> bytes:
    return b"".join(make_block(version, start) for start in range(offset, offset + length, BLOCK_BYTES))


def parse_block(block: bytes, offset: int) -> Outcome:
    version: int = HEADER.unpack_from(block)[1]
    return version if block == (make_block(version, offset) if version else bytes(BLOCK_BYTES)) else "corrupt"


def _send_requests(
    handle: nbd.NBD, offsets: Iterable[int], send_request: Callable[[int, Callable[..., int]], object]
) -> dict[int, str]:
    """Send all requests at once. Return the error name of each that failed."""
    errors = {}
    for offset in offsets:

        def record_error(error: nbd.Error, offset: int = offset) -> int:
            if error.value:
                errors[offset] = errno.errorcode[error.value]
            return 1

        send_request(offset, record_error)
    while handle.aio_in_flight():
        handle.poll(-1)
    return errors


def write_blocks(handle: nbd.NBD, version: int, offsets: Iterable[int]) -> dict[int, Outcome]:
    """Write one block at each offset, concurrently. The outcome of an acknowledged write is `version`."""
    blocks = {offset: make_block(version, offset) for offset in offsets}
    errors = _send_requests(
        handle, blocks, lambda offset, callback: handle.aio_pwrite(blocks[offset], offset, callback)
    )
    return {offset: errors.get(offset, version) for offset in blocks}


def read_blocks(handle: nbd.NBD, offsets: Iterable[int]) -> dict[int, Outcome]:
    """Read one block at each offset, concurrently."""
    blocks = {offset: bytearray(BLOCK_BYTES) for offset in offsets}
    errors = _send_requests(handle, blocks, lambda offset, callback: handle.aio_pread(blocks[offset], offset, callback))
    return {offset: errors.get(offset) or parse_block(bytes(block), offset) for offset, block in blocks.items()}


def poll_requests(handle: nbd.NBD, timeout_s: float) -> None:
    """Send and receive until no request is in flight, or for timeout_s."""
    deadline = time.monotonic() + timeout_s
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(20)


def fill_range(handle: nbd.NBD, version: int, start: int = 0, end: int | None = None) -> None:
    """Write every block from `start` to `end`, by default of the whole volume. Raise nbd.Error on a failure."""
    end = handle.get_size() if end is None else end
    for offset in range(start, end, MIB):
        handle.pwrite(make_blocks(version, offset, min(MIB, end - offset)), offset)


def count_versions(handle: nbd.NBD, start: int = 0, end: int | None = None) -> Counter[Outcome]:
    """Read every block from `start` to `end`, by default of the whole volume. Raise nbd.Error on a failure."""
    end = handle.get_size() if end is None else end
    counts: Counter[Outcome] = Counter()
    for offset in range(start, end, MIB):
        data = bytes(handle.pread(min(MIB, end - offset), offset))
        counts.update(
            parse_block(data[index : index + BLOCK_BYTES], offset + index) for index in range(0, len(data), BLOCK_BYTES)
        )
    return counts
