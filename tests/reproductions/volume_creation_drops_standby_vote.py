"""Usage: volume_creation_drops_standby_vote.py BINARY

`volume create` must not remove the vote that lets a pool with two copies tolerate the failure of a replica.

Pool p has replicas in racks r0 and r1, and its standby on the small server r2s0, whose metadata space another pool
fills. The other server of rack r2 has a stalled disk, and no grant of p. The operator creates volumes in p. Later,
one replica is killed. An acknowledged block must stay readable.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 omits that `volume create`.
Exit code: 1 if the read fails, 0 otherwise, 2 on a set-up error.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from control_support import HttpApi
from loopback_fleet import describe_pool, log_message, make_block, wait_until
from suspects_support import IS_CONTROL, TrackedFleet, connect_export, read_generation, require_condition, run_main

THREAD_COUNT = 8
FILL_ROUND_COUNT = 6  # Log compaction frees space after each round.
MAX_VOLUMES_PER_THREAD = 1000


def fill_metadata(fleet):
    api = HttpApi(fleet, 20)
    pools = [f"filler{index}" for index in range(THREAD_COUNT)]
    for pool in pools:
        fleet.create_pool(pool, 5, iops=10, volume_mib=1)

    def create_volumes(pool):
        """Returns whether a volume was refused for lack of metadata space."""
        for _ in range(MAX_VOLUMES_PER_THREAD):
            path = f"/pools/{pool}/volumes/pvc-{uuid.uuid4()}"
            status_code, document = api.send_request("PUT", path, {"size_bytes": 4096})
            if status_code >= 300:
                return "metadata" in str(document)
        return False

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for _ in range(FILL_ROUND_COUNT):
            require_condition(any(list(executor.map(create_volumes, pools))), "the metadata space of r2s0 is not full")
            time.sleep(1)


def add_stalled_server(fleet, name):
    slowdown_path = f"{fleet.directory}/{name}.slowdown"
    fleet.overrides[name] = {"--emulate-device": None, "--slowdown-file": slowdown_path}
    fleet.add_servers([name])
    with open(slowdown_path, "w") as slowdown_file:
        slowdown_file.write("100000000")
    # A server detects the stall only with a pending disk request.
    fleet.run_command("pool", "create", "probe", "--capacity", "8MiB", "--iops", 10, "--p99", "500ms")
    require_condition(wait_until(lambda: fleet.get_servers()[name]["state"] == "stalled", 30), f"{name} is not stalled")


def create_volumes_in_pool(fleet):
    """Creates volumes until one does not fit on r2s0."""
    for index in range(MAX_VOLUMES_PER_THREAD):
        result = fleet.run_command("volume", "create", f"p/new{index}", "--size", "64KiB")
        if result.returncode != 0 or "r2s0" not in fleet.get_pool("p")["standbys"]:
            log_message(f"volume create p/new{index}: exit_code={result.returncode}", result.stderr.strip())
            return


def test_read_after_volume_creation():
    fleet = TrackedFleet(3, 1, capacity="4GiB", overrides={"r2s0": {"--capacity": "64MiB"}})
    target = ["--capacity", "1GiB", "--iops", 4000, "--p99", "10ms", "--copies", 2]
    fleet.run_command("pool", "create", "p", *target, check=True)
    fleet.run_command("volume", "create", "p/v", "--size", "8MiB", check=True)
    handle = connect_export(fleet.start_gateway("g0"), "p/v")
    handle.pwrite(make_block(1, 0), 0)
    fill_metadata(fleet)
    add_stalled_server(fleet, "r2s1")
    fleet.run_logged_command("pool", "show", "p")
    if not IS_CONTROL:
        create_volumes_in_pool(fleet)
    time.sleep(10)
    fleet.run_logged_command("pool", "show", "p")
    fleet.stop_processes(["r0s0"])
    time.sleep(3)
    generation = read_generation(handle, 0)
    log_message(f"{generation=}, expected 1;", describe_pool(fleet, "p"))
    return generation == 1


run_main(test_read_after_volume_creation)
