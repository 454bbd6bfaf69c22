"""The faults of a run. Each public method of Faults is a context manager that holds one fault and yields its impact."""

import itertools
import math
import random
import signal
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, field, replace

from harness.pools import recover_cluster
from harness.waiting import wait_for_manager, wait_until
from history.cluster import Gateway, HistoryDeployment
from scenario.actions import Actions
from scenario.deployment import IopsReduction, Server

HANDOVER_TIMEOUT_S = 1
# Exceeds the grace period.
REPAIR_START_TIMEOUT_S = 9

Host = Server | Gateway


@dataclass(frozen=True)
class Impact:
    # The servers that the remaining gateways cannot use.
    servers: Sequence[Server] = ()
    gateways: Sequence[Gateway] = ()
    # Further servers that may be no copy for those gateways, although a manager can use them.
    impaired_servers: Sequence[Server] = ()
    # False if only the reads of a majority of the copies are promised, and neither writes nor a standby's vote.
    is_exact: bool = True
    # By pool name: the copy count that the fault has requested.
    raised_copy_counts: Mapping[str, int] = field(default_factory=dict)


Fault = AbstractContextManager[Impact]


class Faults:
    def __init__(self, deployment: HistoryDeployment) -> None:
        self._deployment = deployment
        self._scenario = deployment.scenario
        self._servers = list(deployment.servers.values())
        self._hosts: list[Host] = [*self._servers, *deployment.gateways]
        self._actions = Actions(deployment.scenario, deployment, is_coordinator=True)
        self._random = random.Random(deployment.scenario.seed)

    # Servers and racks.

    def kill_manager(self) -> Fault:
        return self._kill_servers([self._draw_manager()])

    def pause_manager(self) -> Fault:
        return self._pause_servers([self._draw_manager()])

    def stop_server_and_change_address(self) -> Fault:
        # The first servers are the join addresses.
        server = self._random.choice(self._servers[2:])
        return self._apply_actions([server], self._actions.stop, self._actions.restart_new_address)

    def fail_rack(self) -> Fault:
        return self._fail_servers(self._draw_racks(1))

    def fail_two_racks(self) -> Fault:
        return self._fail_servers(self._draw_racks(2))

    def fail_all_but_two_racks(self) -> Fault:
        return self._fail_servers(self._draw_racks(self._scenario.rack_count - 2))

    @contextmanager
    def kill_all_processes(self) -> Iterator[Impact]:
        with self._kill_servers(self._servers), self._end_gateways(self._deployment.gateways, signal.SIGKILL):
            yield Impact(self._servers, self._deployment.gateways)

    @contextmanager
    def restart_rack_while_rack_is_absent(self) -> Iterator[Impact]:
        absent_servers = self._draw_racks(1)
        with self._fail_servers(absent_servers) as impact:
            self._sleep_up_to(4)
            with self._kill_servers(self._draw_other_rack(absent_servers)):
                self._sleep_up_to(2)
            yield impact

    @contextmanager
    def restart_fleet_without_one_rack(self) -> Iterator[Impact]:
        """Kill the servers one after another, so that the last ones react to the loss of the first ones."""
        absent_servers = self._draw_racks(1)
        for server in self._random.sample(self._servers, len(self._servers)):
            self._actions.kill(server)
            self._sleep_up_to(0.5)
        with self._kill_servers(absent_servers) as impact:
            for server in (server for server in self._servers if server not in absent_servers):
                self._actions.restart(server)
            yield impact

    # The network.

    @contextmanager
    def isolate_manager_with_gateway(self) -> Iterator[Impact]:
        """Split the cluster in two, with clients on both sides."""
        rack_index = self._draw_manager().rack_index
        servers = [server for server in self._servers if server.rack_index == rack_index]
        gateway = self._draw_gateway()
        with self._isolate_hosts([*servers, gateway]):
            yield Impact(servers, [gateway])

    @contextmanager
    def partition_server_one_way(self) -> Iterator[Impact]:
        server = self._draw_member()
        is_inbound = self._random.random() < 0.5
        links = [(peer.host, server.host) if is_inbound else (server.host, peer.host) for peer in self._hosts]
        with self._deployment.fleet.network.drop_packets(links):
            yield Impact([server])

    @contextmanager
    def cut_gateways_from_rack(self) -> Iterator[Impact]:
        """Make replicas miss writes while their manager reaches them."""
        servers = self._draw_racks(1)
        for _ in range(8):
            with self._partition_hosts(self._deployment.gateways, servers):
                self._sleep_up_to(0.3)
            self._sleep_up_to(0.5)
        with self._partition_hosts(self._deployment.gateways, servers):
            yield Impact(impaired_servers=servers)

    @contextmanager
    def cut_random_links(self) -> Iterator[Impact]:
        links = [(source.host, destination.host) for source, destination in itertools.permutations(self._hosts, 2)]
        cut_links = self._random.sample(links, len(links) // 6)

        def list_cut_servers(gateway: Gateway) -> list[Server]:
            hosts = {host for link in cut_links if gateway.host in link for host in link}
            return [server for server in self._servers if server.host in hosts]

        best_gateway, *other_gateways = sorted(
            self._deployment.gateways, key=lambda gateway: len(list_cut_servers(gateway))
        )
        with self._deployment.fleet.network.drop_packets(cut_links):
            yield Impact([], other_gateways, list_cut_servers(best_gateway), is_exact=False)

    # Disks.

    def erase_disk(self) -> Fault:
        return self._apply_actions([self._draw_member()], self._actions.kill, self._actions.restart_empty)

    @contextmanager
    def restart_rack_during_disk_replacement(self) -> Iterator[Impact]:
        server = self._draw_member()
        with self._apply_actions(self._servers, self._slow_down_disk, self._actions.restore_disk_speed):
            self._actions.restart_empty(server)
            wait_until(
                lambda: any(pool["move_count"] for pool in self._deployment.cli.list_pools().values()), "a repair"
            )
            with self._kill_servers(self._draw_other_rack([server])):
                time.sleep(REPAIR_START_TIMEOUT_S)
        yield Impact()

    @contextmanager
    def roll_back_disk(self) -> Iterator[Impact]:
        """Restore an old disk while a rack that has the newer writes is unreachable."""
        server = self._draw_member()
        self._actions.snapshot_disk(server)
        self._sleep_up_to(4)
        with self._isolate_servers([peer for peer in self._draw_racks(1) if peer is not server]) as impact:
            self._actions.restart_old(server)
            yield Impact(impact.servers, impaired_servers=[server])

    @contextmanager
    def destroy_all_but_one_copy(self) -> Iterator[Impact]:
        """Lose whole racks for good. A write survives only if it was stored in as many racks as promised."""
        servers = self._draw_racks(min(pool.copies for pool in self._scenario.pools.values()) - 1)
        with self._apply_actions(servers, self._actions.kill, self._actions.restart_empty) as impact:
            yield impact
            self._remove_servers(servers)
            recover_cluster(self._deployment.cli, is_required=False)

    @contextmanager
    def remove_all_but_one_copy(self) -> Iterator[Impact]:
        """Neither a removal nor a recovery may lower the number of racks that a write needs."""
        servers = self._draw_racks(min(pool.copies for pool in self._scenario.pools.values()) - 1)
        with self._apply_actions(servers, self._actions.kill, self._actions.restart_empty) as impact:
            self._remove_servers(servers)
            time.sleep(REPAIR_START_TIMEOUT_S)
            recover_cluster(self._deployment.cli, is_required=False)
            yield impact

    # Moves.

    @contextmanager
    def fail_manager_during_drain(self) -> Iterator[Impact]:
        manager = self._draw_manager()
        # A draining server takes no new replica, so it could not replace a manager in its rack.
        server = self._random.choice([server for server in self._servers if server.rack_index != manager.rack_index])
        with self._apply_actions([server], self._actions.drain, self._cancel_drain):
            self._sleep_up_to(1)
            with self._fail_servers([manager]):
                yield Impact([manager])

    @contextmanager
    def fail_server_during_copy_count_change(self) -> Iterator[Impact]:
        name, pool = min(self._scenario.pools.items(), key=lambda item: item[1].copies)
        server = self._draw_member()
        self._deployment.cli.run("pool", "set", name, f"--copies={pool.copies + 1}")
        self._sleep_up_to(1)
        with self._fail_servers([server]):
            yield Impact([server], raised_copy_counts={name: pool.copies + 1})
        wait_until(lambda: self._deployment.cli.run("pool", "set", name, f"--copies={pool.copies}"), "pool set")

    # Mistakes of the operator.

    @contextmanager
    def move_servers_to_other_rack(self) -> Iterator[Impact]:
        """Merge one rack into another, and later separate them again."""
        servers = self._draw_racks(1)
        original_index = servers[0].rack_index
        self._restart_in_rack(servers, self._draw_other_rack(servers)[0].rack_index)
        yield Impact()
        self._restart_in_rack(servers, original_index)

    @contextmanager
    def lower_declared_iops(self) -> Iterator[Impact]:
        server = self._draw_member()
        generation = server.generation
        reduction = server.iops_reduction = IopsReduction(generation.iops, generation.iops // 10)
        server.generation = replace(generation, iops=reduction.iops)
        self._actions.restart(server)
        yield Impact()
        wait_until(lambda: reduction.listing_time < math.inf, f"a listing of {server.name} with iops={reduction.iops}")
        server.generation = generation
        self._actions.restart(server)

    @contextmanager
    def remove_paused_server(self) -> Iterator[Impact]:
        """The removed server resumes with its old configs, and perhaps as a manager."""
        server = self._draw_manager()
        with self._pause_servers([server]):
            self._remove_servers([server])
        yield Impact([server])
        self._actions.restart_empty(server)

    # Gateways.

    def kill_gateway(self) -> Fault:
        return self._end_gateways([self._deployment.gateways[0]], signal.SIGKILL)

    def stop_gateway(self) -> Fault:
        return self._end_gateways([self._deployment.gateways[0]], signal.SIGTERM)

    @contextmanager
    def pause_gateway(self) -> Iterator[Impact]:
        gateway = self._draw_gateway()
        self._deployment.fleet.send_signal(signal.SIGSTOP, gateway.name)
        yield Impact(gateways=[gateway])
        self._deployment.fleet.resume_processes(gateway.name)

    @contextmanager
    def force_takeovers(self) -> Iterator[Impact]:
        for _ in range(8):
            with self.pause_gateway():
                time.sleep(1.5 * HANDOVER_TIMEOUT_S)
            self._sleep_up_to(0.3)
        yield Impact()

    @contextmanager
    def hide_unacknowledged_writes(self) -> Iterator[Impact]:
        """Leave writes of dead gateways in one rack, and hide it from their successors for a while."""
        holders = self._draw_racks(1)
        others = [server for server in self._servers if server not in holders]
        with ExitStack() as isolation:
            with ExitStack() as downtime, self._partition_hosts(self._deployment.gateways, others):
                self._sleep_up_to(0.5)
                downtime.enter_context(self._end_gateways(self._deployment.gateways, signal.SIGKILL))
                isolation.enter_context(self._isolate_hosts(holders))
            self._sleep_up_to(3)
        yield Impact()

    @contextmanager
    def fail_rack_after_hiding_writes(self) -> Iterator[Impact]:
        with self.hide_unacknowledged_writes(), self._isolate_servers(self._draw_racks(1)) as impact:
            yield Impact(impact.servers, is_exact=False)

    # Combinations.

    @contextmanager
    def overlap_faults(self) -> Iterator[Impact]:
        """Start and end faults in quick succession, without waiting for recovery."""
        for _ in range(6):
            with self._random.choice([self.cut_random_links, self.kill_gateway, self.pause_gateway])():
                self._sleep_up_to(1)
                with self._fail_servers(self._random.sample(self._servers, self._random.randint(1, 3))):
                    self._sleep_up_to(2)
        yield Impact()

    def _sleep_up_to(self, duration_s: float) -> None:
        time.sleep(self._random.uniform(0, duration_s))

    def _draw_gateway(self) -> Gateway:
        return self._random.choice(self._deployment.gateways)

    def _draw_manager(self) -> Server:
        return self._deployment.servers[
            wait_for_manager(self._deployment.cli, self._random.choice(list(self._scenario.pools)))
        ]

    def _draw_member(self) -> Server:
        pool = self._deployment.cli.get_pool(self._random.choice(list(self._scenario.pools)))
        return self._deployment.servers[self._random.choice(pool["members"])]

    def _draw_racks(self, rack_count: int) -> list[Server]:
        rack_indexes = self._random.sample(range(self._scenario.rack_count), rack_count)
        return [server for server in self._servers if server.rack_index in rack_indexes]

    def _draw_other_rack(self, servers: list[Server]) -> list[Server]:
        excluded_indexes = {server.rack_index for server in servers}
        rack_index = self._random.choice(sorted(set(range(self._scenario.rack_count)) - excluded_indexes))
        return [server for server in self._servers if server.rack_index == rack_index]

    def _restart_in_rack(self, servers: list[Server], rack_index: int) -> None:
        print(f"  move to rack-{rack_index}", *(server.name for server in servers))
        for server in servers:
            server.rack_index = rack_index
            self._actions.restart(server)

    def _remove_servers(self, servers: list[Server]) -> None:
        names = [server.name for server in servers]
        wait_until(lambda: self._deployment.cli.run("server", "remove", *names), f"the removal of {names}")

    def _slow_down_disk(self, server: Server) -> None:
        self._actions.slow_disk(server, factor=100)

    def _cancel_drain(self, server: Server) -> None:
        wait_until(lambda: self._deployment.cli.run("server", "drain", server.name, "--cancel"), "the end of the drain")

    @contextmanager
    def _apply_actions(
        self, servers: list[Server], action: Callable[[Server], None], undo_action: Callable[[Server], None]
    ) -> Iterator[Impact]:
        print(f"  {action.__name__}", *(server.name for server in servers))
        for server in servers:
            action(server)
        yield Impact(servers)
        for server in servers:
            undo_action(server)

    def _fail_servers(self, servers: list[Server]) -> Fault:
        return self._random.choice([self._kill_servers, self._pause_servers, self._isolate_servers])(servers)

    def _kill_servers(self, servers: list[Server]) -> Fault:
        return self._apply_actions(servers, self._actions.kill, self._actions.restart)

    def _pause_servers(self, servers: list[Server]) -> Fault:
        return self._apply_actions(servers, self._actions.pause, self._actions.resume)

    @contextmanager
    def _isolate_servers(self, servers: list[Server]) -> Iterator[Impact]:
        """Isolate each rack by itself, because several together could remain a healthy cluster."""
        with ExitStack() as partitions:
            for rack_index in {server.rack_index for server in servers}:
                rack = [server for server in servers if server.rack_index == rack_index]
                partitions.enter_context(self._isolate_hosts(rack))
            yield Impact(servers)

    def _isolate_hosts(self, hosts: Sequence[Host]) -> AbstractContextManager[None]:
        print("  isolate", *(host.name for host in hosts))
        return self._partition_hosts(hosts, [host for host in self._hosts if host not in hosts])

    def _partition_hosts(self, left: Sequence[Host], right: Sequence[Host]) -> AbstractContextManager[None]:
        pairs = [*itertools.product(left, right), *itertools.product(right, left)]
        return self._deployment.fleet.network.drop_packets(
            (source.host, destination.host) for source, destination in pairs
        )

    @contextmanager
    def _end_gateways(self, gateways: list[Gateway], signal_number: int) -> Iterator[Impact]:
        self._deployment.fleet.send_signal(signal_number, *(gateway.name for gateway in gateways))
        yield Impact(gateways=gateways)
        for gateway in gateways:
            assert gateway.node.process
            gateway.node.process.wait()
            self._deployment.fleet.start_processes(gateway.name)


FAULT_NAMES = [name for name in vars(Faults) if not name.startswith("_")]
