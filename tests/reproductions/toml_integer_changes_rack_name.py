"""`rack = 1_10` in the configuration file means the rack `1_10`, as `--rack 1_10` does, or is refused.

Usage: SCRIPT BINARY. CONTROL=1 quotes the value.
"""

from loopback_fleet import log_message, wait_until
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(3, 1)
    config_path = f"{fleet.directory}/fedpool.toml"
    value = '"1_10"' if IS_CONTROL else "1_10"
    with open(config_path, "w") as config_file:
        config_file.write(
            f'[server]\nrack = {value}\nname = "new"\nlisten = "127.0.0.1:{fleet.base_port + 3}"\ndata-dir = "new"\n'
            'capacity = "16MiB"\niops = 1000\nbandwidth = "100MiB/s"\nlatency = "1ms"\n'
        )
    fleet.start_process("new", "server", "run", "--config", config_path)
    if wait_until(lambda: fleet.processes["new"].poll() is not None, 3):
        return int(fleet.processes["new"].returncode != 2)
    assert fleet.wait_until_up(["new"]), "the new server is not up"
    rack = next(server["rack"] for server in fleet.list_servers() if server["name"] == "new")
    log_message(f"rack={rack}")
    return int(rack != "1_10")


run_main(main)
