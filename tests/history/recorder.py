"""Send random requests to one volume until SIGTERM, and record them for fedpool_check_history.

The volume must contain only zeros when its first recording starts. All recorders of a volume must run on one host,
because they share its monotonic clock.
"""

import argparse
import errno
import hashlib
import json
import random
import signal
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, BinaryIO

import nbd

from history.workload import SECTOR_BYTES, SECTORS_PER_MIB, Request, Workload

# No write has this value, so a read that returns it is a violation.
MALFORMED_VALUE = 1
RECONNECT_DELAY_S = 0.1
MAX_RESEND_COUNT = 3
# The connections to each gateway. The reader continues while the writers wait for a write quorum.
ROLES = ["reader", "writer-0", "writer-1"]


def encode_sector(sector: int, value: int) -> bytes:
    """An odd `value` gives incompressible data, an even one compressible data, and 0 gives zeros."""
    header = struct.pack("<2Q", value, sector)
    if value % 2:
        return header + hashlib.shake_128(header).digest(SECTOR_BYTES - len(header))
    return header * (SECTOR_BYTES // len(header)) if value else bytes(SECTOR_BYTES)


def decode_sectors(first_sector: int, data: bytes) -> list[int]:
    values = []
    for sector, offset in enumerate(range(0, len(data), SECTOR_BYTES), first_sector):
        (value,) = struct.unpack_from("<Q", data, offset)
        values.append(value if data.startswith(encode_sector(sector, value), offset) else MALFORMED_VALUE)
    return values


class RecordingClient:
    """One NBD connection, which is reopened on demand. Appends a JSON line per request to the unbuffered `output`.

    A failed request has the field "error". A failed read has no values, and a failed write is indeterminate.
    """

    def __init__(self, uri: str, name: str, output: BinaryIO) -> None:
        self._uri = uri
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
        except nbd.Error:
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
        if self._handle is None:
            handle = nbd.NBD()
            handle.connect_uri(self._uri)
            self._handle = handle
        return self._handle

    def _submit_request(self, handle: nbd.NBD, request: Request, record: dict[str, Any]) -> None:
        sectors = request.sectors
        offset, length = sectors.start * SECTOR_BYTES, len(sectors) * SECTOR_BYTES

        def complete_request(error: Any) -> int:
            if request.command == "read" and error.value == 0:
                record["end_time"] = time.monotonic_ns()
                record["values"] = decode_sectors(sectors.start, buffer.to_bytearray())
            self._finish_record(record, error.value)
            return 1

        if request.command == "read":
            record.update(kind="read", first_sector=sectors.start, values=[])
            buffer = nbd.Buffer(length)
            handle.aio_pread(buffer, offset, complete_request)
            return
        value = random.randrange(MALFORMED_VALUE + 1, 1 << 53) if request.command == "write" else 0
        record.update(kind="write", first_sector=sectors.start, values=[value] * len(sectors))
        if request.command == "write":
            handle.aio_pwrite(b"".join(encode_sector(sector, value) for sector in sectors), offset, complete_request)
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


def record_until_sigterm(uris: list[str], output: BinaryIO) -> None:
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    start_time_s = time.monotonic()
    with ThreadPoolExecutor(len(uris) * len(ROLES)) as executor:
        futures = []
        for index, uri in enumerate(uris):
            for role in ROLES:
                client = RecordingClient(uri, f"gateway-{index}/{role}", output)
                workload = Workload(client.get_sector_count(), role == "reader", start_time_s)
                futures.append(executor.submit(run_workload, client, uri, workload, stop_requested))
    for future in futures:
        future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the file to append to")
    parser.add_argument("uris", nargs="+", help="the volume's NBD URI on each gateway")
    parser.add_argument("--scan", action="store_true", help="only read the whole volume once through each gateway")
    arguments = parser.parse_args()
    with arguments.history.open("ab", buffering=0) as output:
        if not arguments.scan:
            record_until_sigterm(arguments.uris, output)
        elif any(RecordingClient(uri, "scan", output).read_volume() for uri in arguments.uris):
            parser.exit(1, f"a read failed; see the field 'error' in {arguments.history}\n")


if __name__ == "__main__":
    main()
