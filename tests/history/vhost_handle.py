"""A vhost-user-blk guest with the methods of a libnbd handle that the recorder uses."""

import errno
import os
import select
import struct
import time
import weakref
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import nbd

from integration import vhost_front_end
from integration.vhost_front_end import DATA_ADDRESS, QUEUE_BYTES, QUEUE_SIZE, USED_OFFSET, FrontEnd, Request

QUEUE_COUNT = 8
DESCRIPTORS_PER_REQUEST = 4
SLOT_BYTES = (vhost_front_end.MEMORY_BYTES - DATA_ADDRESS) // (QUEUE_COUNT * QUEUE_SIZE // DESCRIPTORS_PER_REQUEST)
SET_VRING_CALL = 13
RECONNECT_DELAY_S = 0.1

Callback = Callable[[SimpleNamespace], object]


class VhostHandle:
    """As QEMU does, reconnects without resending. A request completes only when its head is in the used ring.

    Dropping the last reference closes the socket.
    """

    def __init__(self, path: Path) -> None:
        stack = ExitStack()
        weakref.finalize(self, stack.close)
        self._path = path
        self._guest = FrontEnd(stack, QUEUE_COUNT)
        self._call_event = os.eventfd(0)
        stack.callback(os.close, self._call_event)
        heads = range(0, QUEUE_SIZE, DESCRIPTORS_PER_REQUEST)
        self._slots = [(queue_index, head) for head in heads for queue_index in range(QUEUE_COUNT)]
        self._used_counts = [0] * QUEUE_COUNT
        # By slot: the address of the status byte, the callback, and for a read its buffer.
        self._requests: dict[tuple[int, int], tuple[int, Callback, nbd.Buffer | None]] = {}
        if not self._try_connect():
            raise nbd.Error(f"cannot attach {path}", "ENOTCONN", errno.ENOTCONN)

    def get_size(self) -> int:
        return self._size_bytes

    def aio_in_flight(self) -> int:
        return len(self._requests)

    def aio_pread(self, buffer: nbd.Buffer, offset: int, callback: Callback) -> None:
        self._start_request(Request.READ, offset, b"?" * len(buffer), callback, buffer)

    def aio_pwrite(self, data: bytes, offset: int, callback: Callback) -> None:
        self._start_request(Request.WRITE, offset, data, callback)

    def aio_trim(self, length: int, offset: int, callback: Callback) -> None:
        self._start_request(Request.DISCARD, 0, struct.pack("QII", offset // 512, length // 512, 0), callback)

    def aio_zero(self, length: int, offset: int, callback: Callback) -> None:
        self._start_request(Request.WRITE_ZEROES, 0, struct.pack("QII", offset // 512, length // 512, 0), callback)

    def poll(self, timeout_ms: int) -> None:
        if self._complete_requests():
            return
        poller = select.poll()
        poller.register(self._call_event, select.POLLIN)
        poller.register(self._guest.socket, select.POLLIN)
        for descriptor, _ in poller.poll(timeout_ms):
            if descriptor == self._call_event:
                os.eventfd_read(self._call_event)
                continue
            while not self._try_connect() and timeout_ms < 0:
                time.sleep(RECONNECT_DELAY_S)
        self._complete_requests()

    def _try_connect(self) -> bool:
        try:
            self._guest.start_device(self._path)
            for queue_index in range(QUEUE_COUNT):
                self._guest.send_message(SET_VRING_CALL, struct.pack("Q", queue_index), [self._call_event])
            self._size_bytes = self._guest.get_capacity_bytes()
        except OSError:
            return False
        return True

    def _get_data_address(self, slot: tuple[int, int]) -> int:
        return DATA_ADDRESS + self._slots.index(slot) * SLOT_BYTES

    def _start_request(
        self, request_type: int, offset: int, data: bytes, callback: Callback, buffer: nbd.Buffer | None = None
    ) -> None:
        """Only a read has `buffer`."""
        assert len(data) <= SLOT_BYTES
        queue_index, head = slot = next(slot for slot in self._slots if slot not in self._requests)
        address = self._get_data_address(slot)
        self._guest.memory[address : address + len(data)] = data
        split = len(data) // 3
        buffers = [(address, split), (address + split, len(data) - split)]
        status_address = self._guest.start_request(request_type, offset, buffers, head, queue_index)
        self._requests[slot] = (status_address, callback, buffer)

    def _complete_requests(self) -> bool:
        """Raise KeyError if the gateway completes a request twice."""
        memory, request_count = self._guest.memory, len(self._requests)
        for queue_index in range(QUEUE_COUNT):
            ring = queue_index * QUEUE_BYTES + USED_OFFSET
            with memoryview(memory) as view, view[ring : ring + 4].cast("H") as fields:
                used_index = fields[1]
            while used_index != self._used_counts[queue_index] % 65536:
                (head,) = struct.unpack_from("I", memory, ring + 4 + self._used_counts[queue_index] % QUEUE_SIZE * 8)
                self._used_counts[queue_index] += 1
                status_address, callback, buffer = self._requests.pop((queue_index, head))
                if buffer is not None:
                    address = self._get_data_address((queue_index, head))
                    buffer.to_buffer()[:] = memory[address : address + len(buffer)]
                callback(SimpleNamespace(value=errno.EIO if memory[status_address] else 0))
        return len(self._requests) < request_count
