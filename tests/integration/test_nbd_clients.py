"""Stock NBD clients against a real cluster."""

import errno
import json
import random
import signal
import socket
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness.load import make_nbd_uri
from harness.local_cluster import LocalCluster
from harness.nbd_clients import connect_libnbd, run_client
from harness.waiting import wait_until

MIB = 1 << 20
VOLUME_BYTES = 64 * MIB


@pytest.fixture(scope="module")
def shared_uri(cluster: LocalCluster) -> str:
    return cluster.create_volume("clients", f"{VOLUME_BYTES}B", iops=2000)


@pytest.fixture
def uri(cluster: LocalCluster, shared_uri: str) -> Iterator[str]:
    """The URI of an unwritten volume."""
    yield shared_uri
    cluster.cli.run("volume", "delete", "clients/disk")
    cluster.cli.run("volume", "create", "clients/disk", f"--size={VOLUME_BYTES}B")


@pytest.fixture
def sparse_image(tmp_path: Path) -> Path:
    generator = random.Random(1)
    path = tmp_path / "image.raw"
    with path.open("wb") as image:
        image.truncate(VOLUME_BYTES)
        for _ in range(20):
            image.seek(generator.randrange(VOLUME_BYTES - 2 * MIB))
            image.write(generator.randbytes(generator.randrange(2 * MIB)))
    return path


@pytest.mark.parametrize(
    ("block_sizes", "size"), [("512-512", "1M"), ("4k-4k", "8M"), ("512-1M", "32M"), ("1M-1M", "32M")]
)
def test_fio_verifies_random_writes_on_two_connections(uri: str, block_sizes: str, size: str) -> None:
    options = (
        f"--name=verify --ioengine=nbd --rw=randwrite --bsrange={block_sizes} --size={size} --offset_increment={size} "
        "--numjobs=2 --iodepth=16 --verify=crc32c --verify_fatal=1 --verify_state_save=0"
    )
    assert "READ:" in run_client("fio", *options.split(), f"--uri={uri}")


def test_qemu_img_converts_and_compares(uri: str, sparse_image: Path) -> None:
    run_client("qemu-io", "-f", "raw", "-c", f"write -P 7 0 {VOLUME_BYTES}", uri)
    run_client("qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", sparse_image, uri)
    assert "identical" in run_client("qemu-img", "compare", "-f", "raw", "-F", "raw", sparse_image, uri)


def test_qemu_img_exports_a_fragmented_volume(uri: str, tmp_path: Path) -> None:
    expected = bytearray(VOLUME_BYTES)
    with connect_libnbd(uri) as handle:
        for offset in (*range(0, 4 * MIB, 20480), *range(8 * MIB, VOLUME_BYTES, 2 * MIB)):
            expected[offset] = 1
            handle.pwrite(b"\1", offset)
    run_client("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, tmp_path / "copy.raw")
    assert (tmp_path / "copy.raw").read_bytes() == expected
    assert len(json.loads(run_client("qemu-img", "map", "--output=json", "-f", "raw", uri))) == 2 * (1 + 28)


def test_qemu_io_zeroes_and_discards(uri: str) -> None:
    commands = ["write -f -P 5 0 4M", "write -z -u -n 512 1M", "discard 2M 1M", "flush"]
    checks = ["read -P 5 0 512", "read -P 0 512 1M", f"read -P 5 {MIB + 512} 512", "read -P 0 2M 1M", "read -P 5 3M 1M"]
    assert "failed" not in run_client("qemu-io", "-f", "raw", *(f"--cmd={text}" for text in commands + checks), uri)


def test_nbdcopy_copies_in_both_directions(uri: str, sparse_image: Path, tmp_path: Path) -> None:
    run_client("nbdcopy", "--connections=4", "--flush", sparse_image, uri)
    run_client("nbdcopy", "--connections=4", uri, tmp_path / "copy.raw")
    run_client("cmp", sparse_image, tmp_path / "copy.raw")


def test_nbdinfo_lists_capabilities_and_extents(cluster: LocalCluster, uri: str) -> None:
    (export,) = json.loads(run_client("nbdinfo", "--json", "--list", make_nbd_uri(cluster.nbd_socket, "")))["exports"]
    assert (export["export-name"], export["export-size"]) == ("clients/disk", VOLUME_BYTES)
    assert export["contexts"] == ["base:allocation"]
    assert all(export[f"can_{name}"] for name in ("df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero"))
    assert [export[f"block_size_{name}"] for name in ("minimum", "preferred", "maximum")] == [512, 4096, 32 * MIB]

    run_client("qemu-io", "-f", "raw", "-c", "write 1M 5M", "-c", "discard 3M 3M", uri)
    extents = json.loads(run_client("nbdinfo", "--json", "--map", uri))
    assert [(extent["length"], extent["type"]) for extent in extents] == [(MIB, 3), (2 * MIB, 0), (61 * MIB, 3)]


@pytest.mark.parametrize("settings", [{}, {"request_structured_replies": False}, {"handshake_flags": 0}], ids=str)
def test_unaligned_requests_are_visible_on_another_connection(uri: str, settings: dict[str, object]) -> None:
    generator = random.Random(2)
    expected = bytearray(3 * MIB)
    with connect_libnbd(uri, **settings) as writer, connect_libnbd(uri, **settings) as reader:
        for _ in range(150):
            length = generator.randint(1, generator.choice([100, 10_000, MIB]))
            offset = generator.randrange(len(expected) - length)
            if generator.random() < 0.7:
                data = generator.randbytes(length)
                writer.pwrite(data, offset)
            else:
                data = bytes(length)
                generator.choice([writer.zero, writer.trim])(length, offset)
            expected[offset : offset + length] = data
            assert reader.pread(length, offset) == data
        assert reader.pread(len(expected), 0) == expected


def test_concurrent_writes_to_one_block_are_all_applied_before_disconnect(uri: str) -> None:
    with connect_libnbd(uri) as handle:
        cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([index])), index) for index in range(256)]
        handle.shutdown()
        assert all(handle.aio_command_completed(cookie) for cookie in cookies)
    with connect_libnbd(uri) as handle:
        assert handle.pread(256, 0) == bytes(range(256))


