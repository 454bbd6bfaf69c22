"""Runs stock NBD clients."""

import socket
import struct
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import nbd


def start_nbd_handshake(stack: ExitStack, socket_path: Path, export_name: str) -> None:
    """Send NBD_OPT_GO, and keep the connection open until `stack` ends, without reading from it."""
    connection = stack.enter_context(socket.socket(socket.AF_UNIX))
    connection.connect(str(socket_path))
    payload = struct.pack(">I", len(export_name)) + export_name.encode() + bytes(2)
    with suppress(ConnectionError):
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 7, len(payload)) + payload)


def run_client(*arguments: object, expects_success: bool = True) -> str:
    """Run a client program. Return its standard output, or its standard error if it is expected to fail."""
    result = subprocess.run(
        list(map(str, arguments)), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300, check=False
    )
    if (result.returncode == 0) != expects_success:
        raise AssertionError(f"{arguments} exited {result.returncode}: {result.stdout[-1000:]} {result.stderr[-1000:]}")
    return result.stdout if expects_success else result.stderr


@contextmanager
def connect_libnbd(uri: str, **settings: object) -> Iterator[nbd.NBD]:
    """Yield a libnbd handle that sends invalid requests too. Each setting NAME is passed to its method set_NAME."""
    handle = nbd.NBD()
    for name, value in ({"strict_mode": 0, "uri_allow_local_file": True} | settings).items():
        getattr(handle, f"set_{name}")(value)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        with suppress(nbd.Error):
            handle.shutdown()
