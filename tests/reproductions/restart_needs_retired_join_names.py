"""A server restarts with no live join address. Usage: SCRIPT BINARY. Needs root.

As in install.md, the servers listen on 0.0.0.0 and `--join` has three host names. Those hosts are drained and removed,
and their names are deleted. Then the other servers restart. CONTROL=1 keeps the names of the retired hosts.
"""

import os
import signal

from namespace_fleet import WORK_DIRECTORY, Cluster, run_shell, run_test, wait_until


def write_hosts_file(text):
    with open(f"{WORK_DIRECTORY}/hosts", "w") as hosts_file:
        hosts_file.write("127.0.0.1 localhost\n" + text)


def test_restart():
    write_hosts_file("".join(f"10.9.0.{10 + index} storage-{index}\n" for index in range(3)))
    run_shell(
        f"echo 'hosts: files' > {WORK_DIRECTORY}/nsswitch.conf && mount --bind {WORK_DIRECTORY}/hosts /etc/hosts && "
        f"mount --bind {WORK_DIRECTORY}/nsswitch.conf /etc/nsswitch.conf"
    )
    os.environ["FEDPOOL_JOIN"] = ",".join(f"storage-{index}:17000" for index in range(3))
    cluster = Cluster(7, 7, overrides={f"s{index}": {"listen": "0.0.0.0:17000"} for index in range(7)})
    volume = cluster.create_volume("p", 16)
    server_environment = {"FEDPOOL_JOIN": os.environ["FEDPOOL_JOIN"]}
    os.environ["FEDPOOL_JOIN"] = "10.9.0.16:17000"
    cluster.run_command("server drain s0 s1 s2 --wait")
    cluster.run_command("server remove s0 s1 s2")
    cluster.kill_processes("s0", "s1", "s2")
    if os.environ.get("CONTROL") != "1":
        write_hosts_file("")
    names = ["s3", "s4", "s5"]
    cluster.kill_processes(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_server(name, environment=server_environment)
    wait_until(
        lambda: all(cluster.get_servers().get(name, {}).get("state") == "up" for name in names), 45, f"{names} are up"
    )
    cluster.show_log("s3", 1)
    volume.verify_volume()


run_test(test_restart)