def test_largest_payload(uri: str) -> None:
    data = random.Random(3).randbytes(32 * MIB)
    with connect_libnbd(uri) as handle:
        handle.pwrite(data, 1)
        assert handle.pread(len(data), 1) == data


def test_invalid_requests_fail_and_change_nothing(uri: str) -> None:
    with connect_libnbd(uri) as handle:
        for method, arguments, expected_error in [
            (handle.pread, (2, VOLUME_BYTES - 1), errno.EINVAL),
            (handle.pread, (512, 2**64 - 1), errno.EINVAL),
            (handle.pread, (33 * MIB, 0), errno.EOVERFLOW),
            (handle.pwrite, (b"xx", VOLUME_BYTES - 1), errno.ENOSPC),
            (handle.pwrite, (b"x" * 33 * MIB, 0), errno.EINVAL),
            (handle.pwrite, (b"x", 0, 1 << 15), errno.EINVAL),
            (handle.zero, (2**32 - 1, 0), errno.ENOSPC),
            (handle.trim, (1, VOLUME_BYTES), errno.EINVAL),
            (handle.cache, (512, 0), errno.EINVAL),
        ]:
            with pytest.raises(nbd.Error) as failure:
                method(*arguments)
            assert failure.value.errnum == expected_error
        assert handle.pread(1, 0) + handle.pread(1, VOLUME_BYTES - 1) == bytes(2)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_qemu_reconnects_after_gateway_restart(start_cluster: Callable[..., LocalCluster], signal_number: int) -> None:
    cluster = start_cluster(4, 4)
    uri = cluster.create_volume("guest")
    commands = ["write -P 1 0 1M", "sleep 1000", "write -P 2 1M 1M", "read -P 1 0 1M", "read -P 2 1M 1M"]
    options = f"driver=nbd,server.type=unix,server.path={cluster.nbd_socket},export=guest/disk,reconnect-delay=60"
    with ThreadPoolExecutor() as executor:
        output = executor.submit(
            run_client, "qemu-io", *(f"--cmd={text}" for text in commands), "--image-opts", options
        )
        with connect_libnbd(uri) as handle:
            wait_until(lambda: bytes(handle.pread(1, 0)) == b"\1", "the first write")
        cluster.kill_processes("gateway", signal_number=signal_number)
        cluster.start_processes()
        assert "failed" not in output.result()


@pytest.mark.parametrize("write_bytes", [4096, 256 * 1024])
def test_writes_before_disconnect_request_survive_close(uri: str, write_bytes: int) -> None:
    write_count, request_magic, write_command, disconnect_command = 200, 0x25609513, 1, 2
    data = random.Random(1).randbytes(write_count * write_bytes)
    request = struct.Struct(">IHHQQI")
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(uri.split("socket=")[1])
        client.sendall(struct.pack(">I8sII12s", 3, b"IHAVEOPT", 1, 12, b"clients/disk"))
        client.recv(28, socket.MSG_WAITALL)
        for offset in range(0, len(data), write_bytes):
            header = request.pack(request_magic, 0, write_command, offset, offset, write_bytes)
            client.sendall(header + data[offset : offset + write_bytes])
            client.recv(1, socket.MSG_PEEK)  # An unread reply makes close() reset the connection.
        client.sendall(request.pack(request_magic, 0, disconnect_command, 0, 0, 0))
    with connect_libnbd(uri) as handle:
        for offset in reversed(range(0, len(data), write_bytes)):
            assert handle.pread(write_bytes, offset) == data[offset : offset + write_bytes], offset


def test_unique_export_name_never_matches_a_recreated_volume(cluster: LocalCluster) -> None:
    def get_unique_uri() -> str:
        return short_uri.replace("reused/disk", cluster.cli.run_json("volume", "list", "reused")[0]["export"])

    def expect_refusal(stale_uri: str) -> None:
        with pytest.raises(nbd.Error, match="no export"), connect_libnbd(stale_uri):
            pass

    short_uri = cluster.create_volume("reused", "8MiB", iops=100)
    first_uri = get_unique_uri()
    cluster.cli.run("pool", "delete", "reused")
    cluster.create_volume("reused", "8MiB", iops=100)
    expect_refusal(first_uri)

    second_uri = get_unique_uri()
    cluster.cli.run("volume", "delete", "reused/disk")
    output = cluster.cli.run("volume", "create", "reused/disk", "--size=8MiB")
    expect_refusal(second_uri)
    assert cluster.cli.run_json("pool", "show", "reused")["volumes"][0]["export"] in output
    with connect_libnbd(get_unique_uri()) as handle:
        assert handle.pread(512, 0) == bytes(512)
