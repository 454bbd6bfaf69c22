"""Usage: abandoned_http_change_not_audited.py BINARY

An HTTP client sends `DELETE /api/v1/pools/p/volumes/NAME?force=true`, and closes its connection before the response,
after a delay that grows with each of up to 60 volumes. There is no fault. Each deletion that took effect must be in the
gateway's audit log, which alone has the address of the HTTP client.

Environment: BASE_PORT, DISK_ROOT. CONTROL=1 waits for each response.
Exit code: 1 if a volume was deleted without such a line, 0 otherwise, 2 on a set-up error.
"""

import http.client
import time

from control_support import HttpApi
from loopback_fleet import log_message
from replication_support import IS_CONTROL, TrackedFleet, require_condition, run_main

VOLUME_COUNT = 60


def run_test():
    fleet = TrackedFleet(3, 1, capacity="256MiB")
    fleet.create_pool("p", 128, volume_mib=1)
    api = HttpApi(fleet, 50)
    paths = [f"/pools/p/volumes/v{index}" for index in range(VOLUME_COUNT)]
    for index, path in enumerate(paths):
        require_condition(api.send_request("PUT", path, {"size_bytes": 4096})[0] == 201, f"PUT {path} failed")
        connection = http.client.HTTPConnection("127.0.0.1", api.port, timeout=30)
        connection.request("DELETE", f"/api/v1{path}?force=true", headers=api.headers)
        if IS_CONTROL:
            connection.getresponse().read()
        time.sleep(0.0001 * 1.12**index)
        connection.close()
    time.sleep(3)
    deleted_paths = [path for path in paths if api.send_request("GET", path)[0] == 404]
    require_condition(deleted_paths, "no deletion took effect")
    unlogged_paths = [path for path in deleted_paths if not fleet.get_log_lines("api", f"DELETE /api/v1{path}?")]
    log_message(
        f"{len(deleted_paths)} volumes were deleted, {len(unlogged_paths)} without an audit line of the gateway"
    )
    return not unlogged_paths


if __name__ == "__main__":
    run_main(run_test)
