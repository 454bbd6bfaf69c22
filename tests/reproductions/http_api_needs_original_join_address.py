"""A gateway that still reaches the cluster must keep serving /metrics after its join servers are retired.

Usage: SCRIPT BINARY. With CONTROL=1, one of the four join servers stays.
"""

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message, wait_until

PATHS = ("/api/v1/pools", "/metrics", "/metrics/servers", "/api/v1/cluster", "/api/v1/servers")


def run_test():
    fleet = Fleet(4, 3)
    fleet.create_pool("db", 64, iops=400)
    gateway = Gateway(fleet, "g0", 0)
    fleet.environment["FEDPOOL_JOIN"] = ",".join(f"127.0.0.1:{port}" for port in fleet.ports.values())
    for name in fleet.servers[: 3 if IS_CONTROL else 4]:
        fleet.run_command("server", "drain", name, "--wait", check=True)
        assert gateway.send_request("GET", "/metrics")[0] == 200, f"GET /metrics failed before the removal of {name}"
        fleet.run_command("server", "remove", name, check=True)
        assert wait_until(lambda: fleet.processes[name].poll() is not None, 40), (
            f"the removed server {name} did not exit"
        )
    status_codes = {path: gateway.send_request("GET", path)[0] for path in PATHS}
    log_message(status_codes)
    return [f"GET {path} returned {status_code}" for path, status_code in status_codes.items() if status_code != 200]


run_main(run_test)
