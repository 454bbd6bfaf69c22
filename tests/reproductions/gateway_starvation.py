"""Promise 4: without any fault, gateways that read one volume starve each other until a read fails with EIO.

Optional arguments: the gateway count (4) and the duration in seconds (60). Fails on an error or a read above 5 s.
"""

import sys
import threading
import time

import nbd

from loopback_fleet import Fleet, connect_volume, count_values, describe_pool, log_message, send_requests

gateway_count = int(sys.argv[2]) if sys.argv[2:] else 4
duration_s = int(sys.argv[3]) if sys.argv[3:] else 60
fleet = Fleet(rack_count=6, servers_per_rack=2)
socket_paths = [fleet.start_gateway(f"g{index}") for index in range(gateway_count)]
fleet.create_pool("p", 32, iops=20000)
handles = [connect_volume(path, "p") for path in socket_paths]
assert send_requests(handles[0], "write", 1, [0]) == {0: "ok"}
latencies, errors = [], []
deadline = time.monotonic() + duration_s


def read_block_repeatedly(handle):
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        try:
            handle.pread(4096, 0)
        except nbd.Error as error:
            errors.append(error.errno)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.01)


threads = [threading.Thread(target=read_block_repeatedly, args=(handle,)) for handle in handles]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
log_message(describe_pool(fleet, "p"))
log_message(
    f"expected: no error and no read above 5 s; got: {len(latencies)} reads, errors={count_values(errors)}, "
    f"{sum(latency > 1 for latency in latencies)} above 1 s, longest {max(latencies):.1f} s"
)
sys.exit(1 if errors or max(latencies) > 5 else 0)
