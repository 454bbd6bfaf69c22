"""Send random requests to one volume until SIGTERM, and record them for fedpool_check_history.

The volume must contain only zeros when its first recording starts. All recorders of a volume must run on one host,
because they share its monotonic clock.
"""

import argparse
import errno
import hashlib
import json
import os
import random
import signal
import socket
import struct
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, BinaryIO

import nbd

from history.vhost_handle import VhostHandle
from history.workload import (
    READ_COMMANDS,
    SECTOR_BYTES,
    SECTORS_PER_BLOCK,
    SECTORS_PER_MIB,
    WORKLOADS,
    Request,
    Workload,
)

# No write has this value, so a read that returns it is a violation.
MALFORMED_VALUE = 1
RECONNECT_DELAY_S = 0.1
MAX_RESEND_COUNT = 3
KEEPALIVE_IDLE_S = 10
# The connections to each gateway. The reader continues while the writers wait for a write quorum.
ROLES = ["reader", "writer-0", "writer-1"]
# The offsets of the sectors in a block. Sectors of unequal lengths give requests that are not aligned to 512 bytes.
ALIGNED_LAYOUT = tuple(range(0, SECTORS_PER_BLOCK * SECTOR_BYTES, SECTOR_BYTES))
UNALIGNED_LAYOUT = (0, 17, 511, 1024, 1543, 2049, 3000, 4079)
VHOST_SCHEME = "vhost-user:"


def get_sector_offset(sector: int, layout: Sequence[int]) -> int:
    return sector // SECTORS_PER_BLOCK * SECTORS_PER_BLOCK * SECTOR_BYTES + layout[sector % SECTORS_PER_BLOCK]


