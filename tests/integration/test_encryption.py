"""Encrypted pools with the shipped key program and stock clients."""

import hashlib
import hmac
import mmap
import os
import random
import struct
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from harness.blocks import BLOCK_BYTES, MIB
from harness.endpoints import add_http_gateway
from harness.key_directory import KEY_PROGRAM, create_key_directory, list_key_files
from harness.fleet import Fleet
from harness.nbd_clients import connect_libnbd, run_client
from harness.waiting import wait_for_listener, wait_until
from vhost_front_end import FrontEnd

VOLUME_BYTES = 4 * MIB
MARKER = b"tenant's marker!"
MARKER_BLOCK = MARKER * (BLOCK_BYTES // len(MARKER))


def write_key_program(fleet: Fleet, name: str, first_line: str = "") -> Path:
    """Return a program that runs `first_line`, and then stores keys in fleet.directory/NAME."""
    create_key_directory(fleet.directory / name)
    path = fleet.directory / f"{name}.sh"
    path.write_text(f'#!/bin/sh\n{first_line}\nFEDPOOL_KEY_DIR={fleet.directory / name} exec {KEY_PROGRAM} "$@"\n')
    path.chmod(0o700)
    return path


@pytest.fixture
def fleet(loopback_fleet: Fleet) -> Fleet:
    """The gateway "host" has a gateway credential, and the keys of the volume db/disk."""
    loopback_fleet.start_cluster(3)
    credential_path = loopback_fleet.directory / "credential"
    credential_path.touch(0o600)
    credential_path.write_text(loopback_fleet.cli.run("gateway", "credential", "host"))
    key_program = write_key_program(loopback_fleet, "keys")
    loopback_fleet.add_gateway("host", key_command=key_program, secret_file=credential_path, threads=2)
    loopback_fleet.cli.run("pool", "create", "db", "--capacity=16MiB", "--iops=4000", "--p99=5s", "--encrypt")
    loopback_fleet.cli.run("volume", "create", "db/disk", f"--size={VOLUME_BYTES}")
    return loopback_fleet


def count_disks_with(fleet: Fleet, data: bytes) -> int:
    disk_count = 0
    for name in fleet.list_server_names():
        with fleet.get_device_path(name).open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as disk:
            disk_count += disk.find(data) >= 0
    return disk_count


def list_key_paths(fleet: Fleet, name: str = "keys") -> list[Path]:
    return list_key_files(fleet.directory / name)


def get_refusal(fleet: Fleet, gateway_name: str) -> str:
    return run_client("qemu-img", "info", fleet.get_uri("db/disk", gateway_name), expects_success=False)


def test_disks_have_only_ciphertext_and_a_deletion_destroys_its_key(fleet: Fleet) -> None:
    assert fleet.cli.get_pool("db")["target"]["encrypt"] is True
    fleet.cli.run("volume", "create", "db/other", "--size=1MiB")
    with connect_libnbd(fleet.get_uri("db/disk", "host")) as handle:
        handle.pwrite(MARKER_BLOCK * 768, 0)
        fleet.cli.run("snapshot", "create", "db/disk@first")
        handle.pwrite(MARKER * 300, BLOCK_BYTES + 100)
        handle.pwrite(MARKER, VOLUME_BYTES - 100)
    [key_path] = list_key_paths(fleet)
    assert count_disks_with(fleet, MARKER) == 0

    # An independent implementation of the documented format finds the first block. Its shard is unknown.
    secret = key_path.read_bytes()
    key = hmac.digest(secret, b"fedpool xts key " + key_path.name.encode(), hashlib.sha512)
    tweaks = [struct.pack("<QQ", 0, shard_index) for shard_index in range(fleet.cli.get_pool("db")["shard_count"])]
    blocks = [Cipher(algorithms.AES(key), modes.XTS(tweak)).encryptor().update(MARKER_BLOCK) for tweak in tweaks]
    assert max(count_disks_with(fleet, block[1024:2048]) for block in blocks) == 3
    assert [count_disks_with(fleet, text) for text in (secret, bytes.fromhex(secret.decode()), key[:32])] == [0, 0, 0]

    run_client("nbdinfo", fleet.get_uri("db/other", "host"))
    [other_path] = set(list_key_paths(fleet)) - {key_path}
    fleet.cli.run("volume", "delete", "db/disk")
    wait_until(lambda: list_key_paths(fleet) == [other_path], "the destruction of the volume's key")
    fleet.cli.run("pool", "delete", "db")
    wait_until(lambda: not list_key_paths(fleet), "the destruction of the pool's keys")

    with connect_libnbd(fleet.get_uri(fleet.create_volume("plain", "1MiB"), "host")) as handle:
        handle.pwrite(MARKER_BLOCK, 0)
    assert count_disks_with(fleet, MARKER) == 3


def test_unaligned_writes_trims_snapshots_and_changed_blocks(fleet: Fleet) -> None:
    fleet.add_gateway("second", key_command=fleet.directory / "keys.sh")
    generator = random.Random(1)
    image = bytearray(VOLUME_BYTES)
    with connect_libnbd(fleet.get_uri("db/disk", "host")) as handle:
        for _ in range(300):
            length = generator.choice([1, 15, 512, BLOCK_BYTES, BLOCK_BYTES + 1, 20_000, 300_000])
            offset = generator.randrange(0, VOLUME_BYTES - length, generator.choice([1, 512, BLOCK_BYTES]))
            operation = generator.choice([handle.pwrite, handle.pwrite, handle.zero, handle.trim])
            data = generator.randbytes(length) if operation == handle.pwrite else bytes(length)
            operation(data if operation == handle.pwrite else length, offset)
            image[offset : offset + length] = data
            start = max(offset - 5000, 0)
            assert handle.pread(offset + length - start, start) == image[start : offset + length]
        # The gateway merges queued writes of one block.
        for offset in range(0, 16 * BLOCK_BYTES, 512):
            image[offset : offset + 512] = data = generator.randbytes(512)
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
        fleet.cli.run("snapshot", "create", "db/disk@first")
        first_image = bytes(image)
        handle.pwrite(MARKER, MIB + 7)
        image[MIB + 7 : MIB + 7 + len(MARKER)] = MARKER
        fleet.cli.run("snapshot", "create", "db/disk@second")
    for export_name, expected in (("db/disk", image), ("db/disk@first", first_image), ("db/disk@second", image)):
        with connect_libnbd(fleet.get_uri(export_name, "second")) as handle:
            assert handle.pread(VOLUME_BYTES, 0) == expected
            assert handle.pread(9, MIB + 3) == expected[MIB + 3 : MIB + 12]
    assert "cannot be cloned" in fleet.cli.run_unchecked("volume", "clone", "db/disk@first", "db/clone").stderr
    fleet.cli.run("pool", "create", "open", f"--capacity={2 * VOLUME_BYTES}", "--iops=100", "--p99=5s")
    fleet.cli.run("volume", "create", "open/disk", "--size=1MiB")
    fleet.cli.run("snapshot", "create", "open/disk@first")
    for names in (("db/disk@first", "open/clone"), ("open/disk@first", "db/clone")):
        assert "is encrypted, and cannot" in fleet.cli.run_unchecked("volume", "clone", *names).stderr
    extents = run_client("nbdinfo", "--map=qemu:dirty-bitmap:first", fleet.get_uri("db/disk@second", "second"))
    assert [line.split()[:2] for line in extents.splitlines() if "dirty" in line] == [[str(MIB), str(BLOCK_BYTES)]]


def test_no_clone_enters_or_leaves_an_encrypted_pool(fleet: Fleet) -> None:
    fleet.create_volume("plain", "1MiB")
    fleet.cli.run("pool", "set", "plain", "--capacity=16MiB")
    for source, clone, message in [("db", "plain", "cannot be cloned"), ("plain", "db", "cannot have clones")]:
        fleet.cli.run("snapshot", "create", f"{source}/disk@first")
        assert message in fleet.cli.run_unchecked("volume", "clone", f"{source}/disk@first", f"{clone}/copy").stderr
    assert len(fleet.cli.run_json("volume", "list")) == 2


def test_vhost_user_shares_the_plaintext_with_nbd(fleet: Fleet) -> None:
    socket_path = fleet.directory / "disk.sock"
    fleet.add_gateway("guests", key_command=fleet.directory / "keys.sh", vhost_user=f"db/disk={socket_path}")
    wait_for_listener(socket_path)
    with ExitStack() as stack:
        front_end = FrontEnd(stack)
        front_end.start_device(socket_path)
        front_end.write_bytes(512, MARKER_BLOCK * 3)
        expected = bytes(512) + MARKER_BLOCK * 3 + bytes(512)
        assert front_end.read_bytes(0, len(expected)) == expected
    with connect_libnbd(fleet.get_uri("db/disk", "host")) as handle:
        assert handle.pread(len(expected), 0) == expected
    assert count_disks_with(fleet, MARKER) == 0


def test_log_names_the_key_for_which_a_guest_waits(fleet: Fleet) -> None:
    fleet.connect_volume("db/disk", "host").pwrite(MARKER_BLOCK, 0)
    path = fleet.directory / "vhost.sock"
    fleet.add_gateway("other", key_command=write_key_program(fleet, "other"), vhost_user=f"db/disk={path}")
    wait_for_listener(path)
    with ExitStack() as stack:
        FrontEnd(stack).connect(path)
        wait_until(lambda: "has failed: cat: " in fleet.read_log("other"), "the key program's error")


def test_gateway_without_the_key_refuses_the_attachment_and_creates_none(fleet: Fleet) -> None:
    with connect_libnbd(fleet.get_uri("db/disk", "host")) as handle:
        handle.pwrite(MARKER_BLOCK, 0)
    [key_path] = list_key_paths(fleet)
    fleet.add_gateway("keyless")
    assert "is encrypted, and this gateway has no --key-command" in get_refusal(fleet, "keyless")
    with pytest.raises(nbd.Error):
        fleet.connect_volume("db/disk", "keyless")

    fleet.add_gateway("other", key_command=write_key_program(fleet, "other"))
    assert f"get {key_path.name}` has failed: cat: " in get_refusal(fleet, "other")
    assert not list_key_paths(fleet, "other")
    copy_path = fleet.directory / "other" / key_path.name
    for secret, message in (("short", "at least 32 ASCII characters"), ("0" * 64, "returns another key")):
        copy_path.write_text(secret)
        assert message in get_refusal(fleet, "other")
    copy_path.write_text(key_path.read_text() + "\r\n")
    with connect_libnbd(fleet.get_uri("db/disk", "other")) as handle:
        assert handle.pread(BLOCK_BYTES, 0) == MARKER_BLOCK

    fleet.add_gateway("missing", key_command=fleet.directory / "missing.sh")
    assert "cannot start it: No such file" in get_refusal(fleet, "missing")
    fleet.add_gateway("hung", key_command=write_key_program(fleet, "hung", "sleep 100"))
    assert "no exit within 10 s" in get_refusal(fleet, "hung")
    result = fleet.cli.run_unchecked("pool", "create", "db", "--capacity=16MiB", "--iops=4000", "--p99=5s")
    assert "already exists, and is encrypted" in result.stderr


def test_key_that_cannot_be_destroyed_is_reported(fleet: Fleet) -> None:
    run_client("nbdinfo", fleet.get_uri("db/disk", "host"))
    fleet.stop_processes("host")
    flag = f"--key-command={write_key_program(fleet, 'keys', '[ $1 != destroy ] || { echo refused >&2; exit 1; }')}"
    api = add_http_gateway(fleet, "api", key_command=fleet.directory / "keys.sh")
    [key] = fleet.cli.run_json("key", "list", flag)
    assert key == {"id": list_key_paths(fleet)[0].name, "state": "in_use", "pool": "db", "reason": None}
    fleet.cli.run("volume", "delete", "db/disk", "--force")
    wait_until(lambda: f"key {key['id']} of a deleted volume remains" in fleet.read_log("api"), "the warning")
    assert api.send_request("GET", "keys") == (200, [key | {"state": "leftover"}])
    result = fleet.cli.run_unchecked("key", "prune", flag)
    assert result.returncode == 1 and "leftover" in result.stdout and "refused" in result.stdout

    fleet.stop_processes("api")
    write_key_program(fleet, "keys")
    assert fleet.cli.run_json("key", "prune", flag) == [key | {"state": "destroyed"}]
    assert not list_key_paths(fleet)


def test_rollback_needs_no_key(fleet: Fleet) -> None:
    with connect_libnbd(fleet.get_uri("db/disk", "host")) as handle:
        handle.pwrite(MARKER_BLOCK, BLOCK_BYTES)
        fleet.cli.run("snapshot", "create", "db/disk@first")
        handle.pwrite(b"x" * 3 * BLOCK_BYTES, 0)
    fleet.cli.run("volume", "rollback", "db/disk@first")
    with connect_libnbd(fleet.get_uri("db/disk", "host")) as handle:
        assert handle.pread(3 * BLOCK_BYTES, 0) == bytes(BLOCK_BYTES) + MARKER_BLOCK + bytes(BLOCK_BYTES)


def test_key_program_fails_below_a_mount_point_that_is_not_mounted(tmp_path: Path) -> None:
    directory = tmp_path / "share/keys"
    create_key_directory(directory)
    environment = os.environ | {"FEDPOOL_KEY_DIR": str(directory), "LIBMOUNT_FSTAB": str(tmp_path / "fstab")}
    for mount_point, exit_code in ((tmp_path / "share", 1), (directory, 1), (tmp_path / "other", 0)):
        (tmp_path / "fstab").write_text(f"server:/keys {mount_point} nfs defaults 0 0\n")
        assert subprocess.run([KEY_PROGRAM, "create", "ab-1"], env=environment, check=False).returncode == exit_code
        assert (directory / "ab-1").exists() == (exit_code == 0)


def test_first_key_of_a_cluster_is_not_stored_below_a_mount_point(loopback_fleet: Fleet) -> None:
    """The mount point is not in /etc/fstab. Replacing the directory stands for the later mount."""
    fleet, directory = loopback_fleet, loopback_fleet.directory / "keys"
    directory.mkdir()
    fleet.cli.environment["FEDPOOL_KEY_DIR"] = str(directory)
    fleet.gateway_flags["key_command"] = KEY_PROGRAM
    fleet.start_cluster(1)
    fleet.cli.run("pool", "create", "db", "--capacity=4MiB", "--iops=100", "--p99=5s", "--copies=1", "--encrypt")
    fleet.cli.run("volume", "create", "db/disk", "--size=1MiB")
    with pytest.raises(nbd.Error):
        fleet.connect_volume("db/disk")
    assert "unless a file system is missing there" in fleet.read_log("gateway")
    directory.rmdir()
    create_key_directory(directory)
    fleet.connect_volume("db/disk").pwrite(MARKER_BLOCK, 0)
    fleet.restart_processes("gateway")
    assert fleet.connect_volume("db/disk").pread(BLOCK_BYTES, 0) == MARKER_BLOCK


def test_previous_release_destroys_no_key(fleet: Fleet, get_release_binary: Callable[[str], Path]) -> None:
    run_client("nbdinfo", fleet.get_uri("db/disk", "host"))
    fleet.stop_processes("host")
    fleet.cli.run("volume", "delete", "db/disk", "--force")
    fleet.cli.binary = get_release_binary("0.5.0")
    result = fleet.cli.run_unchecked("key", "prune", f"--key-command={fleet.directory / 'keys.sh'}")
    assert (result.returncode, "upgrade this program" in result.stdout) == (1, True), result
    assert list_key_paths(fleet)
