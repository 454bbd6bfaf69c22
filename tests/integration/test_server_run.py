"""`server run` on files and block devices."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cli import Cli, CommandError, JsonObject
from harness.ports import reserve_ports
from harness.waiting import wait_until

DEVICE_BYTES = 32 << 20


class SingleServer:
    def __init__(self, binary: Path, directory: Path, port: int) -> None:
        self.log_path = directory / "server.log"
        self.cli = Cli(binary, f"127.0.0.1:{port}", directory / "secret")
        self.cli.run("secret", "create", directory / "secret")
        (directory / "config.toml").write_text(
            f"[server]\nrack = 'a'\n[server.disk0]\nrack = 'b'\nlisten = '127.0.0.1:{port}'\ndata-dir = 'data'\n"
        )
        self.command = ("server", "run", "--instance=disk0", "--config", directory / "config.toml")

    @contextmanager
    def run_process(self, *flags: object) -> Iterator[JsonObject]:
        """Yield the server's entry in `server list`, and then require a clean exit on SIGTERM."""
        process = self.cli.start_process(self.log_path, *self.command, *flags)
        try:
            yield wait_until(lambda: self.cli.run_json("server", "list"), "the server to start", 60)[0]
        finally:
            process.terminate()
            assert process.wait() == 0, self.log_path.read_text()


@pytest.fixture
def server(binary: Path, tmp_path: Path) -> Iterator[SingleServer]:
    with reserve_ports(1) as port:
        yield SingleServer(binary, tmp_path, port)


@pytest.fixture(params=["file", "block_device"])
def device(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    image = tmp_path / "image"
    image.write_bytes(bytes(DEVICE_BYTES))
    if request.param == "file":
        yield image
        return
    attachment = subprocess.run(
        ["/sbin/losetup", "--find", "--show", image], text=True, capture_output=True, check=False
    )
    if attachment.returncode != 0:
        pytest.skip(f"no loop device: {attachment.stderr.strip()}")
    yield Path(attachment.stdout.strip())
    subprocess.run(["/sbin/losetup", "--detach", attachment.stdout.strip()], check=True)


def test_device_is_measured_once(server: SingleServer, device: Path) -> None:
    with server.run_process("--device", device) as first_run:
        assert first_run["name"].endswith("-disk0")
        assert first_run["rack"] == "b"
        assert first_run["advertised"]["iops"] > 0
        assert 0 < first_run["advertised"]["capacity_bytes"] < DEVICE_BYTES
    with server.run_process("--device", device, "--latency=7ms") as second_run:
        assert second_run == first_run | {"latency_ms": 7}
    assert server.log_path.read_text().count("measuring") == 1


def test_foreign_data_is_refused_and_left_unchanged(server: SingleServer, device: Path) -> None:
    subprocess.run(["/sbin/mkfs.ext4", "-q", device], check=True)
    expected_contents = device.read_bytes()
    with pytest.raises(CommandError, match=r"exited 1.*foreign data"):
        server.cli.run(*server.command, "--device", device)
    assert device.read_bytes() == expected_contents


def test_data_file_is_exclusive_and_keeps_its_size(server: SingleServer) -> None:
    flags = ("--capacity=32MiB", "--iops=1000", "--bandwidth=24MiB/s", "--latency=700us")
    with server.run_process(*flags), pytest.raises(CommandError, match=r"exited 1.*in use"):
        server.cli.run(*server.command, *flags)
    with pytest.raises(CommandError, match=r"exited 2.*--capacity 16MiB differs"):
        server.cli.run(*server.command, "--capacity=16MiB")


@pytest.mark.parametrize("flags", [(), ("--capacity=1kB",), ("--capacity=1PB",)])
def test_bad_capacity_creates_nothing(server: SingleServer, tmp_path: Path, flags: tuple[str, ...]) -> None:
    with pytest.raises(CommandError, match=r"exited 2.*--capacity"):
        server.cli.run(*server.command, *flags)
    assert not (tmp_path / "data").exists()
