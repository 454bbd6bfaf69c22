"""--max-iops and --max-bandwidth, measured with fio and block_load through several gateways."""

import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest

from harness.fleet import Fleet, run_fleet
from harness.nbd_clients import run_client
from vhost_front_end import DATA_ADDRESS, FrontEnd, Request

GATEWAY_NAMES = ("gateway", "gateway-1", "gateway-2")
RUN_TIME_S = 12
# An attached volume learns of a new limit within this time.
CHANGE_DELAY_S = 5
MIB = 1 << 20


@pytest.fixture(scope="module")
def fleet(binary: Path) -> Iterator[Fleet]:
    with run_fleet(binary) as fleet:
        fleet.start_cluster(3)
        for name in GATEWAY_NAMES[1:]:
            fleet.add_gateway(name)
        yield fleet


def create_pool(fleet: Fleet, name: str, *flags: str) -> None:
    fleet.cli.run("pool", "create", name, "--capacity=48MiB", "--iops=100", "--p99=1s", *flags)


def create_volume(fleet: Fleet, name: str, *flags: str) -> str:
    fleet.cli.run("volume", "create", name, "--size=16MiB", *flags)
    return name


def run_fio(uris: list[str], options: str, run_time_s: int = RUN_TIME_S) -> list[float]:
    """Run one job for each URI, and return the IOPS of each."""
    common = f"--output-format=json --ioengine=nbd --time_based --runtime={run_time_s} {options}".split()
    jobs = [argument for uri in uris for argument in ("--name=job", f"--uri={uri}")]
    output = run_client("fio", *common, *jobs)
    iops = [job["read"]["iops"] + job["write"]["iops"] for job in json.loads(output[output.index("{") :])["jobs"]]
    print(f"options={options} iops={iops}")
    return iops


@pytest.mark.parametrize("depth", [1, 32])
def test_pool_iops_limit_holds_across_gateways(fleet: Fleet, depth: int) -> None:
    pool = f"iops-{depth}"
    create_pool(fleet, pool, "--max-iops=150")
    uris = [fleet.get_uri(create_volume(fleet, f"{pool}/{name}"), name) for name in GATEWAY_NAMES]
    iops = run_fio(uris, f"--rw=randrw --bs=4k --iodepth={depth}")
    assert sum(iops) == pytest.approx(150, rel=0.1)
    assert min(iops) > 35
    assert fleet.cli.get_pool(pool)["state"] == "healthy"
    assert fleet.cli.run_json("pool", "slo", pool)["windows_missed"] == 0


def test_volume_bandwidth_limit_holds_across_gateways(fleet: Fleet) -> None:
    create_pool(fleet, "bandwidth")
    volume = create_volume(fleet, "bandwidth/disk", "--max-bandwidth=8MiB/s")
    uris = [fleet.get_uri(volume, name) for name in GATEWAY_NAMES for _ in range(2)]
    assert sum(run_fio(uris, "--rw=randread --bs=64k --iodepth=8")) == pytest.approx(8 * 16, rel=0.1)


def test_pool_limits_cover_nbd_and_vhost_user_together(binary: Path, fleet: Fleet, tmp_path: Path) -> None:
    create_pool(fleet, "mixed", "--max-iops=1000", "--max-bandwidth=2MiB/s")
    path = tmp_path / "guest.sock"
    fleet.add_gateway("hypervisor", vhost_user=f"{create_volume(fleet, 'mixed/guest')}={path}")
    uri = fleet.get_uri(create_volume(fleet, "mixed/disk"))
    flags = f"--operation=write --request-bytes=16384 --queue-depth=8 --duration={RUN_TIME_S}".split()
    with ThreadPoolExecutor() as executor:
        guest_output = executor.submit(run_client, binary.with_name("block_load"), *flags, f"vhost-user:{path}")
        (nbd_iops,) = run_fio([uri], "--rw=randwrite --bs=16k --iodepth=8")
    guest_iops = json.loads(guest_output.result())["iops"]
    assert guest_iops + nbd_iops == pytest.approx(128, rel=0.1)
    assert guest_iops == pytest.approx(64, rel=0.2)


