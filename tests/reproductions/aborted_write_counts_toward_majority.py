"""Usage: aborted_write_counts_toward_majority.py BINARY   (needs root)

Pool p has three copies on A, B and C. A server that is not its member dies in a sold-out fleet, and another pool fills
A and B. They refuse 100 writes of new blocks, which C stores. Write 2, an overwrite, reaches only B, and its gateway
crashes. The next gateway stores it again only on A, and crashes too. A third gateway fences
every member and defers the tail. It counts A's higher version toward a majority for write 2, and also aborts that
version. Write 2 is then settled on B alone. A read from B and C returns it, and a later one from A and C aborts it.
Pauses of 50 ms select those quorums.

With CONTROL=1, the second gateway sends no request.
Exit code: 1 if a read fails, or returns write 1 after one has returned write 2, 0 otherwise, 2 on a set-up error.
"""

import contextlib
import os
import sys
import threading
import time

from history_support import (
    BLOCK_SIZE,
    MIB,
    READ,
    WRITE,
    Fleet,
    NbdClient,
    decode_block,
    get_socket_path,
    log_message,
    make_block,
    run_in_namespaces,
    run_shell,
    wait_until,
)

BLOCK_INDEX = 250
CHUNK_BYTES = 64 * 1024
# A settlement stores this many ranges concurrently. If all of them fail, it does not reach BLOCK_INDEX.
CONCURRENT_RANGE_COUNT = 64
REFUSED_WRITE_COUNT = 100


def send_write(client, block_index, write_id):
    client.send_request(WRITE, block_index * BLOCK_SIZE, BLOCK_SIZE, make_block(0, block_index, write_id))


def read_block(client):
    """Returns the write_id of BLOCK_INDEX, or None if the read fails."""
    error, data = client.run_request(READ, BLOCK_INDEX * BLOCK_SIZE, BLOCK_SIZE)
    return None if error else decode_block(0, BLOCK_INDEX, data)


def crash_gateway(fleet, name):
    """Also resets its connections, so that its kernel retransmits nothing."""
    fleet.set_paused([name], True)
    run_shell(f"ip netns exec {name} ss --kill --tcp state all > /dev/null 2>&1 || true")
    fleet.stop_processes([name])


def send_filler_writes(fleet, export_name, offsets, length):
    """Writes `length` bytes at each offset for 4 s, and ignores the replies."""

    def send_writes(client, part):
        with contextlib.suppress(OSError):
            for offset in part:
                client.send_request(WRITE, offset, length, os.urandom(length))

    fleet.start_gateway("g3")
    clients = [NbdClient(get_socket_path("g3"), export_name) for _ in range(32)]
    for index, client in enumerate(clients):
        threading.Thread(target=send_writes, args=(client, offsets[index :: len(clients)]), daemon=True).start()
    time.sleep(4)
    fleet.stop_processes(["g3"])


