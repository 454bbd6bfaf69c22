"""A rotation step is refused while a running server lacks the previous one. Usage: SCRIPT BINARY. Needs root.

Three servers in three racks. The administration host cannot reach s2, so the secret file is not copied there either.
The other servers and the gateway reach s2, and their gossip says that it runs without step 1. The operator asks for
step 2. CONTROL=1 sets no firewall rule; s2 still keeps its old file.
"""

import os
import shutil
import signal
import time

from namespace_fleet import WORK_DIRECTORY, Cluster, check_condition, run_test


def test_rotation():
    cluster = Cluster(3, 3)
    cluster.kill_processes("s2", signal_number=signal.SIGTERM)
    cluster.start_server("s2", secret_file=shutil.copy(f"{WORK_DIRECTORY}/secret", f"{WORK_DIRECTORY}/s2.secret"))
    time.sleep(3)
    volume = cluster.create_volume("p", size_mib=16)
    cluster.wait_until_healthy()
    if os.environ.get("CONTROL") != "1":
        cluster.set_firewall("s2", input_rules=["ip saddr 10.9.0.1 drop"])
    volume.start_load()
    cluster.show_command("secret rotate")
    time.sleep(5)
    result = cluster.show_command("secret rotate")
    check_condition(result.returncode != 0, "step 2 is refused while s2 runs without step 1")
    time.sleep(10)
    volume.stop_load()


run_test(test_rotation)
