"""Small trims of one volume run one at a time, so a load far below the IOPS target waits for seconds.

Proxies add DELAY_S in each direction to every link to a server. The pool's target is 6,000 IOPS at a p99 of 200 ms.
The client sends RATE write-zeroes requests of 4 KiB per second to distinct written blocks. The p99 must meet the
target, or the pool must be degraded. With CONTROL=1, the client sends ordinary writes of 4 KiB instead.
"""

import asyncio
import atexit
import contextlib
import functools
import multiprocessing
import os
import time

import nbd

from loopback_fleet import MIB, connect_volume, log_message
from replication_support import BLOCK_SIZE, IS_CONTROL, TrackedFleet, require_condition, run_main

DELAY_S = 0.001
RATE = 600
DURATION_S = 25
TARGET_P99_MS = 200
SERVER_COUNT = 4
PROXY_PORT_OFFSET = 20


async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(MIB):
            loop.call_later(DELAY_S, writer.write, data)
    loop.call_later(DELAY_S, writer.close)


async def serve_connection(port, client_reader, client_writer):
    try:
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return client_writer.close()
    await asyncio.gather(forward_bytes(client_reader, server_writer), forward_bytes(server_reader, client_writer))


async def run_proxy(port):
    server = await asyncio.start_server(
        functools.partial(serve_connection, port), "127.0.0.1", port + PROXY_PORT_OFFSET
    )
    await server.serve_forever()


class ProxiedFleet(TrackedFleet):
    """Each server advertises the address of a proxy that delays its traffic."""

    def start_process(self, name, *arguments):
        if name in self.ports:
            port = self.ports[name]
            proxy = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run_proxy(port)))
            proxy.start()
            atexit.register(proxy.kill)
            arguments += ("--advertise", f"127.0.0.1:{port + PROXY_PORT_OFFSET}")
        super().start_process(name, *arguments)


def measure_latencies(handle):
    """Returns the sorted latencies in seconds of the requests that succeed."""
    latencies, start_time = [], time.monotonic()
    payload = nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK_SIZE)))

    def record_latency(send_time, error):
        if not error.value:
            latencies.append(time.monotonic() - send_time)
        return 1

    for index in range(RATE * DURATION_S):
        while time.monotonic() < start_time + index / RATE:
            handle.poll(1)
        completion = functools.partial(record_latency, time.monotonic())
        if IS_CONTROL:
            handle.aio_pwrite(payload, index * BLOCK_SIZE, completion)
        else:
            handle.aio_zero(BLOCK_SIZE, index * BLOCK_SIZE, completion)
    while handle.aio_in_flight():
        handle.poll(100)
    return sorted(latencies)


def main():
    fleet = ProxiedFleet(rack_count=SERVER_COUNT, servers_per_rack=1, capacity="8GiB", iops=100000)
    fleet.run_command(*f"pool create p --capacity 64MiB --iops 6000 --p99 {TARGET_P99_MS}ms".split(), check=True)
    fleet.run_command("volume", "create", "p/v", "--size", "64MiB", check=True)
    handle = connect_volume(fleet.start_gateway("g0"), "p")
    for index in range(64):
        handle.pwrite(os.urandom(MIB), index * MIB)
    time.sleep(3)

    latencies = measure_latencies(handle)
    require_condition(len(latencies) == RATE * DURATION_S, "a request failed")
    median_ms, p99_ms = (round(latencies[len(latencies) * percent // 100] * 1000) for percent in (50, 99))
    state = fleet.get_pool("p")["state"]
    log_message(fleet.run_command("pool", "show", "p").stdout + fleet.run_command("pool", "slo", "p").stdout)
    log_message(f"expected: p99_ms <= {TARGET_P99_MS} or a degraded pool; got: {median_ms=} {p99_ms=} {state=}")
    return p99_ms <= TARGET_P99_MS or state == "degraded"


run_main(main)
