#!/usr/bin/python3
"""Model of uniform single 4 KiB overwrites on a store that reads the live blocks between free blocks.

A write and its journal tail are one request only if two free blocks lie within 16 KiB and the contents between them are
known. See journal/store-write-cost.md.
"""

import argparse
import random
from itertools import pairwise

UNIT_BLOCKS = 4


def count_units(block_count: int) -> float:
    return max(1, block_count / UNIT_BLOCKS)


def count_extra_units(free_addresses: list[int], may_read: bool) -> float:
    """Return the lowest cost of the reads and the separate tails for filling `free_addresses` in order."""
    gaps = [(left + 1, right) for left, right in pairwise(free_addresses) if right > left + 1]
    costs = [0.0]
    for last_index, (_, end) in enumerate(gaps):
        cost = costs[-1] + 1
        for first_index in range(last_index, -1, -1):
            begin, first_end = gaps[first_index]
            if not may_read or first_end - begin > UNIT_BLOCKS - 2:
                break
            cost = min(cost, costs[first_index] + count_units(end - begin))
        costs.append(cost)
    return costs[-1]


def run_model(fill_fraction: float, block_count: int = 200_000) -> list[int]:
    """Fill the free blocks in address order, cyclically, and return the addresses of one cycle in the steady state."""
    generator = random.Random(1)
    addresses = generator.sample(range(block_count), int(fill_fraction * block_count))
    used_addresses = set(addresses)
    filled_addresses: list[int] = []
    for _ in range(10):
        filled_addresses = []
        for address in range(block_count):
            if address not in used_addresses:
                block_index = generator.randrange(len(addresses))
                used_addresses ^= {addresses[block_index], address}
                addresses[block_index] = address
                filled_addresses.append(address)
    return filled_addresses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fill", type=float, default=0.85)
    addresses = run_model(parser.parse_args().fill)
    for may_read in (False, True):
        print(f"may_read={may_read} units_per_write={1 + count_extra_units(addresses, may_read) / len(addresses):.3f}")


if __name__ == "__main__":
    main()
