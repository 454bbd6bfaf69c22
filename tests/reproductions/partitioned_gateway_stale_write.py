"""A write of a closed connection never replaces a later acknowledged write.

A TLS client keeps 16 writes of 1 MiB in flight. One firewall change cuts its gateway's host off from all other hosts
for about 10 s. The client times out after 3 s, closes its socket without NBD_CMD_DISC, resends the unanswered writes
through a second gateway, and then overwrites the ranges of the last four. After the partition heals, those ranges must
keep the newer, acknowledged contents.
CONTROL=1 cuts the gateway off from the servers only, so that it receives the client's FIN.
Usage (as root): partitioned_gateway_stale_write.py BINARY. Exit code 1 after a rollback, 0 without one, 2 on a set-up
error.
"""

import gc
import os
import time

import nbd

from namespace_fleet import MIB, WORK_DIRECTORY, Cluster, check_condition, log_message, run_test

ROUND_COUNT = 4
QUEUE_DEPTH = 16
RANGE_COUNT = 32
CLIENT_TIMEOUT_S = 3
PARTITION_DURATION_S = 10
KEY_PATH = WORK_DIRECTORY + "/keys.psk"


def connect_tls(host):
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_username("p+host")
    handle.set_tls_psk_file(KEY_PATH)
    handle.set_export_name("p/v")
    handle.connect_tcp(host, "10809")
    return handle


def make_payload(label):
    return label.encode().ljust(4096, b".") * (MIB // 4096)


def write_until_timeout(handle, round_index, start_partition):
    """Writes at QUEUE_DEPTH and calls `start_partition` after 1 s. Returns the unanswered (offset, label) and that
    time."""
    unanswered, sequence, partition_time, start_time = {}, 0, None, time.monotonic()
    while partition_time is None or time.monotonic() < partition_time + CLIENT_TIMEOUT_S:
        offset = sequence % RANGE_COUNT * MIB
        if len(unanswered) < QUEUE_DEPTH and offset not in unanswered:
            unanswered[offset] = f"OLD {round_index} {sequence}"
            sequence += 1
            handle.aio_pwrite(
                nbd.Buffer.from_bytearray(bytearray(make_payload(unanswered[offset]))),
                offset,
                lambda error, offset=offset: (error.value or unanswered.pop(offset), 1)[1],
            )
            continue
        handle.poll(20)
        if partition_time is None and time.monotonic() > start_time + 1:
            start_partition()
            partition_time = time.monotonic()
    return list(unanswered.items()), partition_time


def test_partition():
    listen_flags = ("--nbd-listen", "0.0.0.0:10809")
    cluster = Cluster(server_count=4, rack_count=4, gateway_options={"arguments": (*listen_flags, "--name", "g0")})
    cluster.start_gateway("g1", arguments=(*listen_flags, "--name", "g1"))
    cluster.create_volume("p", size_mib=48, iops=1000, is_filled=False)
    with open(KEY_PATH, "w") as key_file:
        key_file.write(cluster.run_command("credential issue p/host").stdout)
    input_rules, output_rules = ["drop"], ["drop"]
    if os.environ.get("CONTROL") == "1":
        input_rules, output_rules = ["ip saddr != 10.9.0.1 drop"], ["ip daddr != 10.9.0.1 drop"]
    for round_index in range(ROUND_COUNT):
        handle = connect_tls(cluster.addresses["g0"])
        unanswered, partition_time = write_until_timeout(
            handle, round_index, lambda: cluster.set_firewall("g0", input_rules, output_rules)
        )
        del handle  # nbd_close() closes the socket and sends no NBD_CMD_DISC.
        gc.collect()

        handle = connect_tls(cluster.addresses["g1"])
        for offset, label in unanswered:
            handle.pwrite(make_payload(label), offset)
        offsets = [offset for offset, _ in unanswered[-4:]]
        for offset in offsets:
            handle.pwrite(make_payload(f"NEW {round_index}"), offset)

        def count_stale_blocks():
            return sum(MIB // 4096 - handle.pread(MIB, offset).count(b"NEW") for offset in offsets)

        assert count_stale_blocks() == 0, "the acknowledged writes are not readable"
        time.sleep(max(0, partition_time + PARTITION_DURATION_S - time.monotonic()))
        cluster.set_firewall("g0")
        log_message(f"the partition healed after {time.monotonic() - partition_time:.1f} s")
        time.sleep(12)
        stale_block_count = count_stale_blocks()
        if not check_condition(
            stale_block_count == 0,
            f"round {round_index}: acknowledged blocks keep their contents "
            f"(stale_block_count={stale_block_count} of {len(offsets) * MIB // 4096})",
        ):
            return


run_test(test_partition)
