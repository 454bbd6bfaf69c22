import os
import signal
import socket
import time

from namespace_fleet import WORK_DIRECTORY, Cluster, check_condition, run_shell, run_test


def test_dns_outage_at_start():
    """A server with --listen 0.0.0.0 restarts while no --join name resolves. Expected: it rejoins once they resolve."""
    hosts_path = f"{WORK_DIRECTORY}/hosts"
    entries = "".join(f"10.9.0.{10 + index} storage-{index}\n" for index in range(3))
    if os.environ.get("HOST_NAME_RESOLVES"):
        entries += f"10.9.0.14 {socket.gethostname()}\n"

    def write_hosts_file(text):
        with open(hosts_path, "w") as hosts_file:
            hosts_file.write("127.0.0.1 localhost\n" + text)

    write_hosts_file(entries)
    run_shell(
        f"echo 'hosts: files' > {WORK_DIRECTORY}/nsswitch.conf && mount --bind {hosts_path} /etc/hosts && "
        f"mount --bind {WORK_DIRECTORY}/nsswitch.conf /etc/nsswitch.conf"
    )
    os.environ["FEDPOOL_JOIN"] = ",".join(f"storage-{index}:17000" for index in range(3))
    cluster = Cluster(5, 5, overrides={f"s{index}": {"listen": "0.0.0.0:17000"} for index in range(5)})
    cluster.create_volume("p", 16).start_load()
    write_hosts_file("")
    cluster.kill_processes("s4", signal_number=signal.SIGTERM)
    cluster.start_server("s4")
    time.sleep(3)
    write_hosts_file(entries)
    time.sleep(60)
    cluster.show_command("server list")
    cluster.show_log("s4", 2)
    server = cluster.get_servers()["s4"]
    check_condition(
        server["state"] == "up",
        f"s4 is up 60 s after the names resolve again: state={server['state']}, address={server['address']}",
    )
    cluster.verify_cluster()


run_test(test_dns_outage_at_start)
