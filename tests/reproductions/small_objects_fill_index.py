"""A pool gets ENOSPC within its capacity if a disk holds more than one object per 64 KiB.

One server of 32 MiB stores 1,000 volumes of 4 KiB. Each write must succeed. CONTROL=1 writes a tenth of the volumes.
"""

from control_support import HttpApi, connect_export
from loopback_fleet import log_message, send_requests
from replication_support import IS_CONTROL, TrackedFleet, run_main


def main():
    fleet = TrackedFleet(1, 1, capacity="32MiB")
    api = HttpApi(fleet, 20)
    fleet.create_pool("p", 16, iops=100, copies=1, volume_mib=1)
    for index in range(100 if IS_CONTROL else 1000):
        if api.send_request("PUT", f"/pools/p/volumes/v{index}", {"size_bytes": 4096})[0] >= 300:
            log_message(f"volume {index} is refused")
            break
        results = send_requests(connect_export(api.socket_path, f"p/v{index}"), "write", 1, [0])
        if results != {0: "ok"}:
            log_message(f"the write to volume {index} gave {results}")
            return False
    return True


run_main(main)
