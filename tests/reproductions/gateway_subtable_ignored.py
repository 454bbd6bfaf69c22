"""A table that no command reads is an error in the configuration file.

The file has `[gateway.main]`, by analogy with `[server.disk0]`. CONTROL=1 has the key in `[gateway]`.
"""

import os
import time

from loopback_fleet import log_message
from operator_support import IS_CONTROL, OperatorFleet, run_main


def main():
    fleet = OperatorFleet(1, 1)
    config_path = f"{fleet.directory}/fedpool.toml"
    with open(config_path, "w") as config_file:
        config_file.write('[gateway]\nnbd-socket = "nbd.sock"\n')
        config_file.write(("" if IS_CONTROL else "[gateway.main]\n") + 'nbd-socket-group = "root"\n')
    fleet.start_process("gateway", "gateway", "run", "--config", config_path)
    time.sleep(3)
    exit_code = fleet.processes["gateway"].poll()
    if exit_code is not None:
        log_message(f"the gateway exited with code {exit_code}")
        return 0 if exit_code == 2 else 2
    mode = os.stat(f"{fleet.directory}/nbd.sock").st_mode & 0o777
    log_message(f"the gateway runs, and its socket has mode {mode:o}")
    return int(mode != 0o660)


run_main(main)
