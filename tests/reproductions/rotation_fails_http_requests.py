"""A rotation of the cluster secret fails no request. Usage: SCRIPT BINARY.

Clients poll the HTTP API of a gateway while the secret is rotated, up to 12 times. There is no fault. No request may
fail, and the pool may not be reported as without a manager. CONTROL=1 omits the rotations.
"""

import collections
import concurrent.futures
import threading
import time

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, wait_until

PATHS = ["/servers/r1s0/drain", "/pools/db", "/pools/db"] * 4


def run_test():
    fleet = Fleet(4, 1)
    fleet.create_pool("db", 16)
    assert fleet.wait_until_healthy(["db"], 60), "pool db is not healthy"
    gateway = Gateway(fleet, "host-7", 0)
    failures, stop_event = collections.Counter(), threading.Event()

    def poll_path(path):
        while not stop_event.is_set():
            status_code, document = gateway.send_request("GET", "/api/v1" + path)
            if status_code != 200:
                failures[f"GET {path}: {status_code} {document}"] += 1
            elif path == "/pools/db" and document["manager"] is None:
                failures[f"GET {path}: {document['state']} {document['reasons']}"] += 1

    with concurrent.futures.ThreadPoolExecutor(len(PATHS)) as executor:
        futures = [executor.submit(poll_path, path) for path in PATHS]
        try:
            for _ in range(36):
                assert IS_CONTROL or wait_until(lambda: fleet.run_command("secret", "rotate").returncode == 0, 20), (
                    "a step is refused"
                )
                time.sleep(2)
                gateway.token = gateway.get_token()
                if failures:
                    break
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    return [f"{count} times: {text}" for text, count in failures.items()]


run_main(run_test)
