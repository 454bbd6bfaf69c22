"""A small cluster that is archived on disk, and that every later version must open."""

import hashlib
import tarfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd

from harness.local_cluster import LocalCluster, run_local_cluster

# The archives depend on all of these values.
SERVER_COUNT = 4
SECRET = "stored cluster for tests only"
COPIES_BY_POOL = {"single": 1, "double": 2, "triple": 3}
VOLUME_BYTES = 1 << 20
CREDENTIAL_NAME = "triple/host"
# Offset, length, and whether the write has data rather than zeros.
WRITES = ((0, 307_200, True), (4096, 8192, False), (102_912, 1024, True), (VOLUME_BYTES - 512, 512, True))


def _make_data(offset: int, length: int) -> bytes:
    # The prime period makes adjacent blocks differ and keeps the archive small.
    return (hashlib.shake_128(str(offset).encode()).digest(251) * (length // 251 + 1))[:length]


def make_expected_contents() -> bytes:
    contents = bytearray(VOLUME_BYTES)
    for offset, length, has_data in WRITES:
        contents[offset : offset + length] = _make_data(offset, length) if has_data else bytes(length)
    return bytes(contents)


@contextmanager
def run_stored_cluster(binary: Path, directory: Path) -> Iterator[LocalCluster]:
    """Run the servers on the disks in directory/data, which are created if they are absent."""
    (directory / "secret").write_text(SECRET)
    with run_local_cluster(
        binary, SERVER_COUNT, SERVER_COUNT, "--uncapped", "--capacity=32MiB", directory=directory
    ) as cluster:
        # Each run of an archive has the same server identities, so the next one would detect a rollback.
        for name in cluster.server_names:
            for path in cluster.get_evidence_paths(name):
                path.unlink(missing_ok=True)
        yield cluster


def create_archive(binary: Path, directory: Path, archive_path: Path) -> None:
    """Fill a new cluster, kill its servers so that opening it includes recovery, and archive the disks."""
    with run_stored_cluster(binary, directory) as cluster:
        for pool_name, copies in COPIES_BY_POOL.items():
            connection = nbd.NBD()
            connection.connect_uri(cluster.create_volume(pool_name, str(VOLUME_BYTES), copies=copies))
            for offset, length, has_data in WRITES:
                if has_data:
                    connection.pwrite(_make_data(offset, length), offset)
                else:
                    connection.zero(length, offset)
            cluster.wait_for_healthy_pool(pool_name)
        cluster.cli.run("credential", "issue", CREDENTIAL_NAME)
        cluster.kill_processes(*cluster.server_names)
    with tarfile.open(archive_path, "x:xz") as archive:
        for name in ("data", "fleet.json"):
            archive.add(directory / name, name)
