"""Upgrades a fleet of the previous release rack by rack, and then its gateways, as docs/install.md describes."""

import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event

import pytest

from guest.machine import REPOSITORY, build_initramfs, start_guest
from guest.test_guest import VOLUME_MIB, check_final_image, import_file_system
from guest.test_vhost_user import make_qemu_options, wait_for_progress
from harness.key_directory import KEY_PROGRAM, create_key_directory, list_key_files
from harness.blocks import BLOCK_BYTES, MIB, count_versions, fill_range, read_blocks, write_blocks
from harness.fleet import Fleet, run_fleet
from harness.logs import print_log_tails
from harness.waiting import assert_throughout, wait_until

PREVIOUS_RELEASE = "0.5.0"
GATE_MESSAGE = "every server supports protocol_version=3"
RACKS = ("r0", "r1", "r2", "r3", "r4")
ABSENT_SERVER = "r4s1"
VOLUME_BYTES = 4 * MIB
# The loads overwrite only the first half, so the clone keeps reading the other from its source.
LOADED_OFFSETS = range(0, VOLUME_BYTES // 2, 16 * BLOCK_BYTES)
EXPORTS_BY_GATEWAY = {"gateway": ("db/plain", "db/exclusive"), "second": ("db/clone", "secret/disk")}


class Loads:
    """Overwrites and verifies each volume. Any failed request or closed connection fails the test."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self.versions = dict.fromkeys(itertools.chain(*EXPORTS_BY_GATEWAY.values()), 1)

    @contextmanager
    def run_on_gateway(self, gateway_name: str) -> Iterator[None]:
        is_stopped = Event()
        with ThreadPoolExecutor() as executor:
            names = EXPORTS_BY_GATEWAY[gateway_name]
            futures = [executor.submit(self._repeat_passes, name, gateway_name, is_stopped) for name in names]
            try:
                yield
            finally:
                is_stopped.set()
            for future in futures:
                future.result()

    def _repeat_passes(self, export_name: str, gateway_name: str, is_stopped: Event) -> None:
        handle = self._fleet.connect_volume(export_name, gateway_name)
        is_last_pass = False
        while not is_last_pass:
            is_last_pass = is_stopped.wait(0.02)
            version = self.versions[export_name]
            assert set(read_blocks(handle, LOADED_OFFSETS).values()) == {version}, export_name
            assert set(write_blocks(handle, version + 1, LOADED_OFFSETS).values()) == {version + 1}, export_name
            self.versions[export_name] += 1
        handle.shutdown()


@pytest.fixture
def fleet(get_release_binary: Callable[[str], Path], tmp_path: Path) -> Iterator[Fleet]:
    """Runs the previous release. Each loaded volume has version 1 in all blocks."""
    with run_fleet(get_release_binary(PREVIOUS_RELEASE), log_directory=tmp_path) as fleet:
        create_key_directory(tmp_path / "keys")
        fleet.cli.environment["FEDPOOL_KEY_DIR"] = str(tmp_path / "keys")
        fleet.gateway_flags["key_command"] = KEY_PROGRAM
        fleet.define_racks(len(RACKS), 2)
        fleet.add_log_device("r0s0", 16 * MIB)
        fleet.start_cluster()
        fleet.add_gateway("second", name="second")
        fleet.cli.run("pool", "create", "db", f"--capacity={VOLUME_MIB + 32}MiB", "--iops=4000", "--p99=5s")
        fleet.cli.run("pool", "create", "secret", "--capacity=8MiB", "--iops=1000", "--p99=5s", "--encrypt")
        for name, *flags in (("db/plain",), ("db/exclusive", "--exclusive"), ("secret/disk",)):
            fleet.cli.run("volume", "create", name, f"--size={VOLUME_BYTES}", *flags)
            handle = fleet.connect_volume(name)
            fill_range(handle, 1)
            handle.shutdown()
        fleet.cli.run("snapshot", "create", "db/plain@old")
        fleet.cli.run("volume", "clone", "db/plain@old", "db/clone")
        fleet.cli.run("volume", "create", "db/guest", f"--size={VOLUME_MIB}MiB", "--exclusive")
        import_file_system(tmp_path, fleet.get_uri("db/guest"))
        fleet.add_gateway("guests", name="guests", vhost_user=f"db/guest={fleet.directory / 'disk.sock'}")
        yield fleet
        print_log_tails(tmp_path)
        assert not fleet.find_crashed_processes()


def upgrade_processes(fleet: Fleet, binary: Path, *names: str) -> None:
    fleet.stop_processes(*names)
    for name in names:
        fleet.nodes[name].binary = binary
    fleet.start_processes(*names)


def wait_for_healthy_pools(fleet: Fleet) -> None:
    for pool_name in ("db", "secret"):
        fleet.wait_for_healthy_pool(pool_name)


def is_gate_open(fleet: Fleet) -> bool:
    return any(GATE_MESSAGE in fleet.get_log_path(name).read_text() for name in fleet.list_server_names())


def upgrade_absent_server(fleet: Fleet, binary: Path) -> None:
    assert_throughout(lambda: not is_gate_open(fleet), "the version gate to wait for the absent server", 5)
    assert f"upgrade {ABSENT_SERVER};" in fleet.cli.run_unchecked("server", "list").stderr
    upgrade_processes(fleet, binary, ABSENT_SERVER)
    wait_until(lambda: is_gate_open(fleet), "the version gate")
    wait_for_healthy_pools(fleet)


@pytest.mark.parametrize("gateways_precede_gate", [False, True])
def test_upgrade_fails_no_request(fleet: Fleet, binary: Path, tmp_path: Path, gateways_precede_gate: bool) -> None:
    loads = Loads(fleet)
    snapshot_names = (f"step-{index}" for index in itertools.count())
    options = make_qemu_options(fleet.directory / "disk.sock")
    with start_guest(build_initramfs(tmp_path), tmp_path / "console.log", *options) as guest, ExitStack() as stack:

        def check_step() -> None:
            name = next(snapshot_names)
            fleet.cli.run("snapshot", "create", f"db/plain@{name}", f"db/guest@{name}")
            wait_for_progress(guest)

        stacks = {name: stack.enter_context(ExitStack()) for name in EXPORTS_BY_GATEWAY}
        for name, gateway_stack in stacks.items():
            gateway_stack.enter_context(loads.run_on_gateway(name))
        check_step()
        fleet.kill_processes(ABSENT_SERVER)
        for pool_name in ("db", "secret"):
            fleet.wait_for_healthy_pool(pool_name, ABSENT_SERVER)
        fleet.cli.binary = binary
        for rack in RACKS:
            names = [name for name in fleet.list_server_names(rack) if name != ABSENT_SERVER]
            upgrade_processes(fleet, binary, *names)
            fleet.wait_for_servers(*names)
            wait_for_healthy_pools(fleet)
            check_step()
        if not gateways_precede_gate:
            upgrade_absent_server(fleet, binary)
            check_step()
        # The restart of a gateway closes its NBD connections.
        for name, gateway_stack in stacks.items():
            gateway_stack.close()
            upgrade_processes(fleet, binary, name)
            gateway_stack.enter_context(loads.run_on_gateway(name))
            check_step()
        upgrade_processes(fleet, binary, "guests")
        check_step()
        if gateways_precede_gate:
            upgrade_absent_server(fleet, binary)
            check_step()
        fleet.restart_processes("guests")
        check_step()
        guest.shut_down()
        committed_count = guest.list_counts("committed")[-1]

    check_final_image(tmp_path, fleet.get_uri("db/guest"), committed_count)
    assert set(count_versions(fleet.connect_volume("db/plain@old"))) == {1}
    for export_name, version in loads.versions.items():
        expected = {version: len(LOADED_OFFSETS), 1: VOLUME_BYTES // BLOCK_BYTES - len(LOADED_OFFSETS)}
        assert count_versions(fleet.connect_volume(export_name)) == expected, export_name
    fleet.cli.run("volume", "delete", "secret/disk", "--force")
    wait_until(lambda: not list_key_files(tmp_path / "keys"), "the destruction of the key")
