"""Corrupts the data directory of a server, without knowledge of the disk format."""

import mmap
import random
import struct
from pathlib import Path

BLOCK_BYTES = 4096


def _is_tenant_block(device: mmap.mmap, offset: int) -> bool:
    """Return whether two words of the block are consecutive outputs of the generator in nbd_load."""
    first, second = (word ^ (word >> 29) ^ (word >> 58) for word in struct.unpack_from("<2Q", device, offset + 8))
    return bool(second == (first * 6364136223846793005 + 1442695040888963407) % 2**64)


def corrupt_tenant_blocks(data_directory: Path, block_count: int, generator: random.Random) -> None:
    """Invert one byte in each of at most block_count blocks that hold tenant data."""
    path = max(data_directory.iterdir(), key=lambda entry: entry.stat().st_size)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as device:
        offsets = [offset for offset in range(0, len(device), BLOCK_BYTES) if _is_tenant_block(device, offset)]
        if not offsets:
            raise RuntimeError(f"{path} holds no tenant block to corrupt")
        for offset in generator.sample(offsets, min(block_count, len(offsets))):
            device[offset + generator.randrange(BLOCK_BYTES)] ^= 0xFF
        device.flush()
