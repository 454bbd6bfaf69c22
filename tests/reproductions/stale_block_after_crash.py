"""Usage: stale_block_after_crash.py BINARY

Kills one server under writes whose blocks carry their own CRC-32C, restarts it, and verifies every block.
A block has the layout of block 0 of an ext4 file system: a 1 KiB record at offset 1024 that ends in its CRC-32C.
The first volume is deleted before the second one is written, so its blocks must never be returned.

Environment: ROUND_COUNT (120), BASE_PORT, DISK_ROOT. CONTROL=1 stores the CRC-32C with inverted byte order.
Exit code: 1 if a read returns data other than the last acknowledged or an unacknowledged later write, 0 if none does,
2 on a set-up error.
"""

import os
import random
import struct
import sys
import time
import traceback

import nbd

from loopback_fleet import MIB, Fleet, connect_volume, log_message

BLOCK_BYTES = 4096
VOLUME_MIB = 32
BLOCK_COUNT = VOLUME_MIB * MIB // BLOCK_BYTES
WRITE_BLOCKS = 64
QUEUE_DEPTH = 16
COPY_COUNT = 3
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 120))
CHECKSUM_FORMAT = ">I" if os.environ.get("CONTROL") == "1" else "<I"
TIME_LIMIT_S = 170
IDENTITY = struct.Struct("<8sII")
PREFIX = random.Random(1).randbytes(1020 - IDENTITY.size)


def make_crc_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    return table


CRC_TABLE = make_crc_table()


def extend_crc(crc, data):
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc


PREFIX_CRC = extend_crc(0xFFFFFFFF, PREFIX)


def make_block(volume_tag, block_index, generation):
    identity = IDENTITY.pack(volume_tag, block_index, generation)
    return (
        bytes(1024) + PREFIX + identity + struct.pack(CHECKSUM_FORMAT, extend_crc(PREFIX_CRC, identity)) + bytes(2048)
    )


def make_range(volume_tag, range_index, generation):
    first_block = range_index * WRITE_BLOCKS
    return b"".join(make_block(volume_tag, first_block + index, generation) for index in range(WRITE_BLOCKS))


class CheckedVolume:
    def __init__(self, socket_path, volume_tag):
        self.socket_path, self.volume_tag = socket_path, volume_tag
        self.handle = connect_volume(socket_path, "p")
        self.generation = 0
        # The generations that each range may hold: the last acknowledged one, and those of later failed writes.
        self.allowed_generations = [set() for _ in range(BLOCK_COUNT // WRITE_BLOCKS)]
        self.busy_ranges = set()

    def prepare_write(self, range_index):
        self.generation += 1
        data = make_range(self.volume_tag, range_index, self.generation)
        return range_index, self.generation, nbd.Buffer.from_bytearray(bytearray(data))

    def start_write(self, range_index, generation, buffer):
        def record_result(error):
            if not error.value:
                self.allowed_generations[range_index] = {generation}
            self.busy_ranges.discard(range_index)
            return 1

        self.busy_ranges.add(range_index)
        self.allowed_generations[range_index].add(generation)
        self.handle.aio_pwrite(buffer, range_index * WRITE_BLOCKS * BLOCK_BYTES, record_result)

    def send_writes(self, writes):
        for write in writes:
            while len(self.busy_ranges) >= QUEUE_DEPTH:
                self.handle.poll(100)
            self.start_write(*write)

    def wait_for_writes(self):
        while self.handle.aio_in_flight():
            self.handle.poll(100)

    def prepare_writes(self, write_count):
        return [self.prepare_write(index) for index in random.sample(range(len(self.allowed_generations)), write_count)]

    def find_wrong_blocks(self):
        wrong_blocks = []
        for range_index, generations in enumerate(self.allowed_generations):
            data = self.handle.pread(WRITE_BLOCKS * BLOCK_BYTES, range_index * WRITE_BLOCKS * BLOCK_BYTES)
            for index in range(WRITE_BLOCKS):
                block_index = range_index * WRITE_BLOCKS + index
                found = IDENTITY.unpack_from(data, index * BLOCK_BYTES + 1024 + len(PREFIX))
                if found[:2] != (self.volume_tag, block_index) or found[2] not in generations:
                    wrong_blocks.append(
                        f"block_index={block_index} expected_generations={sorted(generations)} "
                        f"got volume={found[0].decode(errors='replace')} block_index={found[1]} generation={found[2]}"
                    )
        return wrong_blocks


def run_test():
    fleet = Fleet(COPY_COUNT + 1, 1, capacity="256MiB", iops=400000, bandwidth="8000MiB/s")
    fleet.create_pool("p", 192, iops=100000, copies=COPY_COUNT)
    socket_path = fleet.start_gateway("gateway")
    handle = connect_volume(socket_path, "p")
    for range_index in range(192 * MIB // BLOCK_BYTES // WRITE_BLOCKS):
        handle.pwrite(make_range(b"DELETED ", range_index, 0), range_index * WRITE_BLOCKS * BLOCK_BYTES)
    handle.shutdown()
    fleet.run_command("volume", "delete", "p/v", "--force", check=True)
    fleet.run_command("volume", "create", "p/v", "--size", f"{VOLUME_MIB}MiB", check=True)
    volume = CheckedVolume(socket_path, b"CURRENT ")
    volume.send_writes(volume.prepare_writes(len(volume.allowed_generations)))
    volume.wait_for_writes()
    deadline = time.monotonic() + TIME_LIMIT_S
    for round_index in range(ROUND_COUNT):
        if time.monotonic() > deadline:
            break
        server = fleet.servers[round_index % len(fleet.servers)]
        volume.send_writes(volume.prepare_writes(random.randint(24, 96)))
        fleet.stop_processes([server])
        volume.wait_for_writes()
        fleet.start_servers([server])
        assert fleet.wait_until_healthy(["p"], 60), "the pool did not become healthy"
        # Repeated, because a read takes its data from any one replica.
        for _ in range(COPY_COUNT):
            wrong_blocks = volume.find_wrong_blocks()
            if wrong_blocks:
                log_message(
                    f"after kill {round_index + 1} (server {server}): wrong_block_count={len(wrong_blocks)} "
                    f"pool_state={fleet.get_pool('p').get('state')}"
                )
                print("\n".join(wrong_blocks[:5]))
                return 1
    log_message(f"all blocks were correct after each of {round_index + 1} kills")
    return 0


if __name__ == "__main__":
    try:
        exit_code = run_test()
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
