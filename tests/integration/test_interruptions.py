"""Kills or pauses a server at each step of a move, a pool creation and a pool deletion.

The steps are the stop points of the test build (src/base/stop_point.h). A test fails if its step is not reached.
"""

import functools
import os
import random
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from background_load import repeat_in_background
from harness.cli import JsonObject
from harness.local_cluster import LocalCluster
from harness.stop_points import DIRECTORY_VARIABLE, StopPoints
from harness.waiting import wait_until
from test_pool_recovery import MIB, connect_volume, sum_granted_bytes

BLOCK_BYTES = 4096
# The largest size at which a pool has one shard.
VOLUME_BYTES = 2 * MIB - BLOCK_BYTES
FAULTS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}

# The destination stops at batch_copied, and the manager at all others.
STEPS_BEFORE_AWARD = ["bids_collected", "intents_committed"]
STEPS_AFTER_AWARD = ["before_move_started", "move_started", "batch_copied", "before_move_completed", "move_completed"]
CREATION_STEPS = ["creation_planned", "group_formed", "name_claimed", "before_pool_created", "pool_created"]
DELETION_STEPS = ["before_pool_deleted", "pool_deleted", "name_freed", "grants_released"]


class SteppedCluster:
    """Six servers in six racks, with the pool "db"."""

    def __init__(self, cluster: LocalCluster, stop_points: StopPoints) -> None:
        self.cluster = cluster
        self.cli = cluster.cli
        self.uri = cluster.create_volume("db", f"{VOLUME_BYTES}B", p99="60s")
        self.stop_points = stop_points

    def wait_for_stop(self, step: str) -> str:
        """Return the name of the server that has stopped at `step`."""
        print(f"step={step}")
        process_id = self.stop_points.wait_for_process(step)
        return next(name for name in self.cluster.server_names if self.cluster.get_process_id(name) == process_id)

    @contextmanager
    def interrupt_server(self, victim: str, fault: str, stopped_server: str) -> Iterator[None]:
        self.cluster.send_signal(victim, FAULTS[fault])
        if stopped_server != victim:
            self.cluster.send_signal(stopped_server, signal.SIGCONT)
        yield
        if fault == "pause":
            self.cluster.send_signal(victim, signal.SIGCONT)
        self.cluster.start_processes()

    def wait_for_settled_pool(self, *absent_servers: str) -> JsonObject:
        """Return the status once the pool is healthy, moves nothing, and has no role on absent_servers."""

        def get_settled_pool() -> JsonObject | None:
            pool = self.cli.get_pool("db")
            is_idle = pool["state"] == "healthy" and not pool["move_count"] and pool["manager"]
            return pool if is_idle and {pool["manager"], *pool["members"]}.isdisjoint(absent_servers) else None

        return wait_until(get_settled_pool, f"pool db to settle without {absent_servers}")

    def wait_for_releases(self, pool_count: int = 1) -> None:
        def are_grants_exact() -> bool:
            states = {server["state"] for server in self.cli.list_servers().values()}
            return states == {"up"} and sum_granted_bytes(self.cluster) == pool_count * 3 * VOLUME_BYTES

        wait_until(are_grants_exact, f"the grants of exactly pool_count={pool_count} pools")

    def list_events(self) -> list[JsonObject]:
        return wait_until(lambda: list(self.cli.run_json("pool", "events", "db")), "the events of pool db")

    def find_destination(self, members: list[str]) -> str | None:
        servers = self.cli.list_servers()
        return next((name for name in servers.keys() - members if servers[name]["granted"]["capacity_bytes"]), None)


