"""A client that reconnects with POOL/VOLUME overwrites a later volume of that name.

The client loses its gateway. Its volume is deleted and created again, and another client writes the new one. The first
client then reconnects and writes. With CONTROL=1, it uses POOL/VOLUME/ID.
"""

import nbd

from loopback_fleet import log_message, make_block
from replication_support import IS_CONTROL, TrackedFleet, check_read, run_main
from store_support import connect_export


def main():
    fleet = TrackedFleet(rack_count=3, servers_per_rack=1)
    fleet.create_pool("p", 2, iops=100, volume_mib=1)
    former_name = fleet.get_json("volume", "show", "p/v")["export"] if IS_CONTROL else "p/v"
    former_client = connect_export(fleet.start_gateway("g0"), former_name)
    former_client.pwrite(make_block(1, 0), 0)
    fleet.stop_processes(["g0"])
    fleet.run_command("volume", "delete", "p/v", "--force", check=True)
    fleet.run_command("volume", "create", "p/v", "--size", "1MiB", check=True)
    socket_path = fleet.start_gateway("g0")
    new_client = connect_export(socket_path, fleet.get_json("volume", "show", "p/v")["export"])
    new_client.pwrite(make_block(2, 0), 0)
    try:
        connect_export(socket_path, former_name).pwrite(make_block(1, 0), 0)
    except nbd.Error as error:
        log_message("the gateway refused the former client:", error.string)
    result, _ = check_read(new_client, 2, 0)
    log_message("expected: ok; got:", result)
    return result == "ok"


run_main(main)
