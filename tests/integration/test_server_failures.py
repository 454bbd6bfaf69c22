"""Server processes fail under verified NBD load."""

import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from background_load import run_background_load
from harness.local_cluster import LocalCluster

CHUNK_BYTES = 16384
CHUNK_COUNT = 512


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
@pytest.mark.parametrize("role", ["manager", "member"])
def test_one_server_fails_without_an_io_error(
    start_cluster: Callable[..., LocalCluster], role: str, signal_number: int
) -> None:
    cluster = start_cluster(8, 4, "--capacity=512MiB")
    uri = cluster.create_volume("db", "16MiB", iops=2000)
    pool = cluster.wait_for_healthy_pool("db")
    failed_server = pool["manager"] if role == "manager" else min(set(pool["members"]) - {pool["manager"]})
    with run_background_load(uri):
        cluster.send_signal(failed_server, signal_number)
        assert cluster.wait_for_healthy_pool("db", failed_server)["manager"] != failed_server
        if signal_number == signal.SIGSTOP:
            cluster.send_signal(failed_server, signal.SIGCONT)
    cluster.wait_for_healthy_pool("db")


def write_until_disconnected(uri: str, has_overwritten: threading.Event) -> dict[int, bytes]:
    """Return the last acknowledged data by offset, without the range of the write that failed."""
    connection = nbd.NBD()
    connection.connect_uri(uri)
    acknowledged: dict[int, bytes] = {}
    while True:
        for offset in range(0, CHUNK_COUNT * CHUNK_BYTES, CHUNK_BYTES):
            data = os.urandom(CHUNK_BYTES)
            if acknowledged.pop(offset, None) and offset >= CHUNK_COUNT * CHUNK_BYTES // 2:
                has_overwritten.set()
            try:
                connection.pwrite(data, offset)
            except nbd.Error:
                return acknowledged
            acknowledged[offset] = data


@pytest.mark.parametrize("copies", [1, 2, 3, 5])
def test_acknowledged_writes_survive_sigkill_of_every_process(
    start_cluster: Callable[..., LocalCluster], copies: int
) -> None:
    cluster = start_cluster(6, 6)
    uri = cluster.create_volume("db", copies=copies)
    has_overwritten = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_until_disconnected, uri, has_overwritten)
        has_overwritten.wait(120)
        cluster.kill_processes("gateway", *cluster.server_names)
    assert len(writer.result()) == CHUNK_COUNT - 1

    cluster.start_processes()
    connection = nbd.NBD()
    connection.connect_uri(uri)
    assert [offset for offset, data in writer.result().items() if connection.pread(CHUNK_BYTES, offset) != data] == []
    cluster.wait_for_healthy_pool("db")
