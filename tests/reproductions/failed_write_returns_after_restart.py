"""A failed write must not take effect after later reads have returned the previous contents.

Three servers hold three copies. A write of one block reaches only A and fails. With A down, reads return the previous
value. All processes then restart (no reboot, no damaged disk), and A and B return before C.
Needs root. With CONTROL=1, B is not restarted the second time.
"""

import os
import threading
import time

import nbd

from namespace_fleet import BLOCK_SIZE, MIB, WORK_DIRECTORY, Cluster, check_condition, log_message, run_test, wait_until

TEST_OFFSET, LARGE_OFFSET = 0, 8 * MIB
ACKNOWLEDGED_VALUE, FAILED_VALUE = b"A", b"F"


def connect_volume():
    handle = nbd.NBD()
    handle.set_export_name("db/v")
    handle.connect_unix(f"{WORK_DIRECTORY}/g0.sock")
    return handle


def read_value(handle):
    try:
        return bytes(handle.pread(BLOCK_SIZE, TEST_OFFSET)[:1])
    except nbd.Error as error:
        return error.errno


def start_write(data, offset):
    """Writes on a connection of its own. Returns a dict whose key "result" is set on completion."""
    handle, outcome = connect_volume(), {}

    def send_write():
        try:
            outcome["result"] = handle.pwrite(data, offset) or "ok"
        except nbd.Error as error:
            outcome["result"] = error.errno

    threading.Thread(target=send_write, daemon=True).start()
    return outcome


def test_failed_write():
    overrides = {
        name: {"allocation": "sparse", "bandwidth": bandwidth}
        for name, bandwidth in (("s0", "1GiB/s"), ("s1", "512KiB/s"), ("s2", "512KiB/s"))
    }
    cluster = Cluster(3, 3, capacity_mib=64 * 1024, iops=100000, overrides=overrides)
    cluster.create_volume("db", 512, iops=10, is_filled=False, p99="1s")
    cluster.wait_until_healthy()
    assert cluster.get_pool("db")["shard_count"] == 1, "the pool must have one shard"
    server_a, server_b, server_c = "s0", "s1", "s2"
    handle = connect_volume()
    handle.pwrite(b"0" * BLOCK_SIZE, TEST_OFFSET)
    time.sleep(3)
    # This write uses up the budget, so the large write has a low priority on the slow B and C, and small writes
    # overtake it.
    handle.pwrite(b"0" * 176 * 1024, LARGE_OFFSET)
    # The large write is still in progress when the failing write is sent, and so holds back that write's watermark.
    large_write = start_write(b"L" * (MIB // 2), LARGE_OFFSET)
    time.sleep(0.03)
    handle.pwrite(ACKNOWLEDGED_VALUE * BLOCK_SIZE, TEST_OFFSET)
    log_message(f"acknowledged {ACKNOWLEDGED_VALUE}; large_write={large_write}")
    cluster.set_firewall(
        "g0", output_rules=[f"ip daddr {cluster.addresses[name]} ip length > 200 drop" for name in (server_b, server_c)]
    )
    failing_write = start_write(FAILED_VALUE * BLOCK_SIZE, TEST_OFFSET)
    time.sleep(0.2)
    assert not large_write, "the large write has completed too early"
    assert wait_until(lambda: large_write, 10, interval_s=0.01) == {"result": "ok"}, f"large_write={large_write}"
    log_message("the large write is acknowledged")
    cluster.kill_processes(server_a, server_b, server_c)
    assert wait_until(lambda: failing_write, 40) == {"result": "EIO"}, f"failing_write={failing_write}"
    cluster.set_firewall("g0")
    for name in (server_b, server_c):
        cluster.start_server(name)
    time.sleep(5)
    first_value = read_value(handle)
    log_message(f"the write of {FAILED_VALUE} has failed; with A down, the block reads {first_value}")
    assert first_value in (ACKNOWLEDGED_VALUE, FAILED_VALUE), "the first read failed"

    restarted_servers = [] if os.environ.get("CONTROL") == "1" else [server_b]
    cluster.kill_processes("g0", server_c, *restarted_servers)
    for name in (server_a, *restarted_servers):
        cluster.start_server(name)
    os.unlink(f"{WORK_DIRECTORY}/g0.sock")
    cluster.start_gateway("g0")
    time.sleep(5)
    handle = connect_volume()
    value = read_value(handle)
    check_condition(value == first_value, f"with C down, the block reads {first_value} (got {value})")
    cluster.start_server(server_c)
    cluster.wait_until_healthy(40)
    value = read_value(handle)
    check_condition(value == first_value, f"with all servers up, the block reads {first_value} (got {value})")


run_test(test_failed_write)