def encode_sector(sector: int, value: int, layout: Sequence[int] = ALIGNED_LAYOUT) -> bytes:
    """An odd `value` gives incompressible data, an even one compressible data, and 0 gives zeros."""
    length = get_sector_offset(sector + 1, layout) - get_sector_offset(sector, layout)
    header = struct.pack("<2Q", value, sector)
    if value % 2:
        return header + hashlib.shake_128(header).digest(length - len(header))
    return (header * (length // len(header) + 1))[:length] if value else bytes(length)


def decode_sectors(first_sector: int, data: bytes, layout: Sequence[int] = ALIGNED_LAYOUT) -> list[int]:
    values, offset = [], 0
    while offset < len(data):
        (value,) = struct.unpack_from("<Q", data, offset)
        expected_data = encode_sector(first_sector + len(values), value, layout)
        values.append(value if data.startswith(expected_data, offset) else MALFORMED_VALUE)
        offset += len(expected_data)
    return values


def enable_keepalive(handle: nbd.NBD) -> None:
    """As docs/clients.md requires of a TCP client, which otherwise waits forever after a power loss of the gateway."""
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        if connection.family != socket.AF_UNIX:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_IDLE_S)


class RecordingClient:
    """One connection, which is reopened on demand. Appends a JSON line per request to the unbuffered `output`.

    A failed request has the field "error". A failed read has no values, and a failed write is indeterminate.
    """

    def __init__(self, uri: str, name: str, output: BinaryIO, layout: Sequence[int] = ALIGNED_LAYOUT) -> None:
        self._uri = uri
        self._layout = layout
        # Why the latest connection has failed.
        self.last_error = ""
        self._name = name
        self._output = output
        self._handle: nbd.NBD | None = None

    def get_sector_count(self) -> int:
        return int(self._connect().get_size()) // SECTOR_BYTES

    def run_requests(self, requests: list[Request]) -> set[str]:
        """Send the requests concurrently, and return the names of their errors."""
        records: list[dict[str, Any]] = []
        try:
            handle = self._connect()
            for request in requests:
                records.append({"client": self._name, "command": request.command, "start_time": time.monotonic_ns()})
                self._submit_request(handle, request, records[-1])
            while handle.aio_in_flight() > 0:
                handle.poll(-1)
        except nbd.Error as error:
            self.last_error = str(error)
            self._handle = None
            for record in records:
                if "end_time" not in record:
                    self._finish_record(record, errno.ENOTCONN)
            return {"ENOTCONN"}
        return {record["error"] for record in records if "error" in record}

    def complete_requests(self, requests: list[Request]) -> set[str]:
        """As run_requests, but resend them if a takeover by another gateway closes the connection."""
        for _ in range(MAX_RESEND_COUNT):
            if (errors := self.run_requests(requests)) != {"ENOTCONN"}:
                return errors
        return self.run_requests(requests)

    def read_volume(self, sector_count: int | None = None) -> set[str]:
        """Read the first `sector_count` sectors, by default all."""
        sectors = range(sector_count or self.get_sector_count())
        return self.run_requests(
            [Request("read", sectors[first : first + SECTORS_PER_MIB]) for first in sectors[::SECTORS_PER_MIB]]
        )

    def _connect(self) -> nbd.NBD:
        if self._handle is None and self._uri.startswith(VHOST_SCHEME):
            self._handle = VhostHandle(Path(self._uri.removeprefix(VHOST_SCHEME)))
        elif self._handle is None:
            handle = nbd.NBD()
            handle.set_strict_mode(handle.get_strict_mode() & ~nbd.STRICT_ALIGN)
            handle.set_uri_allow_local_file(True)
            handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
            handle.aio_connect_uri(self._uri)
            enable_keepalive(handle)
            while handle.aio_is_connecting():
                handle.poll(-1)
            # Raises nbd.Error if the handshake has failed.
            handle.get_size()
            self._handle = handle
        return self._handle

    def _submit_request(self, handle: nbd.NBD, request: Request, record: dict[str, Any]) -> None:
        sectors = request.sectors
        offset = get_sector_offset(sectors.start, self._layout)
        length = get_sector_offset(sectors.stop, self._layout) - offset

        def record_first_hole(_context: str, extent_offset: int, entries: list[int], _error: Any) -> int:
            """A hole counts as a read of zeros."""
            for extent_length, flags in zip(entries[::2], entries[1::2], strict=True):
                start, extent_offset = extent_offset, extent_offset + extent_length
                hole = [
                    sector
                    for sector in sectors
                    if start <= get_sector_offset(sector, self._layout)
                    and get_sector_offset(sector + 1, self._layout) <= extent_offset
                ]
                if flags & nbd.STATE_ZERO and hole:
                    record.update(first_sector=hole[0], values=[0] * len(hole))
                    break
            return 0

        def complete_request(error: Any) -> int:
            if record["command"] == "read" and error.value == 0:
                record["end_time"] = time.monotonic_ns()
                record["values"] = decode_sectors(sectors.start, buffer.to_bytearray(), self._layout)
            self._finish_record(record, error.value)
            return 1

        if request.command in READ_COMMANDS:
            record.update(kind="read", first_sector=sectors.start, values=[])
            if request.command == "status" and isinstance(handle, nbd.NBD):
                handle.aio_block_status(length, offset, record_first_hole, complete_request)
                return
            record["command"] = "read"
            buffer = nbd.Buffer(length)
            handle.aio_pread(buffer, offset, complete_request)
            return
        value = random.randrange(MALFORMED_VALUE + 1, 1 << 53) if request.command == "write" else 0
        record.update(kind="write", first_sector=sectors.start, values=[value] * len(sectors))
        if request.command == "write":
            data = b"".join(encode_sector(sector, value, self._layout) for sector in sectors)
            handle.aio_pwrite(data, offset, complete_request)
        else:
            getattr(handle, f"aio_{request.command}")(length, offset, complete_request)

    def _finish_record(self, record: dict[str, Any], error_number: int) -> None:
        record.setdefault("end_time", time.monotonic_ns())
        if error_number != 0:
            record["error"] = errno.errorcode[error_number]
            if record["kind"] == "write":
                record["kind"] = "indeterminate_write"
        self._output.write(json.dumps(record).encode() + b"\n")


def is_gateway_active(uri: str) -> bool:
    """Alternate between seconds in which several gateways contend and seconds in which one stays the owner."""
    return random.Random(f"{uri} {int(time.monotonic())}").random() < 0.55


def run_workload(client: RecordingClient, uri: str, workload: Workload, stop_requested: threading.Event) -> None:
    while not stop_requested.wait(random.expovariate(200)):
        if not is_gateway_active(uri) or client.run_requests(workload.draw_batch()):
            stop_requested.wait(RECONNECT_DELAY_S)


def record_until_sigterm(
    uris: list[str], output: BinaryIO, workload_name: str, layout: Sequence[int], has_sole_writer: bool
) -> None:
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    start_time_s = time.monotonic()
    with ThreadPoolExecutor(len(uris) * len(ROLES)) as executor:
        futures = []
        for index, uri in enumerate(uris):
            for role in ROLES:
                client = RecordingClient(uri, f"gateway-{index}/{role}", output, layout)
                if has_sole_writer and role != "reader" and (index, role) != (0, "writer-0"):
                    continue
                workload = WORKLOADS[workload_name](client.get_sector_count(), role == "reader", start_time_s)
                futures.append(executor.submit(run_workload, client, uri, workload, stop_requested))
    for future in futures:
        future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the file to append to")
    parser.add_argument("uris", nargs="+", help="the volume's NBD URI on each gateway")
    parser.add_argument("--scan", action="store_true", help="only read the whole volume once through each gateway")
    parser.add_argument("--workload", choices=WORKLOADS, default="mixed")
    parser.add_argument("--sole-writer", action="store_true", help="only one connection, to the first URI, writes")
    parser.add_argument("--unaligned", action="store_true", help="required for all recordings of a volume, or for none")
    arguments = parser.parse_args()
    layout = UNALIGNED_LAYOUT if arguments.unaligned else ALIGNED_LAYOUT
    with arguments.history.open("ab", buffering=0) as output:
        if not arguments.scan:
            record_until_sigterm(arguments.uris, output, arguments.workload, layout, arguments.sole_writer)
        elif any(RecordingClient(uri, "scan", output, layout).read_volume() for uri in arguments.uris):
            parser.exit(1, f"a read failed; see the field 'error' in {arguments.history}\n")


if __name__ == "__main__":
    main()