def test_large_request_counts_once_toward_max_iops(fleet: Fleet, tmp_path: Path) -> None:
    create_pool(fleet, "large")
    volume = create_volume(fleet, "large/disk", "--max-iops=1")
    fleet.cli.run("snapshot", "create", f"{volume}@base")
    path = tmp_path / "guest.sock"
    fleet.add_gateway("large-guest", vhost_user=f"{create_volume(fleet, 'large/guest', '--max-iops=1')}={path}")
    handle, snapshot = fleet.connect_volume(volume), fleet.connect_volume(f"{volume}@base")
    length = 15 * MIB
    with ExitStack() as stack:
        guest = FrontEnd(stack)
        guest.start_device(path)
        start_time = time.monotonic()
        # These have 30 parts over NBD and 8 over vhost-user, and each would take 1 s.
        handle.pwrite(bytes(length), 0)
        handle.pread(length, 0)
        snapshot.pread(length, 0)
        assert time.monotonic() < start_time + 20
        start_time = time.monotonic()
        for request_type in (Request.WRITE, Request.READ) * 3:
            assert guest.run_request(request_type, 0, (DATA_ADDRESS, length)) == 0
        assert 1 < time.monotonic() - start_time < 20


def test_snapshot_reads_do_not_delay_the_writer_of_a_limited_volume(fleet: Fleet) -> None:
    create_pool(fleet, "backup")
    volume = create_volume(fleet, "backup/disk", "--max-bandwidth=256KiB/s")
    fleet.cli.run("snapshot", "create", f"{volume}@base")
    handle, snapshot = fleet.connect_volume(volume), fleet.connect_volume(f"{volume}@base")
    # The read takes 64 s.
    snapshot.aio_pread_structured(nbd.Buffer(16 * MIB), 0, lambda *_: 0, flags=nbd.CMD_FLAG_DF)
    start_time = time.monotonic()
    for _ in range(20):
        time.sleep(0.1)
        handle.pwrite(bytes(4096), 0)
    assert time.monotonic() < start_time + 30
    snapshot.poll(0)
    assert snapshot.aio_in_flight() == 1


def test_volume_limit_changes_online(fleet: Fleet) -> None:
    create_pool(fleet, "online")
    volume = create_volume(fleet, "online/disk")
    uris = [fleet.get_uri(volume)]
    connection = fleet.connect_volume(volume)
    fleet.cli.run("volume", "set", volume, "--max-iops=100")
    time.sleep(CHANGE_DELAY_S)
    assert sum(run_fio(uris, "--rw=randread --iodepth=4")) == pytest.approx(100, rel=0.1)
    fleet.cli.run("volume", "set", volume, "--max-iops=0")
    time.sleep(CHANGE_DELAY_S)
    assert sum(run_fio(uris, "--rw=randread --iodepth=4", run_time_s=2)) > 200
    connection.shutdown()


def test_commands_show_and_validate_limits(fleet: Fleet) -> None:
    def run_refused_command(*arguments: str) -> subprocess.CompletedProcess[str]:
        result = fleet.cli.run_unchecked(*arguments)
        assert result.returncode != 0
        return result

    create_pool(fleet, "shown")
    volume = create_volume(fleet, "shown/disk", "--max-iops=500")
    fleet.cli.run("pool", "set", "shown", "--max-bandwidth=20 MiB/s")
    fleet.cli.run("volume", "set", volume, "--max-bandwidth=1MiB/s")
    assert fleet.cli.get_pool("shown")["target"]["max_bandwidth"] == 20 * MIB
    assert "at most 20 MiB/s" in fleet.cli.run("pool", "show", "shown")
    assert "at most 500 IOPS and 1 MiB/s" in fleet.cli.run("volume", "show", volume)
    fleet.cli.run("volume", "set", volume, "--max-bandwidth=0")
    (listed,) = fleet.cli.run_json("volume", "list", "shown")
    assert (listed["max_iops"], listed.get("max_bandwidth")) == (500, None)
    create_volume(fleet, volume, "--max-iops=500")
    assert "500 IOPS" in run_refused_command("volume", "create", volume, "--size=16MiB", "--max-iops=9").stderr
    assert "nothing to change" in run_refused_command("volume", "set", volume).stderr
    assert "--max-bandwidth must be" in run_refused_command("volume", "set", volume, "--max-bandwidth=100B/s").stderr
    assert "--max-iops must be" in run_refused_command("pool", "set", "shown", "--max-iops=2000000000").stderr
    assert run_refused_command("pool", "set", "shown", "--max-iops=-1").returncode == 2
    assert "does not exist" in run_refused_command("volume", "set", "shown/absent", "--max-iops=1").stderr
