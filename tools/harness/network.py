"""A private network with one namespace per host, and a router that drops packets with nftables. Requires root."""

import ctypes
import itertools
import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from ipaddress import IPv4Network
from pathlib import Path
from typing import BinaryIO

CLONE_NEWNET = 0x40000000
SUBNET = IPv4Network("198.18.0.0/16")
ROUTER_ADDRESS = str(SUBNET[1])
THREAD_NAMESPACE = Path("/proc/thread-self/ns/net")


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_network_namespace() -> None:
    """Move the calling thread into a new network namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError(f"a network namespace requires root: unshare: {os.strerror(ctypes.get_errno())}")
    _run_ip("link set lo up")


def _set_namespace(namespace: BinaryIO) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
        raise OSError(f"setns: {os.strerror(ctypes.get_errno())}")


@contextmanager
def _switch_namespace(namespace: BinaryIO | None) -> Iterator[None]:
    """Run this thread in `namespace`, or in a new one if it is None."""
    with THREAD_NAMESPACE.open("rb") as previous:
        if namespace:
            _set_namespace(namespace)
        else:
            enter_network_namespace()
        try:
            yield
        finally:
            _set_namespace(previous)


def _get_namespace_path(namespace: BinaryIO) -> str:
    return f"/proc/{os.getpid()}/fd/{namespace.fileno()}"


def format_address_set(addresses: Iterable[str]) -> str:
    return f"{{ {', '.join(addresses)} }}"


class PacketFilter(AbstractContextManager["PacketFilter"]):
    """Rules on the router. They apply from construction until remove_rules or the end of a `with` block."""

    def __init__(self, table_name: str, rules: Iterable[str]) -> None:
        self._table = f"ip {table_name}"
        body = "".join(f"{rule};" for rule in rules)
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {body} }};" for hook in ("input", "forward", "output")
        )
        run_nft(f"table {self._table} {{ {chains} }}\n")

    def remove_rules(self) -> None:
        # Deleting an absent table is an error, so the transaction adds it first.
        run_nft(f"add table {self._table}\ndelete table {self._table}\n")

    def __exit__(self, *_: object) -> None:
        self.remove_rules()


class Network:
    """Until `cleanup` ends, the calling thread and its children run on the router, which reaches every host."""

    def __init__(self, cleanup: ExitStack) -> None:
        self._cleanup = cleanup
        self._namespaces: dict[str, BinaryIO] = {}
        self._addresses = map(str, itertools.islice(SUBNET.hosts(), 1, None))
        self._table_indexes = itertools.count()
        cleanup.enter_context(_switch_namespace(None))
        self._router = cleanup.enter_context(THREAD_NAMESPACE.open("rb"))
        # Packets to a detached address go to a link on which nothing answers, as on a LAN.
        _run_ip(
            f"address add {ROUTER_ADDRESS} dev lo",
            "link add unused type veth peer name unused-peer",
            "link set unused up",
            "link set unused-peer up",
            f"route add {SUBNET} dev unused",
        )
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def allocate_address(self) -> str:
        return next(self._addresses)

    def get_link_name(self, address: str) -> str:
        """Return the router's interface to `address`. The other end of the link is eth0."""
        return "to" + address.split(".", 2)[2]

    def attach_host(self, address: str) -> None:
        """Create a namespace that has `address`, unless one exists."""
        if address in self._namespaces:
            return
        link = self.get_link_name(address)
        with _switch_namespace(None):
            self._namespaces[address] = self._cleanup.enter_context(THREAD_NAMESPACE.open("rb"))
            _run_ip(
                f"link add eth0 type veth peer name {link} netns {_get_namespace_path(self._router)}",
                f"address add {address} peer {ROUTER_ADDRESS} dev eth0",
                "link set eth0 up",
                f"route add default via {ROUTER_ADDRESS}",
            )
        _run_ip(f"link set {link} up", f"route add {address} dev {link}")

    def detach_host(self, address: str) -> None:
        """Discard the namespace of `address`. Its peers receive no FIN and no RST."""
        if namespace := self._namespaces.pop(address, None):
            _run_ip(f"link delete {self.get_link_name(address)}")
            namespace.close()

    def get_namespace_path(self, address: str) -> str:
        return _get_namespace_path(self._namespaces[address])

    def enter_host(self, address: str) -> AbstractContextManager[None]:
        """Sockets that this thread creates in the `with` block belong to the host at `address`."""
        return _switch_namespace(self._namespaces[address])

    def filter_packets(self, *rules: str) -> PacketFilter:
        """Apply nftables rules, such as "tcp dport 7100 drop", to all packets between hosts and to the router's."""
        return PacketFilter(f"filter{next(self._table_indexes)}", rules)

    def drop_packets(self, links: Iterable[tuple[str, str]]) -> PacketFilter:
        """Silently drop the packets of each (source address, destination address) pair."""
        pairs = format_address_set(f"{source} . {destination}" for source, destination in links)
        return self.filter_packets(f"ip saddr . ip daddr {pairs} drop")