def fill_servers(fleet):
    """Sells all capacity, kills the server that is no member of p, and fills the others."""
    size_mib = 234
    create_command = "pool create filler --capacity {}MiB --iops 12000 --p99 500ms --copies 2"
    while fleet.run_command(create_command.format(size_mib) + " --dry-run").returncode:
        size_mib -= 1
        assert size_mib > 100, "the filler pool does not fit"
    fleet.run_command(create_command.format(size_mib), check=True)
    sizes_mib = {"filler/a": size_mib // 2, "filler/b": size_mib - size_mib // 2}
    for name, volume_mib in sizes_mib.items():
        fleet.run_command(f"volume create {name} --size {volume_mib}MiB", check=True)
    send_filler_writes(fleet, "filler/a", range(0, sizes_mib["filler/a"] * MIB, CHUNK_BYTES), CHUNK_BYTES)
    pool = fleet.get_json("pool show p")
    (dead_server,) = set(fleet.servers) - {*pool["members"], *pool["standbys"]}
    fleet.stop_processes([dead_server])
    time.sleep(2)
    for name, volume_mib in sizes_mib.items():
        send_filler_writes(fleet, name, range(0, volume_mib * MIB, CHUNK_BYTES), CHUNK_BYTES)
    # These take the last free blocks.
    send_filler_writes(fleet, "filler/b", range(0, sizes_mib["filler/b"] * MIB, CHUNK_BYTES)[::-1], BLOCK_SIZE)


def record_reads():
    """Returns the results of read_block() after the faults."""
    fleet = Fleet(sys.argv[1], rack_count=1, servers_per_rack=1, gateway_count=3, capacity_mib=256, iops=12000)
    # C is large, and is the first replica of the config, which every read quorum includes.
    (replica_c,) = fleet.servers
    fleet.run_command("pool create p --capacity 1MiB --iops 1000 --p99 100ms --copies 1", check=True)
    fleet.run_command("volume create p/v --size 1MiB", check=True)
    fleet.capacity_mib, fleet.iops = 64, 8000
    fleet.start_servers([fleet.define_server(rack) for rack in ("r1", "r2")])
    assert wait_until(lambda: fleet.run_command("pool set p --copies 3").returncode == 0, 30), "pool set failed"
    assert wait_until(lambda: len(fleet.get_json("pool show p", {}).get("members", [])) == 3, 30), "p lacks copies"
    fleet.iops = 4000
    fleet.start_servers([fleet.define_server(rack) for rack in ("r3", "r4")])
    assert wait_until(lambda: fleet.get_json("pool show p", {}).get("standbys"), 30), "pool p has no standby"
    writer = NbdClient(get_socket_path("g0"), "p/v")
    # The later writes move the watermark past BLOCK_INDEX.
    for block_index in range(BLOCK_INDEX, BLOCK_INDEX + 3):
        send_write(writer, block_index, 1)
        assert writer.receive_reply()[1] == 0, "write 1 failed"
    fill_servers(fleet)
    pool = fleet.get_json("pool show p")
    assert replica_c in pool["members"], "the large server is no replica of p"
    replica_a, replica_b = (name for name in pool["members"] if name != replica_c)
    rewriter, reader = (NbdClient(get_socket_path(name), "p/v") for name in ("g1", "g2"))
    assert read_block(rewriter) == read_block(writer) == 1, "write 1 is not readable"

    fleet.set_cut("g0_standby", ["g0"], pool["standbys"], match="ip length > 4096")
    for block_index in range(REFUSED_WRITE_COUNT):
        send_write(writer, 2 * block_index, 3)
    time.sleep(1.5)
    fleet.set_cut("g0", ["g0"], [replica_a, replica_c], match="ip length > 4096")
    send_write(writer, BLOCK_INDEX, 2)
    time.sleep(0.1)
    crash_gateway(fleet, "g0")

    fleet.set_cut("g1_c", ["g1"], [replica_c, *pool["standbys"]])
    fleet.set_cut("g1_b", ["g1"], [replica_b], is_one_way=True, match="ip length > 4096")
    if os.environ.get("CONTROL") != "1":
        rewriter.send_request(READ, 0, BLOCK_SIZE)
    time.sleep(2)
    crash_gateway(fleet, "g1")
    for key in list(fleet.cuts):
        fleet.set_cut(key)
    holders = fleet.scan_disks([replica_a, replica_b, replica_c])[1]
    refused_count = sum(versions.get(3) == {replica_c} for versions in holders.values())
    log_message(f"refused_count={refused_count} holders={holders[0, BLOCK_INDEX]}")
    assert refused_count >= CONCURRENT_RANGE_COUNT, "A and B are not full"

    assert reader.run_request(READ, (BLOCK_INDEX + 1) * BLOCK_SIZE, BLOCK_SIZE)[0] == 0, "g2 opened no epoch"
    write_ids = []
    for name in (replica_a, replica_b) * 2:
        fleet.set_paused([name], True)
        time.sleep(0.05)
        write_ids.append(read_block(reader))
        fleet.set_paused([name], False)
        time.sleep(0.05)
    log_message("sequential reads, with A, B, A and B paused, return the writes", write_ids)
    return write_ids


def run_test():
    write_ids = record_reads()
    return 0 if None not in write_ids and write_ids == sorted(write_ids) else 1


if __name__ == "__main__":
    run_in_namespaces(run_test)
