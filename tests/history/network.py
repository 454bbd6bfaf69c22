"""A private network with one namespace per host, and a router that drops packets with nftables. Requires root."""

import ctypes
import itertools
import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from ipaddress import IPv4Address
from pathlib import Path
from typing import BinaryIO

from scenario.partitions import CLONE_NEWNET, enter_network_namespace, run_nft

ROUTER_ADDRESS = IPv4Address("198.18.0.1")
THREAD_NAMESPACE = Path("/proc/thread-self/ns/net")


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


def _run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """Until `cleanup` ends, the calling thread and its children run on the router, which reaches every host."""

    def __init__(self, cleanup: ExitStack) -> None:
        self._cleanup = cleanup
        self._namespaces: dict[str, BinaryIO] = {}
        self._table_indexes = itertools.count()
        cleanup.enter_context(_switch_namespace(None))
        self._router = cleanup.enter_context(THREAD_NAMESPACE.open("rb"))
        _run_ip(f"address add {ROUTER_ADDRESS} dev lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_host(self) -> str:
        """Return the address of a new host."""
        link = f"host{len(self._namespaces)}"
        address = str(ROUTER_ADDRESS + 1 + len(self._namespaces))
        with _switch_namespace(None):
            self._namespaces[address] = self._cleanup.enter_context(THREAD_NAMESPACE.open("rb"))
            _run_ip(
                f"link add eth0 type veth peer name {link} netns /proc/{os.getpid()}/fd/{self._router.fileno()}",
                f"address add {address} peer {ROUTER_ADDRESS} dev eth0",
                "link set eth0 up",
                f"route add default via {ROUTER_ADDRESS}",
            )
        _run_ip(f"link set {link} up", f"route add {address} dev {link}")
        return address

    def enter_host(self, address: str) -> AbstractContextManager[None]:
        return _switch_namespace(self._namespaces[address])

    @contextmanager
    def drop_packets(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Silently drop the packets of each (source address, destination address) pair."""
        table = f"ip partition{next(self._table_indexes)}"
        elements = ", ".join(f"{source} . {destination}" for source, destination in links)
        run_nft(
            f"add table {table}\n"
            f"add chain {table} forward {{ type filter hook forward priority 0; }}\n"
            f"add rule {table} forward ip saddr . ip daddr {{ {elements} }} drop\n"
        )
        yield
        run_nft(f"delete table {table}\n")
