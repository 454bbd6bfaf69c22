"""Any gateway answers for the whole cluster, and a request that returns 503 can be repeated.

No process or link fails. DELETE /api/v1/gateways/g0/credential is sent to the HTTP API of g0, which has the cluster
secret. It must either succeed, possibly after repetitions, or be refused without revoking g0.
CONTROL=1 sends the request to another gateway.
Usage: self_revocation_reports_failure.py BINARY. Exit code 1 if g0 is revoked although every response is an error, 0 if
not, 2 on a set-up error.
"""

from access_support import IS_CONTROL, Gateway, run_main
from loopback_fleet import Fleet, log_message


def run_test():
    fleet = Fleet(4, 1, capacity="256MiB")
    gateways = [Gateway(fleet, f"g{index}", index) for index in range(2)]
    assert gateways[0].send_request("GET", "/api/v1/servers")[0] == 200, "g0 cannot list the servers"
    for _ in range(3):
        status_code, document = gateways[IS_CONTROL].send_request("DELETE", "/api/v1/gateways/g0/credential")
        log_message(f"DELETE: status_code={status_code} {document}")
        if status_code != 503:
            break
    list_status_code, document = gateways[0].send_request("GET", "/api/v1/servers")
    log_message(f"GET /api/v1/servers on g0: status_code={list_status_code} {str(document)[:200]}")
    if status_code != 200 and list_status_code != 200:
        return [f"g0 is revoked, but the request ended with status_code={status_code}"]
    return []


run_main(run_test)
