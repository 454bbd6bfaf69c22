"""`server run` on files and block devices."""

import os
import socket
import struct
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cli import Cli, CommandError, JsonObject
from harness.logs import wait_for_log_text
from harness.ports import reserve_ports
from harness.waiting import wait_until

DEVICE_BYTES = 32 << 20
MD_MAGIC = 0xA92B4EFC
PROFILE_FLAGS = ("--iops=1000", "--bandwidth=24MiB/s", "--latency=700us")
UNLABELED_PROFILE = "iops=7\nbandwidth=1000000B/s\nlatency=1000ns\n"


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


def test_profile_belongs_to_one_device(server: SingleServer, tmp_path: Path) -> None:
    first_device, second_device = tmp_path / "first", tmp_path / "second"
    profile_path = tmp_path / "data/measured-profile"
    profile_path.parent.mkdir()
    # This profile names no device. A new device does not get it, not even in a later run.
    for path in (first_device, second_device):
        path.write_bytes(bytes(DEVICE_BYTES))
        profile_path.write_text(UNLABELED_PROFILE)
        with server.run_process("--device", path, *PROFILE_FLAGS):
            assert not profile_path.exists()
    profile_path.write_text(UNLABELED_PROFILE)
    with server.run_process("--device", first_device) as entry:
        assert entry["advertised"]["iops"] == 7
    assert "measuring" not in server.log_path.read_text()
    with server.run_process("--device", second_device) as entry:
        assert entry["advertised"]["iops"] != 7
    assert "measuring" in server.log_path.read_text()


def make_file_system(device: Path) -> None:
    subprocess.run(["/sbin/mkfs.ext4", "-q", device], check=True)


def make_raid_member(device: Path) -> None:
    """Write an md superblock of version 1.0, which lies 8 KiB before the end of the device."""
    offset = DEVICE_BYTES - 8192
    with device.open("r+b") as file:
        file.seek(offset)
        file.write(struct.pack("<II136xQ", MD_MAGIC, 1, offset // 512))


@pytest.mark.parametrize("write_foreign_data", [make_file_system, make_raid_member])
def test_foreign_data_is_refused_and_left_unchanged(
    server: SingleServer, device: Path, write_foreign_data: Callable[[Path], None]
) -> None:
    write_foreign_data(device)
    expected_contents = device.read_bytes()
    with pytest.raises(CommandError, match=r"(?s)exited 1.*foreign data"):
        server.cli.run(*server.command, "--device", device)
    assert device.read_bytes() == expected_contents


def make_swap_area(device: Path) -> None:
    subprocess.run(["/sbin/mkswap", "--quiet", device], check=True)


def make_partition_table(device: Path) -> None:
    """Write a DOS partition table with one partition, which changes only the end of the first sector."""
    with device.open("r+b") as file:
        file.seek(446)
        file.write(struct.pack("<4xB3xII48xH", 0x83, 2048, 4096, 0xAA55))


@pytest.mark.parametrize("write_foreign_data", [make_swap_area, make_partition_table])
def test_foreign_data_over_a_store_is_refused_and_left_unchanged(
    server: SingleServer, device: Path, write_foreign_data: Callable[[Path], None]
) -> None:
    with server.run_process("--device", device, *PROFILE_FLAGS):
        pass
    test_foreign_data_is_refused_and_left_unchanged(server, device, write_foreign_data)


def test_signature_in_tenant_data_does_not_block_a_superblock_repair(server: SingleServer, device: Path) -> None:
    with server.run_process("--device", device, *PROFILE_FLAGS):
        pass
    make_raid_member(device)
    with device.open("r+b") as file:
        file.write(b"damaged")
    with server.run_process("--device", device, *PROFILE_FLAGS):
        assert device.read_bytes().startswith(b"fedpool store")


def test_data_file_is_exclusive_and_keeps_its_size(server: SingleServer) -> None:
    flags = ("--capacity=32MiB", *PROFILE_FLAGS)
    with server.run_process(*flags), pytest.raises(CommandError, match=r"exited 1.*in use"):
        server.cli.run(*server.command, *flags)
    with pytest.raises(CommandError, match=r"exited 2.*--capacity 16MiB differs"):
        server.cli.run(*server.command, "--capacity=16MiB")


def test_memory_limit_must_suit_the_disk(server: SingleServer) -> None:
    flags = ("--capacity=64GiB", "--allocation=sparse", *PROFILE_FLAGS)
    with pytest.raises(CommandError, match=r"exited 2.*--memory-limit: '31MiB' is below the 32 MiB"):
        server.cli.run(*server.command, *flags, "--memory-limit=31MiB")
    with server.run_process(*flags, "--memory-limit=32MiB") as entry:
        assert entry["state"] == "up"


def test_restarts_on_an_enlarged_data_file(server: SingleServer, tmp_path: Path) -> None:
    flags = ("--capacity=32MiB", *PROFILE_FLAGS)
    with server.run_process(*flags) as first_run:
        os.truncate(tmp_path / "data/device", 2 * DEVICE_BYTES)
    with server.run_process(*flags) as second_run:
        assert second_run["advertised"] == first_run["advertised"]


@pytest.mark.parametrize("flags", [(), ("--capacity=1kB",), ("--capacity=1PB",)])
def test_bad_capacity_creates_nothing(server: SingleServer, tmp_path: Path, flags: tuple[str, ...]) -> None:
    with pytest.raises(CommandError, match=r"exited 2.*--capacity"):
        server.cli.run(*server.command, *flags)
    assert not (tmp_path / "data").exists()


def test_server_waits_for_a_late_device_and_then_signals_readiness(server: SingleServer, tmp_path: Path) -> None:
    flags = ("--wait-for-device", "--device", tmp_path / "late", "--iops=1000", "--bandwidth=24MiB/s", "--latency=1ms")
    server.cli.environment["NOTIFY_SOCKET"] = str(tmp_path / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as service_manager:
        service_manager.bind(str(tmp_path / "notify"))
        service_manager.settimeout(60)
        with server.cli.start_process(server.log_path, *server.command, *flags) as process:
            try:
                wait_for_log_text(server.log_path, "waiting for --device")
                (tmp_path / "image").write_bytes(bytes(DEVICE_BYTES))
                (tmp_path / "image").rename(tmp_path / "late")
                while service_manager.recv(4096) != b"READY=1":
                    pass
                assert len(server.cli.list_servers()) == 1
            finally:
                process.terminate()
