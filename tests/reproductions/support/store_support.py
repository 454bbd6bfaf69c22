"""NBD workloads that the disk store scripts share."""

import os
import random
import struct
import sys
import traceback

import nbd

BLOCK_BYTES = 4096
PADDING = random.Random(0).randbytes(BLOCK_BYTES - 16)


def connect_export(socket_path, export_name):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_unix(socket_path)
    return handle


def make_block(volume_index, block_index):
    return struct.pack("<QQ", volume_index + 1, block_index) + PADDING


def write_blocks(handle, volume_index, block_indices, queue_depth=64):
    """Writes each block with a 4 KiB request, and stops at the first error. Returns (acknowledged indices, error
    texts)."""
    acknowledged_indices, errors = [], []

    def record_result(block_index, error):
        errors.append(os.strerror(error.value)) if error.value else acknowledged_indices.append(block_index)
        return 1

    for block_index in block_indices:
        while handle.aio_in_flight() >= queue_depth:
            handle.poll(100)
        if errors:
            break
        buffer = nbd.Buffer.from_bytearray(bytearray(make_block(volume_index, block_index)))
        handle.aio_pwrite(
            buffer, block_index * BLOCK_BYTES, lambda error, index=block_index: record_result(index, error)
        )
    while handle.aio_in_flight():
        handle.poll(100)
    return acknowledged_indices, errors


def shuffle_indices(index_count):
    return random.sample(range(index_count), index_count)


def run_and_exit(run_test):
    """Exits with the result of `run_test`, or with code 2 if it raises an exception."""
    try:
        exit_code = run_test()
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
