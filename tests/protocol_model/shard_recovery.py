"""Randomized model of a shard's recovery, for one block and three copies (docs/internals/replication.md).

Usage: python3 shard_recovery.py RUN_COUNT

Writes, merges and config changes are atomic; the seeded simulator covers their interleavings. Standbys are replaced,
moves start, end and are cancelled, servers are removed, and servers reboot, one at a time with an old disk. Any subset
of the members may be the reachable one in each step. Each mutation removes one rule.
"""

import random
import sys
from collections import Counter
from dataclasses import dataclass, field

COPIES = 3
STEP_COUNT = 60
MUTATIONS = (
    "forget_former_members",
    "forget_cancelled_moves",
    "forget_removed_holders",
    "trust_rebooted_disks",
    "removal_lowers_copies",
)


class ViolationError(Exception):
    """A promise is broken."""


@dataclass(eq=False)
class Server:
    number: int
    rack: int
    version: int = 0
    is_current: bool = False
    is_intact: bool = True  # As far as the protocol knows.
    is_removed: bool = False

    def __hash__(self) -> int:
        return self.number


def count_racks(servers: set[Server]) -> int:
    return len({server.rack for server in servers})


def has_majority(servers: set[Server], voters: set[Server]) -> bool:
    return 2 * len(servers & voters) > len(voters)


@dataclass
class Config:
    replicas: set[Server]
    next_replicas: set[Server]
    standbys: set[Server]
    former_standbys: set[Server] = field(default_factory=set)
    former_replicas: set[Server] = field(default_factory=set)
    cancelled_moves: list[set[Server]] = field(default_factory=list)

    def get_members(self) -> set[Server]:
        former_members = self.former_standbys.union(self.former_replicas, *self.cancelled_moves)
        return self.replicas | self.next_replicas | self.standbys | former_members

    def may_be_only_holders(self, servers: set[Server]) -> bool:
        replicas = self.replicas | self.former_replicas
        if not (servers & replicas if self.former_replicas else has_majority(servers, replicas)):
            return False
        standbys = self.standbys | self.former_standbys
        replica_sets = [replicas, self.next_replicas, *self.cancelled_moves]
        return replicas <= servers or any(count_racks(servers & (each | standbys)) >= COPIES for each in replica_sets)


