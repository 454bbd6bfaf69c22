"""`pool create` of a pool that fits fails when one of six racks has just become silent.

Each trial pauses one rack and starts 24 creations of tiny pools at the same time. All must succeed.
CONTROL=1 omits the pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from control_support import IS_CONTROL, check_condition, run_test
from loopback_fleet import Fleet, count_values


def test_creation_fails_in_rack_outage():
    fleet = Fleet(rack_count=6, servers_per_rack=8, capacity="256MiB")
    fleet.environment["FEDPOOL_JOIN"] = f"127.0.0.1:{fleet.ports['r0s0']}"
    paused_servers = [] if IS_CONTROL else fleet.get_rack_servers(5)
    for trial in range(7):
        time.sleep(8)

        def create_pool(index):
            result = fleet.run_command(
                "pool", "create", f"p{trial}-{index}", "--capacity", "4MiB", "--iops", 100, "--p99", "500ms"
            )
            return "ok" if result.returncode == 0 else result.stderr.strip()

        fleet.send_signal(paused_servers, signal.SIGSTOP)
        with ThreadPoolExecutor(24) as executor:
            results = count_values(executor.map(create_pool, range(24)))
        fleet.send_signal(paused_servers, signal.SIGCONT)
        if not check_condition(results == {"ok": 24}, f"trial {trial}: every creation succeeds: {results}"):
            return


run_test(test_creation_fails_in_rack_outage)
