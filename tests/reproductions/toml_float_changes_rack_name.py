"""`rack = 3.1` in the configuration file means the rack `3.1`, as `--rack 3.1` does, or is refused.

CONTROL=1 quotes the value.
"""

from loopback_fleet import log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(3, 1)
    config_path = f"{fleet.directory}/fedpool.toml"
    with open(config_path, "w") as config_file:
        config_file.write('[server]\nrack = "3.1"\n' if IS_CONTROL else "[server]\nrack = 3.1\n")
    fleet.start_process(
        "new",
        "server",
        "run",
        "--config",
        config_path,
        "--name",
        "new",
        "--listen",
        f"127.0.0.1:{fleet.base_port + 3}",
        "--data-dir",
        f"{fleet.directory}/new",
        "--capacity",
        "16MiB",
        "--iops",
        "1000",
        "--bandwidth",
        "100MiB/s",
        "--latency",
        "1ms",
        "--busy-poll",
        "0",
    )
    if wait_until(lambda: fleet.processes["new"].poll() is not None, 3):
        return int(fleet.processes["new"].returncode != 2)
    assert fleet.wait_until_up(["new"]), "the new server is not up"
    rack = next(server["rack"] for server in fleet.list_servers() if server["name"] == "new")
    log_message(f"rack={rack}")
    return int(rack != "3.1")


run_main(main)