class Model:
    def __init__(self, seed: int, mutation: str, counts: Counter[str]) -> None:
        self.random, self.mutation, self.counts = random.Random(seed), mutation, counts
        self.rack_count = self.random.choice([3, 4, 6])
        self.server_count = COPIES
        self.acknowledged_version = 0
        self.old_disk: Server | None = None
        replicas = {Server(rack, rack, is_current=True) for rack in range(COPIES)}
        self.config = Config(replicas, replicas, {self.add_server(set())})

    def add_server(self, excluded_racks: set[int]) -> Server:
        self.server_count += 1
        return Server(self.server_count, self.random.choice(sorted(set(range(self.rack_count)) - excluded_racks)))

    def draw_server(self, servers: set[Server]) -> Server:
        return self.random.choice(list(servers))

    def draw_reachable(self) -> set[Server]:
        return {server for server in self.config.get_members() if not server.is_removed and self.random.random() < 0.75}

    def write_block(self) -> None:
        config = self.config
        holders = self.draw_reachable() & (config.replicas | config.next_replicas | config.standbys)
        copies = len(config.next_replicas) if self.mutation == "removal_lowers_copies" else COPIES
        has_copies = count_racks(holders & (config.next_replicas | config.standbys)) >= copies
        if not (has_copies and has_majority(holders, config.replicas) and has_majority(holders, config.next_replicas)):
            return
        if count_racks(holders) < COPIES:
            raise ViolationError(f"a write was acknowledged in {count_racks(holders)} racks")
        self.counts["writes"] += 1
        self.acknowledged_version += 1
        for server in holders:
            server.version = self.acknowledged_version

    def read_block(self) -> None:
        sources = {server for server in self.draw_reachable() & self.config.replicas if server.is_current}
        if not has_majority(sources, self.config.replicas):
            return
        self.counts["reads"] += 1
        version = max(server.version for server in sources)
        if version < self.acknowledged_version:
            raise ViolationError(f"a read returned version={version} after version={self.acknowledged_version}")

    def is_recovery_quorum(self, merged: set[Server]) -> bool:
        missing = self.config.get_members() - merged
        if self.mutation == "forget_removed_holders":
            missing = {server for server in missing if not server.is_removed}
        suspects = [missing | {server} for server in merged if not server.is_intact]
        return not any(map(self.config.may_be_only_holders, [missing, *suspects]))

    def merge_members(self, replica: Server) -> bool:
        """Returns whether `replica` has synchronized."""
        if replica.is_removed:
            return False
        merged = self.draw_reachable() | {replica}
        has_sync_quorum = has_majority({server for server in merged if server.is_current}, self.config.replicas)
        if has_sync_quorum or (replica in self.config.replicas and self.is_recovery_quorum(merged)):
            self.counts["recoveries"] += not has_sync_quorum and not replica.is_current
            replica.version = max(server.version for server in merged)
            replica.is_current = replica.is_intact = True
        return has_sync_quorum

    def synchronize_replicas(self) -> None:
        self.merge_members(self.draw_server(self.config.replicas))
        replicas = self.config.next_replicas
        if all(self.merge_members(replica) for replica in replicas) and self.random.random() < 0.3:
            self.config = Config(replicas, replicas, self.config.standbys)
            self.old_disk = None
            for standby in self.config.standbys:
                standby.version, standby.is_intact = 0, True

    def replace_standby(self) -> None:
        if self.mutation != "forget_former_members":
            self.config.former_standbys |= self.config.standbys
        self.config.standbys = {self.add_server(set())}

    def change_move(self) -> None:
        config = self.config
        if self.mutation != "forget_cancelled_moves":
            config.cancelled_moves.append(config.next_replicas)
        retained = config.replicas - {self.draw_server(config.get_members())}
        while len(retained) < COPIES and (not retained or self.random.random() < 0.8):
            retained = retained | {self.add_server({server.rack for server in retained})}
        config.next_replicas = retained

    def reboot_server(self) -> None:
        server = self.draw_server(self.config.get_members())
        server.is_current, server.is_intact = False, self.mutation == "trust_rebooted_disks"
        if self.old_disk in (None, server) and self.random.random() < 0.5:
            self.old_disk, server.version = server, self.random.randint(0, server.version)

    def remove_server(self) -> None:
        config = self.config
        self.draw_server(config.get_members()).is_removed = True
        survivors = {server for server in config.replicas if not server.is_removed}
        if not survivors or has_majority(survivors, config.replicas):
            return
        config.cancelled_moves.append(config.next_replicas)
        config.former_replicas |= config.replicas - survivors
        config.replicas = config.next_replicas = survivors
        for server in survivors:
            server.is_current = False

    def run_steps(self) -> None:
        weights = {
            self.write_block: 4,
            self.read_block: 6,
            self.synchronize_replicas: 6,
            self.replace_standby: 2,
            self.change_move: 2,
            self.reboot_server: 3,
            self.remove_server: self.random.choice([0, 1, 2]),
        }
        for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step()


def run_seeds(run_count: int, mutation: str = "") -> Counter[str]:
    """Returns the counts of writes, reads and recoveries, or raises ViolationError."""
    counts: Counter[str] = Counter()
    for seed in range(run_count):
        try:
            Model(seed, mutation, counts).run_steps()
        except ViolationError as error:
            raise ViolationError(f"seed={seed}: {error}") from error
    return counts


def main() -> None:
    for mutation in ("", *MUTATIONS):
        try:
            print(f"{mutation or 'no mutation'}: no violation: {dict(run_seeds(int(sys.argv[1]), mutation))}")
        except ViolationError as error:
            print(f"{mutation or 'no mutation'}: {error}")


if __name__ == "__main__":
    main()
