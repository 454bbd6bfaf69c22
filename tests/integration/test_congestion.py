"""A slow link or an earlier pause delays no request that does not need it. These tests measure latencies."""

import itertools
import os
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

import nbd
import pytest

from background_load import repeat_in_background
from harness.blocks import BLOCK_BYTES, MIB, fill_range, read_blocks, write_blocks
from harness.fleet import Fleet

pytestmark = pytest.mark.slow


def measure_latency_s(request: Callable[[], object]) -> float:
    start_time = time.monotonic()
    request()
    return time.monotonic() - start_time


def run_writes(handle: nbd.NBD, queue_depth: int, length: int, duration_s: float, waits: bool = True) -> float:
    """Return the highest latency in seconds. Raise nbd.Error if a write fails. `waits` awaits the last replies."""
    data, size = os.urandom(length), handle.get_size()
    offsets = (index * 67 * length % size for index in itertools.count())
    start_times, max_latency_s, deadline = {}, 0.0, time.monotonic() + duration_s
    while time.monotonic() < deadline or (waits and start_times):
        while len(start_times) < queue_depth and time.monotonic() < deadline:
            start_times[handle.aio_pwrite(data, next(offsets))] = time.monotonic()
        handle.poll(20)
        for cookie in [cookie for cookie in start_times if handle.aio_command_completed(cookie)]:
            max_latency_s = max(max_latency_s, time.monotonic() - start_times.pop(cookie))
    return max_latency_s


def run_reads(handle: nbd.NBD, duration_s: float) -> None:
    deadline, size = time.monotonic() + duration_s, handle.get_size()
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        handle.pread(BLOCK_BYTES, index * 67 * BLOCK_BYTES % size)
        time.sleep(0.005)


def test_fence_does_not_wait_for_a_slow_link_that_no_majority_needs(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    # With one thread, both pools share the links of a gateway.
    for name in ("g0", "g1"):
        fleet.add_gateway(name, threads=1)
    writer = fleet.connect_volume(fleet.create_volume("bulk", "32MiB", p99="50ms"), "g0")
    fleet.create_volume("victim", "8MiB", iops=500, p99="500ms")
    readers = [fleet.connect_volume("victim/disk", name) for name in ("g0", "g1")]
    for handle in (writer, readers[0]):
        fill_range(handle, 1)
    fleet.limit_link_rate("r1s0", 4)

    def check_read(handle: nbd.NBD, offsets: itertools.cycle) -> None:
        assert measure_latency_s(lambda: handle.pread(BLOCK_BYTES, next(offsets))) <= 5

    def pause_server() -> None:
        fleet.pause_processes("r0s0")
        time.sleep(0.2)
        fleet.resume_processes("r0s0")

    with ExitStack() as threads:
        for handle in readers:
            offsets = itertools.cycle(index * 67 * BLOCK_BYTES % MIB for index in range(256))
            threads.enter_context(repeat_in_background(partial(check_read, handle, offsets), 0.02))
        threads.enter_context(repeat_in_background(pause_server, 0.5))
        run_writes(writer, 64, MIB // 4, 55, waits=False)


@pytest.mark.parametrize("fault", ["stall", "pause"])
def test_failover_costs_only_a_hedge_after_a_congestion(fleet: Fleet, fault: str) -> None:
    fleet.start_cluster(rack_count=4, emulate_device=True)
    handle = fleet.connect_volume(fleet.create_volume("db", p99="50ms"))
    fill_range(handle, 1)
    fleet.limit_link_rate("gateway", 20, is_uplink=True)
    timer = threading.Timer(10, fleet.limit_link_rate, ["gateway", None, True])
    timer.start()
    run_writes(handle, 128, 4 * BLOCK_BYTES, 10)
    timer.join()
    run_writes(handle, 1, BLOCK_BYTES, 3)
    if fault == "pause":
        fleet.pause_processes("r0s0")
    else:
        fleet.set_disk_slowdown("r0s0", 100_000)
    assert run_writes(handle, 1, BLOCK_BYTES, 5) <= 0.45


def test_two_pauses_of_a_server_do_not_delay_a_takeover(fleet: Fleet) -> None:
    fleet.start_cluster(rack_count=3)
    fleet.add_gateway("second")
    export_name = fleet.create_volume("db", p99="50ms")
    writer, reader = fleet.connect_volume(export_name), fleet.connect_volume(export_name, "second")
    run_reads(reader, 2)
    for _ in range(2):
        fleet.pause_processes("r0s0")
        run_reads(reader, 8)
        fleet.resume_processes("r0s0")
        run_reads(reader, 2)
    assert write_blocks(writer, 1, [0]) == {0: 1}
    fleet.pause_processes("gateway")
    start_time = time.monotonic()
    assert read_blocks(reader, [0]) == {0: 1}
    assert time.monotonic() - start_time <= 4
