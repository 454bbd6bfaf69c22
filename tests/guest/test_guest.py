"""A guest keeps a file system and a database consistent through every fault, with the QEMU options of the manual."""

import re
from pathlib import Path

import pytest

from guest.machine import SOURCE_DIRECTORY, Guest, build_initramfs, find_documented_option, run_guest
from harness.nbd_clients import run_client
from history.cluster import NBD_PORT, Gateway, HistoryDeployment, make_scenario, run_deployment
from history.faults import Impact
from history.schedule import FIRST_SEED, apply_faults, requires_root, shuffle_fault_names

VOLUME_MIB = 128
POOL_NAME = "copies-3"


def import_file_system(directory: Path, uri: str) -> None:
    contents, raw_image, image = directory / "contents", directory / "image.raw", directory / "image.qcow2"
    contents.mkdir()
    run_client("sqlite3", contents / "bank.db", (SOURCE_DIRECTORY / "schema.sql").read_text())
    run_client("mkfs.ext4", "-d", contents, raw_image, f"{VOLUME_MIB}M")
    run_client("qemu-img", "convert", "-O", "qcow2", raw_image, image)
    run_client("qemu-img", "convert", "-n", "-W", "-O", "raw", image, uri)


def make_blockdev_options(server_options: str) -> list[str]:
    value = re.sub(r"export=[^,]+", f"export={POOL_NAME}/disk", find_documented_option("driver=nbd,node-name="))
    return ["-blockdev", re.sub(r"server\.type=unix,server\.path=[^,]+", server_options, value)]


def make_tls_options(deployment: HistoryDeployment, gateway: Gateway) -> list[str]:
    (deployment.directory / "keys.psk").write_text(deployment.cli.run("credential", "issue", f"{POOL_NAME}/host-7"))
    credentials = find_documented_option("tls-creds-psk,")
    credentials = credentials.replace("dir=tls", f"dir={deployment.directory}").replace("=db+", f"={POOL_NAME}+")
    server_options = find_documented_option("server.type=inet,")
    server_options = server_options.replace("gateway.example", gateway.host).replace("10809", str(NBD_PORT))
    return ["-object", credentials, *make_blockdev_options(server_options)]


def wait_for_commits(guest: Guest, impact: Impact) -> None:
    """Require progress unless a gateway or more than one rack has failed."""
    if impact == Impact():
        guest.resume_after_io_error()
    failed_racks = {server.rack_index for server in [*impact.servers, *impact.impaired_servers]}
    if impact.is_exact and not impact.gateways and len(failed_racks) <= 1:
        guest.wait_for_output("committed", len(guest.list_counts("committed")) + 3)


def check_final_image(directory: Path, uri: str, committed_count: int) -> None:
    image, database = directory / "final.raw", directory / "final.db"
    run_client("nbdcopy", uri, image)
    print(run_client("e2fsck", "-f", "-n", image), f"committed_count={committed_count}")
    run_client("debugfs", "-R", f'dump bank.db "{database}"', image)
    query = "PRAGMA integrity_check; SELECT count(*) FROM inconsistent_accounts; SELECT count(*) FROM transfers"
    assert run_client("sqlite3", database, query).split() == ["ok", "0", str(committed_count)]


@pytest.mark.guest
@requires_root
def test_file_system_and_database_survive_every_fault(binary: Path, tmp_path: Path) -> None:
    print(f"logs: {tmp_path}")
    initramfs = build_initramfs(tmp_path)
    with run_deployment(make_scenario(FIRST_SEED, 6, [3], VOLUME_MIB), binary, tmp_path) as deployment:
        local_gateway, remote_gateway, copying_gateway = deployment.gateways
        import_file_system(tmp_path, copying_gateway.make_uri(POOL_NAME))

        options = make_blockdev_options(f"server.type=unix,server.path={local_gateway.socket_path}")
        with run_guest(initramfs, tmp_path / "first-boot.log", *options) as guest:
            apply_faults(deployment, shuffle_fault_names(FIRST_SEED), lambda impact: wait_for_commits(guest, impact))

        with run_guest(
            initramfs, tmp_path / "second-boot.log", *make_tls_options(deployment, remote_gateway)
        ) as rebooted:
            assert rebooted.list_counts("verified")[0] >= guest.list_counts("committed")[-1]
            apply_faults(deployment, ["kill_all_processes"], lambda impact: wait_for_commits(rebooted, impact))
            rebooted.shut_down()

        counts = guest.list_counts("committed") + rebooted.list_counts("committed")
        assert counts == sorted(set(counts)), "a committed transaction was rolled back"
        check_final_image(tmp_path, copying_gateway.make_uri(POOL_NAME), counts[-1])
