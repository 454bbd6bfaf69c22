import os
import signal
import time

from namespace_fleet import WORK_DIRECTORY, Cluster, check_condition, log_message, run_shell, run_test


def test_enlarged_device():
    """A server's block device grows from 128 to 256 MiB. Expected: it restarts with unchanged flags."""
    image_path = f"{WORK_DIRECTORY}/s0.img"
    device = run_shell(f"truncate -s 128M {image_path} && losetup --find --show {image_path}")
    # Detaching an open loop device defers the detach until its last close.
    os.open(device, os.O_RDONLY)
    run_shell(f"losetup --detach {device}")
    cluster = Cluster(
        3,
        3,
        capacity_mib=128,
        overrides={"s0": {"device": device, "capacity": None, "emulate_device": None, "slowdown_file": None}},
    )
    volume = cluster.create_volume("p", 16)
    run_shell(f"truncate -s 256M {image_path} && losetup --set-capacity {device}")
    volume.fill_volume()
    cluster.kill_processes("s0", signal_number=signal.SIGTERM)
    cluster.start_server("s0")
    time.sleep(3)
    log_message(run_shell(f"tail -n 1 {cluster.log_directory}/s0.log"))
    exit_code = cluster.processes["s0"].poll()
    check_condition(exit_code is None, f"s0 runs after the restart: exit_code={exit_code}")
    volume.verify_volume()


run_test(test_enlarged_device)
