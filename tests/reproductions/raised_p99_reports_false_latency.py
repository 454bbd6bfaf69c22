"""After `pool set --p99`, the status does not claim that requests exceeded a latency that none reached.

The p99 is raised, which is the documented remedy for a missed one. CONTROL=1 has the higher target from the start.
"""

import re
import time

from loopback_fleet import connect_volume, log_message, send_requests
from operator_support import BLOCK_BYTES, IS_CONTROL, OperatorFleet, run_main


def send_load(handle, duration_s):
    """Returns the longest duration of a batch of requests in seconds."""
    longest_s, deadline = 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        results = send_requests(handle, "write", 1, range(0, 32 * BLOCK_BYTES, BLOCK_BYTES))
        assert set(results.values()) == {"ok"}, "a write failed"
        longest_s = max(longest_s, time.monotonic() - start_time)
        time.sleep(0.1)
    return longest_s


def main():
    fleet = OperatorFleet(3, 1)
    fleet.create_pool("p", 32)
    fleet.run_command("pool", "set", "p", "--p99", "10s" if IS_CONTROL else "50us", check=True)
    handle = connect_volume(fleet.start_gateway("gateway"), "p")
    longest_s = send_load(handle, 8)
    fleet.log_command("pool", "set", "p", "--p99", "10s")
    false_reasons = []
    for _ in range(5):
        longest_s = max(longest_s, send_load(handle, 3))
        false_reasons += [text for text in fleet.get_pool("p")["reasons"] if re.search("took over 10 s", text)]
    log_message(f"the slowest request took at most {longest_s:.3f} s; reasons: {false_reasons}")
    assert longest_s < 10, "a request took over 10 s"
    return int(bool(false_reasons))


run_main(main)
