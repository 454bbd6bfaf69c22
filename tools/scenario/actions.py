"""The actions of events. Each public method is an action, and its keyword parameters are keys of the event.

Every host calls each action. Processes and disks change on their own host, and commands run on the coordinator.
"""

import dataclasses
import random
import re
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.waiting import wait_until
from scenario import partitions
from scenario.deployment import Deployment, Server
from scenario.disk_faults import corrupt_tenant_blocks
from scenario.spec import Scenario, format_target


class Actions:
    def __init__(self, scenario: Scenario, deployment: Deployment, is_coordinator: bool) -> None:
        self._scenario = scenario
        self._deployment = deployment
        self._fleet = deployment.fleet
        self._disk_copies: dict[str, Path] = {}
        self._is_coordinator = is_coordinator

    # Actions on each selected server.

    def kill(self, server: Server) -> None:
        self._send_signal(server, signal.SIGKILL)

    def stop(self, server: Server) -> None:
        self._send_signal(server, signal.SIGTERM)

    def pause(self, server: Server) -> None:
        self._send_signal(server, signal.SIGSTOP)

    def resume(self, server: Server) -> None:
        self._send_signal(server, signal.SIGCONT)

    def restart(self, server: Server) -> None:
        self._kill_and_wait(server)
        self._deployment.start_server(server)

    def restart_empty(self, server: Server) -> None:
        if server.node:
            self._fleet.destroy_disks(server.name)
        self._deployment.start_server(server)

    def restart_new_address(self, server: Server) -> None:
        server.port = self._deployment.allocate_port(server.host)
        self.restart(server)

    def snapshot_disk(self, server: Server) -> None:
        """Copy the disk while the server is paused, for restart_old and start_clone."""
        if server.node:
            with self._suspend_disk_access(server):
                self._disk_copies[server.name] = self._fleet.copy_disk(server.name)

    def restart_old(self, server: Server) -> None:
        self._kill_and_wait(server)
        if server.node:
            self._fleet.restore_disk(server.name, self._disk_copies[server.name])
        self._deployment.start_server(server)

    def start_clone(self, server: Server) -> None:
        """Run a second process with the same name on the snapshot, until the load ends."""
        clone = dataclasses.replace(server, port=self._deployment.allocate_port(server.host))
        if server.node:
            copy = self._disk_copies[server.name]
            clone.node = self._fleet.define_server(f"{server.name}-clone", "", server.node.host, data_dir=copy)
        self._deployment.start_server(clone)

    def corrupt_disk(self, server: Server, *, block_count: int) -> None:
        if server.node:
            with self._suspend_disk_access(server):
                generator = random.Random(self._scenario.seed)
                corrupt_tenant_blocks(self._fleet.get_data_directory(server.name), block_count, generator)

    def slow_disk(self, server: Server, *, factor: int) -> None:
        server.is_impaired = factor > 1
        if server.node:
            self._fleet.set_disk_slowdown(server.name, factor)

    def restore_disk_speed(self, server: Server) -> None:
        self.slow_disk(server, factor=1)

    def partition(self, server: Server, *, direction: str = "both") -> None:
        server.is_impaired = True
        partitions.partition_server(server.port, direction)

    def heal(self, server: Server) -> None:
        server.is_impaired = False
        partitions.heal_server(server.port)

    def record_partition(self, server: Server) -> None:
        """Record that the operator disconnects the hosts of the server's rack now, for example at a switch."""
        server.is_impaired = True

    def record_heal(self, server: Server) -> None:
        server.is_impaired = False

    def drain(self, server: Server) -> None:
        server.is_draining = True
        self._run_command("server", "drain", server.name)

    def cancel_drain(self, server: Server) -> None:
        server.is_draining = False
        self._run_command("server", "drain", server.name, "--cancel")

    def remove(self, server: Server) -> None:
        self._run_command("server", "remove", server.name)

    # Actions without a selector.

    def add(self, *, generation: str, count: int, rack_index: int) -> None:
        for _ in range(count):
            self._deployment.start_server(
                self._deployment.define_server(self._scenario.generations[generation], rack_index)
            )

    def arm_stop_point(self, *, step: str) -> None:
        """Wait for earlier moves, then make the first server that reaches `step` pause itself. Needs the test build."""

        def have_moves_ended() -> bool:
            return all(
                pool["state"] == "healthy"
                and not pool["move_count"]
                and all(self._deployment.servers[name].is_active for name in pool["members"])
                for pool in self._deployment.cli.list_pools().values()
            )

        wait_until(have_moves_ended, "earlier moves to end")
        self._deployment.stop_points.arm_step(step)

    def set_target(self, *, pool: str, **target: Any) -> None:
        self._scenario.pools[pool] = dataclasses.replace(self._scenario.pools[pool], **target)
        self._run_command("pool", "set", pool, *format_target(target))

    def run_command(self, *, arguments: list[str]) -> None:
        """Run a fedpool command, which must succeed."""
        self._run_command(*arguments)

    def expect_state(self, *, pool: str, state: str, within_s: float, reason: str = "") -> None:
        """Require that the pool reaches the state, with reasons that match the regular expression `reason`."""

        def has_expected_state() -> bool:
            status = self._deployment.cli.get_pool(pool)
            return status["state"] == state and re.search(reason, "\n".join(status["reasons"])) is not None

        if self._is_coordinator:
            wait_until(has_expected_state, f"pool {pool} to be {state} with reason {reason!r}", within_s)

    def _send_signal(self, server: Server, signal_number: int) -> None:
        server.is_running = signal_number == signal.SIGCONT
        if server.node:
            self._fleet.send_signal(signal_number, server.name)

    @contextmanager
    def _suspend_disk_access(self, server: Server) -> Iterator[None]:
        was_running = server.is_running
        self.pause(server)
        time.sleep(0.1)  # Submitted writes complete.
        yield
        if was_running:
            self.resume(server)

    def _kill_and_wait(self, server: Server) -> None:
        if server.node:
            self._fleet.kill_processes(server.name)

    def _run_command(self, *arguments: object) -> None:
        if self._is_coordinator:
            self._deployment.cli.run(*arguments)
