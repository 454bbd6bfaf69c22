"""A server that listens on a wildcard address, in private network and mount namespaces."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.waiting import wait_until

SETUP_SCRIPT = """
ip link add eth0 type veth peer name eth1 && ip link set eth0 up && ip link set eth1 up &&
ip address add 192.0.2.1/24 dev eth0 && ip address add 2001:db8::1/64 dev eth0 nodad &&
mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@"
"""
NAMESPACE_COMMAND = ("unshare", "--map-root-user", "--net", "--mount", "sh", "-c", SETUP_SCRIPT, "sh")
SERVER_FLAGS = "--rack=a --data-dir=data --capacity=32MiB --iops=1000 --bandwidth=24MiB/s --latency=1ms"


@contextmanager
def run_server(binary: Path, directory: Path, listen: str, join: str) -> Iterator[subprocess.Popen[bytes]]:
    (directory / "hosts").write_text("")
    (directory / "nsswitch.conf").write_text("hosts: files\n")
    if subprocess.run([*NAMESPACE_COMMAND, "true"], cwd=directory, check=False).returncode != 0:
        pytest.skip("cannot create namespaces")
    subprocess.run([binary, "secret", "create", directory / "secret"], check=True)
    flags = [*SERVER_FLAGS.split(), "--secret-file=secret", f"--listen={listen}", f"--join={join}"]
    with (directory / "log").open("w") as log:
        process = subprocess.Popen([*NAMESPACE_COMMAND, binary, "server", "run", *flags], cwd=directory, stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def wait_for_log(directory: Path, text: str) -> None:
    wait_until(lambda: text in (directory / "log").read_text(), f"{text!r} in the log", 30)


def test_start_waits_until_a_join_name_resolves(binary: Path, tmp_path: Path) -> None:
    with run_server(binary, tmp_path, "0.0.0.0:7100", "peer:7100"):
        wait_for_log(tmp_path, "waiting until an address of --join resolves")
        (tmp_path / "hosts").write_text("192.0.2.2 peer\n")
        wait_for_log(tmp_path, "at 192.0.2.1:7100")


def test_ipv6_peers_need_an_ipv6_wildcard(binary: Path, tmp_path: Path) -> None:
    with run_server(binary, tmp_path, "0.0.0.0:7100", "[2001:db8::2]:7100") as process:
        assert process.wait(30) == 2
        wait_for_log(tmp_path, "use --listen [::]:7100")


def test_ipv6_wildcard_advertises_the_source_address(binary: Path, tmp_path: Path) -> None:
    with run_server(binary, tmp_path, "[::]:7100", "[2001:db8::2]:7100"):
        wait_for_log(tmp_path, "at [2001:db8::1]:7100")
