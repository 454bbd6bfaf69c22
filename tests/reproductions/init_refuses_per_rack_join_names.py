"""`cluster init` succeeds once `server list` shows every server as up. Usage: SCRIPT BINARY.

Each server joins by host name: the first server of its own rack, and the first server of the cluster. Every address
answers. CONTROL=1 writes the same join lists with the advertised IP address.
"""

from loopback_fleet import get_rack
from operator_support import IS_CONTROL, OperatorFleet, run_main

HOST = "127.0.0.1" if IS_CONTROL else "localhost"


class InitRefusedError(Exception):
    pass


class PerRackJoinFleet(OperatorFleet):
    def start_servers(self, names):
        for name in names:
            ports = sorted({self.base_port, self.base_port + get_rack(name)})
            self.overrides[name] = {"--join": ",".join(f"{HOST}:{port}" for port in ports)}
        self.environment["FEDPOOL_JOIN"] = self.overrides["r1s0"]["--join"]
        super().start_servers(names)

    def run_command(self, *arguments, check=False):
        if arguments != ("cluster", "init"):
            return super().run_command(*arguments, check=check)
        assert self.wait_until_up(self.servers), "not every server is up"
        for _ in range(2):
            result = super().run_command(*arguments)
            if result.returncode == 0:
                return result
        raise InitRefusedError(result.stderr)


def main():
    try:
        PerRackJoinFleet(4, 2)
    except InitRefusedError as error:
        print(f"all 8 servers are up, but `cluster init` failed twice: {error}")
        return 1
    return 0


run_main(main)
