"""A vhost-user front end and its guest's virtio-blk driver, for tests that control single messages and descriptors."""

import mmap
import os
import socket
import struct
from collections.abc import Sequence
from contextlib import ExitStack
from enum import IntEnum
from pathlib import Path

from harness.waiting import wait_until

MEMORY_BYTES = 16 << 20
QUEUE_SIZE = 16
# The rings of a queue, and the headers and status bytes of its requests, are within this many bytes.
QUEUE_BYTES = 16384
AVAILABLE_OFFSET, USED_OFFSET, HEADER_OFFSET = 1024, 4096, 8192
DATA_ADDRESS = 1 << 20
FLAG_NEXT, FLAG_WRITE, FLAG_INDIRECT = 1, 2, 4
FEATURES = 1 << 32 | 1 << 30
FEATURE_LOG_ALL = 1 << 26
# Several queues, a shared log, acknowledgments, the backend channel, the config space and the inflight region.
PROTOCOL_FEATURES = 0x122B
TIMEOUT_S = 60


class Message(IntEnum):
    GET_FEATURES = 1
    SET_FEATURES = 2
    SET_MEM_TABLE = 5
    SET_LOG_BASE = 6
    SET_VRING_NUM = 8
    SET_VRING_ADDR = 9
    GET_VRING_BASE = 11
    SET_VRING_KICK = 12
    SET_VRING_CALL = 13
    SET_VRING_ERR = 14
    SET_PROTOCOL_FEATURES = 16
    SET_VRING_ENABLE = 18
    SET_BACKEND_REQ_FD = 21
    GET_CONFIG = 24
    GET_INFLIGHT_FD = 31
    SET_INFLIGHT_FD = 32


class Request(IntEnum):
    READ = 0
    WRITE = 1
    FLUSH = 4
    GET_ID = 8
    DISCARD = 11
    WRITE_ZEROES = 13


def wait_for_kept_socket(gateway_process_id: int) -> None:
    """The gateway passes the socket of a stopped device to its helper just after the reply that ends the stop."""

    def has_kept_socket() -> bool:
        children = " ".join(path.read_text() for path in Path(f"/proc/{gateway_process_id}/task").glob("*/children"))
        # Until its exec, a child has the gateway's descriptors. The first three are the standard streams.
        return any(
            "--keep-vhost-user-sockets" in Path(f"/proc/{child}/cmdline").read_text()
            and len(os.listdir(f"/proc/{child}/fd")) > 3
            for child in children.split()
        )

    wait_until(has_kept_socket, "the helper's copy of the socket")


