"""A rack fails for good and other servers restart. No operator acts."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import nbd
import pytest

from harness.local_cluster import LocalCluster
from harness.nbd_clients import connect_libnbd

OFFSETS = range(0, 64 << 20, 516 << 10)


def write_blocks(connection: nbd.NBD) -> dict[int, bytes]:
    blocks = {offset: os.urandom(4096) for offset in OFFSETS}
    for offset, data in blocks.items():
        connection.pwrite(data, offset)
    return blocks


def read_blocks(connection: nbd.NBD) -> dict[int, bytes]:
    return {offset: bytes(connection.pread(4096, offset)) for offset in OFFSETS}


@contextmanager
def restart_servers(cluster: LocalCluster, names: list[str], *, is_reboot: bool) -> Iterator[None]:
    """Unlike `cluster up`, this starts only `names`. A reboot also loses the disk evidence in shared memory."""
    commands = [Path(f"/proc/{cluster.get_process_id(name)}/cmdline").read_text().split("\0")[:-1] for name in names]
    evidence_paths = [path for name in names for path in cluster.get_evidence_paths(name)]
    assert len(evidence_paths) >= len(names)
    cluster.kill_processes(*names)
    for path in evidence_paths if is_reboot else []:
        path.unlink()
    processes = []
    try:
        for name, command in zip(names, commands, strict=True):
            with (cluster.directory / "logs" / f"{name}.log").open("a") as log_file:
                processes.append(subprocess.Popen(command, executable=cluster.cli.binary, stderr=log_file))
        yield
        assert [process.poll() for process in processes] == [None] * len(names)
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.mark.parametrize("restart", ["kill_of_one_rack", "reboot_of_all"])
@pytest.mark.parametrize("rack_count", [3, 4, 6])
def test_io_continues_through_a_rack_loss_and_a_restart(
    start_cluster: Callable[..., LocalCluster], rack_count: int, restart: str
) -> None:
    cluster = start_cluster(2 * rack_count, rack_count)
    uri = cluster.create_volume("db")
    racks = {name: server["rack"] for name, server in cluster.cli.list_servers().items()}
    lost_rack = racks[cluster.wait_for_healthy_pool("db")["manager"]]
    survivors = [name for name in racks if racks[name] != lost_rack]
    is_reboot = restart == "reboot_of_all"
    restarted = [name for name in survivors if is_reboot or racks[name] == racks[survivors[0]]]
    has_racks_for_writes = rack_count > 3

    with connect_libnbd(uri) as connection:
        expected = write_blocks(connection)
        cluster.kill_processes(*(racks.keys() - survivors))
        if has_racks_for_writes:
            expected = write_blocks(connection)
        with restart_servers(cluster, restarted, is_reboot=is_reboot):
            assert read_blocks(connection) == expected
            if has_racks_for_writes:
                expected = write_blocks(connection)
                assert read_blocks(connection) == expected