@contextmanager
def run_verified_writes(uri: str) -> Iterator[None]:
    """Fill the volume, overwrite random blocks during the `with` block, and compare every read with a model."""
    connection, model = connect_volume(uri), bytearray(os.urandom(VOLUME_BYTES))
    connection.pwrite(model, 0)

    def overwrite_block() -> None:
        offset = random.randrange(0, VOLUME_BYTES, BLOCK_BYTES)
        assert connection.pread(BLOCK_BYTES, offset) == model[offset : offset + BLOCK_BYTES]
        model[offset : offset + BLOCK_BYTES] = block = os.urandom(BLOCK_BYTES)
        connection.pwrite(block, offset)

    with repeat_in_background(overwrite_block, interval_s=0.02):
        yield
    assert connection.pread(VOLUME_BYTES, 0) == model


@pytest.fixture
def stepped(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> Iterator[SteppedCluster]:
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(tmp_path))
    stepped_cluster = SteppedCluster(start_cluster(6, 6), StopPoints(tmp_path))
    with run_verified_writes(stepped_cluster.uri):
        yield stepped_cluster


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("role", ["manager", "source", "destination"])
def test_move_survives_an_interruption_at_every_step(stepped: SteppedCluster, role: str, fault: str) -> None:
    for step in STEPS_AFTER_AWARD + ([] if role == "destination" else STEPS_BEFORE_AWARD):
        initial = stepped.wait_for_settled_pool()
        source = next(name for name in initial["members"] if name != initial["manager"])
        last_sequence = stepped.list_events()[-1]["sequence"]
        stepped.stop_points.arm_step(step)
        stepped.cli.run("server", "drain", source)
        victim = stopped_server = stepped.wait_for_stop(step)
        if role == "source":
            victim = source
        elif role == "manager" and step == "batch_copied":
            victim = initial["manager"]
        elif role == "destination" and step != "batch_copied":
            victim = wait_until(functools.partial(stepped.find_destination, initial["members"]), "the award")
        with stepped.interrupt_server(victim, fault, stopped_server):
            final = stepped.wait_for_settled_pool(source, victim)
        stepped.cli.run("server", "drain", source, "--cancel")
        stepped.wait_for_releases()
        # The manager can win the auction itself.
        is_destination = role == "destination" or any(
            event["sequence"] > last_sequence and f"from {source} to {victim} " in event["message"]
            for event in stepped.list_events()
        )
        # Each replica that left, and the copy on an interrupted destination, is copied at most once.
        copy_count = len({source, victim} if is_destination else {source, victim} & set(initial["members"]))
        moved_bytes = final["counters"]["moved_bytes"] - initial["counters"]["moved_bytes"]
        assert moved_bytes <= 1.1 * copy_count * VOLUME_BYTES, f"step={step}"


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("operation", ["create", "delete"])
def test_lifecycle_survives_an_interruption_at_every_step(stepped: SteppedCluster, operation: str, fault: str) -> None:
    def create_pool() -> bool:
        flags = (f"--capacity={VOLUME_BYTES}B", "--iops=100", "--p99=60s", "--copies=3")
        result = stepped.cli.run_unchecked("pool", "create", "new", *flags)
        return result.returncode == 0 or "already exists" in result.stderr

    def delete_pool() -> bool:
        stepped.cli.run_unchecked("pool", "delete", "new")
        return "new" not in stepped.cli.list_pools()

    for step in CREATION_STEPS if operation == "create" else DELETION_STEPS:
        for name, run_attempt, pool_names in (("create", create_pool, ["db", "new"]), ("delete", delete_pool, ["db"])):
            if name == operation:
                stepped.wait_for_settled_pool()
                stepped.stop_points.arm_step(step)
                with ThreadPoolExecutor(1) as executor:
                    attempts = executor.submit(wait_until, run_attempt, f"pool {name}")
                    manager = stepped.wait_for_stop(step)
                    with stepped.interrupt_server(manager, fault, manager):
                        attempts.result()
            else:
                wait_until(run_attempt, f"pool {name}")
            stepped.wait_for_releases(len(pool_names))
            assert sorted(stepped.cli.list_pools()) == pool_names, f"step={step}"
