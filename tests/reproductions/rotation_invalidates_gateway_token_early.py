"""A rotation fails no request: an HTTP token stays valid until step 3. Usage: SCRIPT BINARY.

A gateway has a gateway credential, as install.md advises. After step 2 the operator installs its new credential, while
a scraper still has the previous token. CONTROL=1 gives the gateway the cluster secret instead.
"""

import time

from access_support import IS_CONTROL, Gateway, issue_gateway_credential, run_main
from loopback_fleet import Fleet, wait_until


def run_test():
    fleet = Fleet(3, 1)
    gateway = Gateway(fleet, "host-7", 0, None if IS_CONTROL else issue_gateway_credential(fleet, "host-7"))
    assert gateway.send_request("GET", "/metrics")[0] == 200, "the scrape fails before the rotation"
    for _ in range(2):
        assert wait_until(lambda: fleet.run_command("secret", "rotate").returncode == 0, 20), "a step is refused"
        time.sleep(2)
    issue_gateway_credential(fleet, "host-7")
    time.sleep(3)
    status_code, _ = gateway.send_request("GET", "/metrics")
    return [] if status_code == 200 else [f"before step 3, the previous token gets status_code={status_code}"]


run_main(run_test)
