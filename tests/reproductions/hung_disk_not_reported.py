import re
import time

from namespace_fleet import CLEANUPS, WORK_DIRECTORY, Cluster, check_condition, run_shell, run_test, wait_until


def check_server_is_reported(cluster, name):
    output = cluster.show_command("server list").stdout + cluster.show_command("cluster status").stdout
    cluster.show_log(name, 3)
    state = cluster.get_servers()[name]["state"]
    check_condition(
        state != "up" or re.search("slow|hung|stall|unresponsive", output, re.IGNORECASE),
        f"`server list` or `cluster status` reports the disk of {name}: state={state}",
    )


def test_hung_disk_is_reported():
    """Writes to the disk of s3 block indefinitely. Expected: `server list` or `cluster status` reports it."""
    image_path, directory = f"{WORK_DIRECTORY}/s3.img", f"{WORK_DIRECTORY}/s3"
    run_shell(
        f"truncate -s 200M {image_path} && mkfs.ext4 -q -b 4096 {image_path} && mkdir {directory} && mount -o "
        f"loop {image_path} {directory}"
    )
    cluster = Cluster(5, 5, capacity_mib=128, overrides={"s3": {"emulate_device": None, "slowdown_file": None}})
    volume = cluster.create_volume("p", 96, 2000)
    assert cluster.get_servers()["s3"]["granted"]["capacity_bytes"] > 0, "expected a replica on s3"
    volume.start_load(200)
    time.sleep(3)
    CLEANUPS.append(lambda: run_shell(f"fsfreeze --unfreeze {directory}", check=False))
    run_shell(f"fsfreeze --freeze {directory}")
    wait_until(lambda: "s3" not in (cluster.get_pool("p")["members"] or ["s3"]), 60, "the replicas leave s3", 2)
    time.sleep(75)
    check_server_is_reported(cluster, "s3")
    cluster.show_command("server drain s3 --wait", 20)
    cluster.show_command("server remove s3", 20)
    volume.stop_load()
    volume.verify_volume()


run_test(test_hung_disk_is_reported)
