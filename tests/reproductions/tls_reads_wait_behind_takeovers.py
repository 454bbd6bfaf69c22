"""Usage: tls_reads_wait_behind_takeovers.py BINARY

Two servers of different racks are down, so some shards of a volume have no quorum. A TLS client attaches through a new
gateway, and queues 4 writes of 4 MiB that touch such a shard, each followed by a 4 KiB read of a shard that has a
majority. Each read must complete within 3 s, and each write must fail within 35 s.

CONTROL=1 uses the Unix socket of the same gateway.
Exit code: 1 if a request is late, 0 if none is, 2 on a set-up error.
"""

import time

import nbd

from clients_support import connect_tls, connect_unix, issue_credential, start_gateway
from loopback_fleet import MIB, log_message, make_block, send_requests
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

VOLUME_MIB = 256
WRITE_BYTES = 4 * MIB
WRITE_COUNT = 4
MAX_READ_LATENCY_S = 3
MAX_WRITE_LATENCY_S = 35
TIMEOUT_S = 100


def poll_requests(handle, timeout_s):
    deadline = time.monotonic() + timeout_s
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(100)


def find_readable_offsets(socket_path, offsets):
    handle = connect_unix(socket_path, "p/v")
    buffers, readable_offsets = {offset: nbd.Buffer(BLOCK_SIZE) for offset in offsets}, []
    for offset, buffer in buffers.items():

        def record_result(error, offset=offset):
            if not error.value:
                readable_offsets.append(offset)
            return 1

        handle.aio_pread(buffer, offset, record_result)
    poll_requests(handle, 4)
    return sorted(readable_offsets)


def run_test():
    fleet = TrackedFleet(3, 3, capacity="256MiB")
    fleet.create_pool("p", VOLUME_MIB, iops=15000)
    require_condition(fleet.wait_until_healthy(["p"], 40), "pool p is not healthy")
    key_path, tls_port = issue_credential(fleet, "p"), fleet.base_port + 50
    offsets = range(0, (VOLUME_MIB - 4) * MIB, MIB + 64 * 1024)
    results = send_requests(connect_unix(start_gateway(fleet, "g0"), "p/v"), "write", 1, offsets)
    require_condition(set(results.values()) == {"ok"}, "a write failed")
    fleet.stop_processes(["g0"])
    time.sleep(3)
    servers = sorted(fleet.list_servers(), key=lambda server: -server["used_bytes"])
    fleet.stop_processes(
        [next(server["name"] for server in servers if server["rack"] == rack) for rack in ("r1", "r2")]
    )
    time.sleep(6)

    socket_path = start_gateway(fleet, "g1", tls_port)
    readable_offsets = find_readable_offsets(socket_path, offsets)
    log_message(f"{len(readable_offsets)} of {len(offsets)} blocks are readable")
    require_condition(0 < len(readable_offsets) < len(offsets), "expected both readable and unreadable shards")
    read_offset, write_offset = readable_offsets[-1], min(set(offsets) - set(readable_offsets))

    handle = connect_unix(socket_path, "p/v") if IS_CONTROL else connect_tls(tls_port, "p/v", key_path)
    handle.pread(BLOCK_SIZE, read_offset)
    payload = nbd.Buffer.from_bytearray(bytearray(b"w" * WRITE_BYTES))
    buffers = [nbd.Buffer(BLOCK_SIZE) for _ in range(WRITE_COUNT)]
    start_time, read_latencies, write_latencies = time.monotonic(), [], []

    def make_completion(latencies):
        return lambda _: latencies.append(round(time.monotonic() - start_time, 1)) or 1

    for buffer in buffers:
        handle.aio_pwrite(payload, write_offset, make_completion(write_latencies))
        handle.aio_pread(buffer, read_offset, make_completion(read_latencies))
    poll_requests(handle, TIMEOUT_S)
    log_message(f"{read_latencies=}")
    log_message(f"{write_latencies=}")
    return (
        not handle.aio_in_flight()
        and all(buffer.to_bytearray() == make_block(1, read_offset) for buffer in buffers)
        and max(read_latencies) <= MAX_READ_LATENCY_S
        and max(write_latencies) <= MAX_WRITE_LATENCY_S
    )


if __name__ == "__main__":
    run_main(run_test)
