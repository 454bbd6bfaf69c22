"""Usage: abandoned_http_changes_block_api.py BINARY

HTTP clients send 600 changes, one after the other, and each closes its connection before the response. There is no
fault, and at most one client connection is open at a time. Five seconds later, the script requests the pool list.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 waits for each response.
Exit code: 1 if the gateway refuses that request, 0 if it answers, 2 on a set-up error.
"""

import contextlib
import http.client
import os
import time

from control_support import HttpApi
from loopback_fleet import log_message
from replication_support import IS_CONTROL, TrackedFleet, run_main

REQUEST_COUNT = 600


def run_test():
    fleet = TrackedFleet(3, 1, capacity="256MiB")
    fleet.create_pool("p", 32, volume_mib=1)
    api = HttpApi(fleet, 50)
    for _ in range(REQUEST_COUNT):
        connection = http.client.HTTPConnection("127.0.0.1", api.port, timeout=30)
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            connection.request("PUT", "/api/v1/pools/p/volumes/v", '{"size_bytes": 1048576}', api.headers)
            if IS_CONTROL:
                connection.getresponse().read()
        time.sleep(0.005)
    time.sleep(5)
    log_message("file descriptors of the gateway:", len(os.listdir(f"/proc/{fleet.processes['api'].pid}/fd")))
    try:
        result = api.send_request("GET", "/pools")[0]
    except ConnectionError as error:
        result = repr(error)
    log_message("GET /pools:", result)
    return result == 200


if __name__ == "__main__":
    run_main(run_test)
