"""Leaves one shard with a read-only replica and no manager. Extends history_support."""

import itertools
import os
import re
import sys
import time

from history_support import (
    BLOCK_SIZE,
    READ,
    WORK_DIRECTORY,
    WRITE,
    Fleet,
    NbdClient,
    decode_block,
    get_rack,
    get_socket_path,
    log_message,
    make_block,
    run_shell,
    wait_until,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"
VOLUME_MIB = 64
BLOCK_INDICES = range(0, VOLUME_MIB * 256, 256)
INITIAL_WRITE = 50


def connect_volume(gateway):
    return NbdClient(get_socket_path(gateway), "p/v")


def write_block(client, index, write_id):
    """Returns the errno of the write."""
    return client.run_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, write_id))[0]


def read_block(client, index):
    """Returns the write_id of the block, or the text of the error."""
    error, data = client.run_request(READ, index * BLOCK_SIZE, BLOCK_SIZE)
    return os.strerror(error) if error else decode_block(0, index, data)


class ShardFleet(Fleet):
    """Three racks of four servers. `block_index` has INITIAL_WRITE, on replica_a, replica_b and replica_c.

    standby_a, standby_b and standby_c are in the racks of these. replica_b is no voter of the pool, nor is
    replica_c if the placement allows that.
    """

    def __init__(self, gateway_count):
        super().__init__(sys.argv[1], 3, 4, gateway_count, log_level=os.environ.get("LOG_LEVEL", "info"))
        self.run_command(f"pool create p --capacity {VOLUME_MIB}MiB --iops 3000 --p99 2s --copies 3", check=True)
        self.run_command(f"volume create p/v --size {VOLUME_MIB}MiB", check=True)
        assert wait_until(lambda: len(self.get_json("pool show p")["voters"]) == 6, 30), "pool p lacks voters"
        client = connect_volume("g0")
        members = self.find_members(client)
        self.voters = self.get_json("pool show p")["voters"]
        candidates = (
            (index, replicas)
            for index, standbys in members.items()
            for replicas in itertools.permutations(standbys)
            if len(replicas) == 3 and replicas[1] not in self.voters
        )
        self.block_index, replicas = min(candidates, key=lambda candidate: candidate[1][2] in self.voters)
        self.replica_a, self.replica_b, self.replica_c = replicas
        self.standby_a, self.standby_b, self.standby_c = (members[self.block_index][name] for name in replicas)
        self.members = [*replicas, self.standby_a, self.standby_b, self.standby_c]
        log_message(f"block_index={self.block_index} members={self.members} voters={self.voters}")
        time.sleep(6)  # No command shows the end of the standbys' hand-off.
        assert self.wait_until_healthy(30), "pool p is not healthy"
        # The second write moves the watermark past the first.
        for index in (self.block_index, self.block_index + 1):
            assert write_block(client, index, INITIAL_WRITE) == 0, f"the write of block={index} failed"
        client.close()
        time.sleep(1)

    def find_members(self, client):
        """Returns {block index: {replica: the standby that stores a write that misses it}}."""
        for index in BLOCK_INDICES:
            assert write_block(client, index, 1) == 0, f"the write of block={index} failed"
        holders = self.scan_disks(self.servers)[1]
        members = {index: {} for index in BLOCK_INDICES if len(holders[0, index][1]) == 3}
        for write_id, name in enumerate(self.servers, 2):
            indices = [index for index in members if name in holders[0, index][1]]
            self.set_cut("probe", ["g0"], [name])
            for index in indices:
                client.send_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, index, write_id))
            assert not any(client.receive_reply()[1] for _ in indices), f"a write without {name} failed"
            rack_holders = self.scan_disks(self.get_rack_servers(get_rack(name)))[1]
            self.set_cut("probe")
            for index in indices:
                (members[index][name],) = rack_holders[0, index][write_id]
        return members

    def wait_until_healthy(self, timeout_s):
        return wait_until(lambda: self.get_json("pool show p", {}).get("state") == "healthy", timeout_s)

    def set_absent_servers(self, names):
        """Kills `names` and voters outside the shard, so that three of six voters are down. Starts all others."""
        other_voters = [name for name in self.voters if name not in self.members]
        absent = [*names, *other_voters[: 3 - len(set(names) & set(self.voters))]]
        self.stop_processes(absent)
        self.start_servers([name for name in self.servers if name not in absent and name not in self.processes])
        log_message(f"absent={absent}")

    def start_absent_servers(self):
        self.start_servers([name for name in self.servers if name not in self.processes])

    def power_off(self, name):
        self.stop_processes([name])
        self.erase_host_memory([name])

    def copy_disk(self, name):
        self.set_paused([name], True)
        run_shell(f"cp -a --sparse=always {WORK_DIRECTORY}/{name} {WORK_DIRECTORY}/{name}.copy")
        self.set_paused([name], False)

    def restore_disk(self, name):
        """Keeps the data directory, so that the old disk has the storage identity of the original."""
        run_shell(f"cd {WORK_DIRECTORY} && mv {name}.copy/* {name} && rmdir {name}.copy")

    def list_resumptions(self):
        """Returns {shard index: whether the latest resumption of replica_b was read-only}."""
        with open(f"{self.log_directory}/{self.replica_b}.log") as log_file:
            matches = re.findall(r"shard_index=(\d+) .* without a manager(.*)", log_file.read())
        return {int(shard_index): bool(suffix) for shard_index, suffix in matches}

    def has_replica_b_resumed_fully(self):
        return set(self.list_resumptions().values()) == {False}

    def reboot_replica_b(self):
        """Kills replica_a and two standbys first, so that replica_b has no witness quorum."""
        self.set_absent_servers([self.replica_a, self.standby_a, self.standby_b])
        self.power_off(self.replica_b)
        self.start_servers([self.replica_b])

    def enter_read_only_mode(self, client):
        self.reboot_replica_b()
        assert wait_until(lambda: read_block(client, self.block_index) == INITIAL_WRITE, 40), (
            f"{self.replica_b} did not resume for reads"
        )
        log_message(f"{self.replica_b} serves reads")
