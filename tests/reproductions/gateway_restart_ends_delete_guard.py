"""After SIGTERM of a gateway, `volume delete` without --force deletes the volume of a client that never detached.

A gateway with default flags serves an idle qemu-io with reconnect-delay, and four busy volumes of another pool. It
gets SIGTERM. The deletion of the idle volume must be refused for 30 s. CONTROL=1 leaves the other volumes idle.
"""

import os
import signal
import subprocess

from namespace_fleet import WORK_DIRECTORY, Cluster, Volume, check_condition, log_message, run_test, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
BUSY_VOLUME_COUNT = 4  # The highest default of --threads.


def test_delete_guard():
    cluster = Cluster(server_count=3, rack_count=3, iops=20000)
    cluster.create_volume("p", size_mib=8, is_filled=False)
    export_name = cluster.get_json("volume show p/v", None)["export"]
    options = f"driver=nbd,path={WORK_DIRECTORY}/g0.sock,export={export_name},reconnect-delay=5"
    guest = subprocess.Popen(
        ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
    )
    guest.stdin.write("write -P 7 0 1M\n")
    assert "wrote" in guest.stdout.readline(), "the write of qemu-io failed"
    cluster.run_command("pool create other --capacity 64MiB --iops 2000 --p99 100ms")
    volumes = [Volume(cluster, f"other/v{index}", 4) for index in range(BUSY_VOLUME_COUNT)]
    clients = []
    for volume in volumes:
        cluster.run_command(f"volume create {volume.name} --size 4MiB")
        clients.append(volume.open_client())
        if not IS_CONTROL:
            volume.start_load(rate=200, thread_count=1)
    assert wait_until(lambda: cluster.get_json("volume show p/v", {}).get("attachments"), 30), "p/v is not attached"

    cluster.kill_processes("g0", signal_number=signal.SIGTERM)
    cluster.start_gateway("g0")
    result = cluster.show_command("volume delete p/v")
    check_condition(result.returncode != 0, "the deletion without --force is refused")
    log_message("qemu-io:", guest.communicate("read -P 7 0 1M\n", timeout=60)[0])


if __name__ == "__main__":
    run_test(test_delete_guard)
