"""Large requests through a gateway whose connections keep moving to its I/O threads and back."""

import os
import random
import signal
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from background_load import repeat_in_background, run_background_load
from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.nbd_clients import connect_libnbd
from harness.waiting import wait_for_listener, wait_until

VOLUME_BYTES = 32 << 20
MAX_REQUEST_BYTES = 8 << 20


def list_thread_names(process_id: int) -> list[str]:
    return [path.read_text().strip() for path in Path(f"/proc/{process_id}/task").glob("*/comm")]


def overwrite_random_range(connection: nbd.NBD, model: bytearray) -> None:
    """Compare the range with `model` first."""
    length = 512 * random.randint(1, MAX_REQUEST_BYTES // 512)
    offset = random.randrange(0, VOLUME_BYTES - length, 512)
    is_equal = connection.pread(length, offset) == model[offset : offset + length]
    assert is_equal, f"wrong data at {offset=} {length=}"
    model[offset : offset + length] = data = os.urandom(length)
    connection.pwrite(data, offset)


@pytest.mark.parametrize("link_flags", [[], ["--encrypt-local-links"]], ids=["plain", "encrypted"])
def test_large_requests_stay_intact_while_servers_fail(
    start_cluster: Callable[..., LocalCluster], link_flags: list[str]
) -> None:
    cluster = start_cluster(5, 5, "--uncapped", "--capacity=256MiB", *link_flags)
    for pool_name in ("large", "mixed"):
        cluster.create_volume(pool_name, f"{VOLUME_BYTES >> 20}MiB", iops=2000)
    socket_path, log_path = cluster.directory / "threaded.sock", cluster.directory / "logs/threaded-gateway.log"
    flags = [f"--nbd-socket={socket_path}", "--threads=1", "--io-threads=3", *link_flags]
    cluster.cli.environment["TEST_SWITCH_NAME"] = "random_offload"
    model = bytearray(VOLUME_BYTES)
    with ExitStack() as stack:
        gateway = stack.enter_context(cluster.cli.start_process(log_path, "gateway", "run", *flags))
        stack.callback(gateway.kill)
        wait_for_listener(socket_path)
        with (
            connect_libnbd(make_nbd_uri(socket_path, "large/disk")) as connection,
            repeat_in_background(lambda: overwrite_random_range(connection, model)),
            run_background_load(make_nbd_uri(socket_path, "mixed/disk")),
        ):
            wait_until(lambda: "fedpool-io" in list_thread_names(gateway.pid), "an I/O thread")
            paused_name, killed_name, *_ = cluster.wait_for_healthy_pool("large")["members"]
            cluster.send_signal(paused_name, signal.SIGSTOP)
            for pool_name in ("large", "mixed"):
                cluster.wait_for_healthy_pool(pool_name, paused_name)
            cluster.kill_processes(paused_name, killed_name)
            cluster.wait_for_healthy_pool("large", paused_name, killed_name)
        gateway.terminate()
        assert gateway.wait(timeout=60) == 0
    with connect_libnbd(make_nbd_uri(cluster.nbd_socket, "large/disk")) as connection:
        is_equal = connection.pread(VOLUME_BYTES, 0) == model
        assert is_equal
