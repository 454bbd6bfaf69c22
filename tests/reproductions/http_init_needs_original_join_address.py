"""Any gateway answers for the whole cluster, and PUT /api/v1/cluster is idempotent.

A gateway has one join address, whose server dies. GET /api/v1/cluster still works through the other servers. A repeated
PUT /api/v1/cluster, which a provisioning tool sends in each run, must return 200.
CONTROL=1 kills another server.
Usage: http_init_needs_original_join_address.py BINARY. Exit code 1 if the PUT fails, 0 if not, 2 on a set-up error.
"""

import time

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, wait_until


def run_test():
    fleet = Fleet(4, 2, capacity="256MiB")
    gateway = Gateway(fleet, "g0", 0, flags=["--join", f"127.0.0.1:{fleet.ports['r0s0']}"])
    assert gateway.send_request("PUT", "/api/v1/cluster")[0] == 200, "the first PUT failed"
    time.sleep(6)
    fleet.stop_processes(["r1s0" if IS_CONTROL else "r0s0"])
    time.sleep(5)
    assert wait_until(lambda: gateway.send_request("GET", "/api/v1/cluster")[0] == 200, 30), "the GET failed"
    status_code, document = gateway.send_request("PUT", "/api/v1/cluster")
    return [] if status_code == 200 else [f"PUT /api/v1/cluster: status_code={status_code} {document}"]


run_main(run_test)
