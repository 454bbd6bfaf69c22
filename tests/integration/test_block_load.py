"""The speed benchmark's load generator, against qemu-nbd."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.load import make_nbd_uri
from harness.waiting import wait_until

VOLUME_BYTES = 4 << 20


@contextmanager
def serve_image(directory: Path, image_options: str) -> Iterator[str]:
    """Yield the URI of the export."""
    socket_path, pid_path = directory / "nbd.sock", directory / "pid"
    flags = ["--persistent", "--discard=unmap", f"--socket={socket_path}", f"--pid-file={pid_path}"]
    with subprocess.Popen(["qemu-nbd", *flags, "--image-opts", image_options]) as server:
        try:
            wait_until(pid_path.exists, "qemu-nbd to start")
            yield make_nbd_uri(socket_path, "")
        finally:
            server.kill()


def run_block_load(binary: Path, uri: str, flags: str) -> subprocess.CompletedProcess[str]:
    command = [binary.with_name("block_load"), "--verify", "--duration=0.2", "--queue-depth=16", *flags.split(), uri]
    return subprocess.run(command, text=True, capture_output=True, timeout=120, check=False)


@pytest.mark.parametrize(
    "flags",
    [
        "--operation=read --request-bytes=1048576 --sequential",
        "--operation=write --alignment-bytes=512",
        "--operation=write --rate=500",
        "--operation=zero --single-pass",
    ],
)
def test_correct_server_passes(binary: Path, tmp_path: Path, flags: str) -> None:
    (tmp_path / "image").write_bytes(bytes(VOLUME_BYTES))
    with serve_image(tmp_path, f"driver=file,filename={tmp_path}/image") as uri:
        process = run_block_load(binary, uri, flags)
    assert process.returncode == 0, process.stderr
    result = json.loads(process.stdout)
    assert result["request_count"] > 0
    assert result["verified_bytes"] >= VOLUME_BYTES


def test_lost_writes_are_detected(binary: Path, tmp_path: Path) -> None:
    with serve_image(tmp_path, f"driver=null-co,size={VOLUME_BYTES},read-zeroes=on") as uri:
        process = run_block_load(binary, uri, "--operation=write")
    assert process.returncode != 0
    assert "wrong data at offset=" in process.stderr