class FrontEnd:
    """Guest and front end addresses are offsets in `memory`. A request uses four descriptors from its head on."""

    def __init__(self, stack: ExitStack, queue_count: int = 1) -> None:
        self._stack = stack
        self.memory_file = self.create_file(MEMORY_BYTES)
        self.memory = stack.enter_context(mmap.mmap(self.memory_file, MEMORY_BYTES))
        self.kick_events = [self._adopt_descriptor(os.eventfd(0)) for _ in range(queue_count)]
        self.error_event = self._adopt_descriptor(os.eventfd(0))
        self._inflight_region: tuple[bytes, list[int]] | None = None
        self._is_logging = False
        self.socket = stack.enter_context(socket.socket(socket.AF_UNIX))

    def _adopt_descriptor(self, descriptor: int) -> int:
        self._stack.callback(os.close, descriptor)
        return descriptor

    def create_file(self, size_bytes: int) -> int:
        descriptor = self._adopt_descriptor(os.memfd_create("guest"))
        os.ftruncate(descriptor, size_bytes)
        return descriptor

    def connect(self, path: Path, has_handshake: bool = True) -> None:
        self.socket.close()
        self.socket = self._stack.enter_context(socket.socket(socket.AF_UNIX))
        self.socket.settimeout(TIMEOUT_S)
        self.socket.connect(str(path))
        if has_handshake:
            self.send_message(Message.SET_PROTOCOL_FEATURES, struct.pack("Q", PROTOCOL_FEATURES))

    def start_device(self, path: Path | None = None) -> None:
        """Connect, or reconnect as QEMU does. Without `path`, resume the stopped device."""
        if path:
            self.connect(path)
        self.send_message(Message.SET_FEATURES, struct.pack("Q", FEATURES))
        if self._is_logging:
            self.start_logging()
        if not self._inflight_region:
            self.send_message(Message.GET_INFLIGHT_FD, struct.pack("QQHH4x", 0, 0, len(self.kick_events), QUEUE_SIZE))
            self._inflight_region = self.receive_reply()
        self.send_message(Message.SET_INFLIGHT_FD, *self._inflight_region)
        self.send_message(Message.SET_MEM_TABLE, struct.pack("II4Q", 1, 0, 0, MEMORY_BYTES, 0, 0), [self.memory_file])
        for index, kick_event in enumerate(self.kick_events):
            base = index * QUEUE_BYTES
            addresses = (base, base + USED_OFFSET, base + AVAILABLE_OFFSET, base + USED_OFFSET)
            self.send_message(Message.SET_VRING_NUM, struct.pack("II", index, QUEUE_SIZE))
            self.send_message(Message.SET_VRING_ADDR, struct.pack("II4Q", index, 1, *addresses))
            self.send_message(Message.SET_VRING_ERR, struct.pack("Q", index), [self.error_event])
            self.send_message(Message.SET_VRING_KICK, struct.pack("Q", index), [kick_event])
            self.send_message(Message.SET_VRING_ENABLE, struct.pack("II", index, 1))
        self.call_device(Message.GET_FEATURES)

    def stop_device(self) -> None:
        for index in range(len(self.kick_events)):
            self.call_device(Message.GET_VRING_BASE, struct.pack("II", index, 0))

    def reset_device(self) -> None:
        """Forget the rings and the inflight region, as a reboot does."""
        self.memory[:DATA_ADDRESS] = bytes(DATA_ADDRESS)
        self._inflight_region = None

    def get_inflight_file(self) -> int:
        assert self._inflight_region
        return self._inflight_region[1][0]

    def start_logging(self) -> None:
        """Give the device an empty `dirty_log`, as QEMU does for a migration, and again at each start."""
        log_bytes = MEMORY_BYTES // 4096 // 8
        log_file = self.create_file(log_bytes)
        self.dirty_log = self._stack.enter_context(mmap.mmap(log_file, log_bytes))
        self.call_device(Message.SET_LOG_BASE, struct.pack("QQ", log_bytes, 0), [log_file])
        self.send_message(Message.SET_FEATURES, struct.pack("Q", FEATURES | FEATURE_LOG_ALL))
        self.call_device(Message.GET_FEATURES)
        self._is_logging = True

    def end_logging(self) -> None:
        self.send_message(Message.SET_FEATURES, struct.pack("Q", FEATURES))
        self._is_logging = False

    def copy_guest(self) -> "FrontEnd":
        """Return the destination of a migration, which gets only the memory."""
        destination = FrontEnd(self._stack, len(self.kick_events))
        destination.memory[:] = self.memory[:]
        return destination

    def send_message(self, message_type: int, payload: bytes = b"", descriptors: Sequence[int] = ()) -> None:
        socket.send_fds(self.socket, [struct.pack("III", message_type, 1, len(payload)) + payload], descriptors)

    def receive_reply(self) -> tuple[bytes, list[int]]:
        """Raise ConnectionError if the gateway has closed the socket."""
        data, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if not data:
            raise ConnectionError("the gateway has closed the connection")
        return data[12:], [self._adopt_descriptor(descriptor) for descriptor in descriptors]

    def call_device(self, message_type: int, payload: bytes = b"", descriptors: Sequence[int] = ()) -> bytes:
        self.send_message(message_type, payload, descriptors)
        return self.receive_reply()[0]

    def get_capacity_bytes(self) -> int:
        return int.from_bytes(self.call_device(Message.GET_CONFIG, struct.pack("III8x", 0, 8, 0))[12:], "little") * 512

    def add_chain(self, descriptors: Sequence[tuple[int, int, int, int]], head: int = 0, queue_index: int = 0) -> None:
        """Each descriptor is (address, length, flags, next)."""
        base = queue_index * QUEUE_BYTES
        for index, descriptor in enumerate(descriptors):
            struct.pack_into("QIHH", self.memory, base + (head + index) * 16, *descriptor)
        indices = memoryview(self.memory)[base + AVAILABLE_OFFSET : base + USED_OFFSET].cast("H")
        indices[2 + indices[1] % QUEUE_SIZE] = head
        indices[1] += 1
        os.eventfd_write(self.kick_events[queue_index], 1)

    def start_request(
        self, request_type: int, offset: int, buffers: Sequence[tuple[int, int]], head: int = 0, queue_index: int = 0
    ) -> int:
        """Return the address of the status byte. `buffers` has up to two (address, length) pairs."""
        header_address = queue_index * QUEUE_BYTES + HEADER_OFFSET + head * 32
        struct.pack_into("IIQB", self.memory, header_address, request_type, 0, offset // 512, 0xFF)
        flags = FLAG_NEXT | (FLAG_WRITE if request_type in (Request.READ, Request.GET_ID) else 0)
        parts = [(header_address, 16, FLAG_NEXT), *((*buffer, flags) for buffer in buffers)]
        parts.append((header_address + 16, 1, FLAG_WRITE))
        self.add_chain([(*part, head + index + 1) for index, part in enumerate(parts)], head, queue_index)
        return header_address + 16

    def wait_for_status(self, status_address: int) -> int:
        wait_until(lambda: self.memory[status_address] != 0xFF, "the status of a request")
        return self.memory[status_address]

    def run_request(self, request_type: int, offset: int, *buffers: tuple[int, int], queue_index: int = 0) -> int:
        """Return the status."""
        return self.wait_for_status(self.start_request(request_type, offset, buffers, 0, queue_index))

    def write_bytes(self, offset: int, data: bytes, queue_index: int = 0) -> None:
        self.memory[DATA_ADDRESS : DATA_ADDRESS + len(data)] = data
        assert self.run_request(Request.WRITE, offset, (DATA_ADDRESS, len(data)), queue_index=queue_index) == 0

    def read_bytes(self, offset: int, length: int, queue_index: int = 0) -> bytes:
        self.memory[DATA_ADDRESS : DATA_ADDRESS + length] = b"?" * length
        assert self.run_request(Request.READ, offset, (DATA_ADDRESS, length), queue_index=queue_index) == 0
        return self.memory[DATA_ADDRESS : DATA_ADDRESS + length]
