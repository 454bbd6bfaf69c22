"""A running gateway does not depend on the servers that its --join names."""

from collections.abc import Callable
from pathlib import Path
from urllib.request import Request, urlopen

from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.nbd_clients import connect_libnbd
from harness.ports import reserve_ports
from harness.waiting import wait_for_listener, wait_until

THREAD_COUNT = 4


def test_every_thread_works_after_the_join_server_has_died(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(6, 6)
    for index in range(THREAD_COUNT):
        cluster.create_volume(f"pool-{index}", "16MiB")
    socket_path = tmp_path / "nbd.sock"
    with reserve_ports(1) as port:
        flags = f"--join=127.0.0.1:{cluster.base_port} --threads={THREAD_COUNT} --http-listen=127.0.0.1:{port}".split()
        log_path = tmp_path / "gateway.log"
        with cluster.cli.start_process(log_path, "gateway", "run", "--nbd-socket", socket_path, *flags) as gateway:
            try:
                wait_for_listener(socket_path)
                wait_until(lambda: "serving the dashboard" in log_path.read_text(), "the HTTP thread")
                with connect_libnbd(make_nbd_uri(socket_path, "pool-0/disk")) as handle:
                    handle.pwrite(b"a", 0)
                cluster.kill_processes("server-0")
                for index in range(THREAD_COUNT):
                    with connect_libnbd(make_nbd_uri(socket_path, f"pool-{index}/disk")) as handle:
                        assert handle.pread(1, 0) == (b"\0" if index else b"a")
                headers = {"Authorization": f"Bearer {cluster.get_read_only_token()}"}
                with urlopen(Request(f"http://127.0.0.1:{port}/api/v1/servers", headers=headers)) as response:
                    assert b"server-5" in response.read()
            finally:
                gateway.kill()
