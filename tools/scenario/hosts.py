"""Synchronizes the runners of a multi-host run.

Every host runs the same scenario file. The runners exchange only server names and results, through host 0.
"""

import json
import socket
from io import BufferedRWPair
from typing import Any

from harness.waiting import wait_until

CONNECT_TIMEOUT_S = 300


class HostGroup:
    """Every host must call gather, broadcast and wait_for_all in the same order."""

    def __init__(self, addresses: list[str], index: int, port: int) -> None:
        self.addresses = addresses
        self.index = index
        self.is_coordinator = index == 0
        self._peers: list[BufferedRWPair] = []
        if not self.is_coordinator:
            self._add_peer(
                wait_until(lambda: _try_connect(addresses[0], port), "the runner on host 0", CONNECT_TIMEOUT_S)
            )
        elif len(addresses) > 1:
            with socket.create_server((addresses[0], port), backlog=len(addresses)) as listener:
                listener.settimeout(CONNECT_TIMEOUT_S)
                for _ in addresses[1:]:
                    self._add_peer(listener.accept()[0])

    def gather(self, value: Any) -> list[Any]:
        """Return the JSON values of all hosts on the coordinator, and an empty list elsewhere."""
        if self.is_coordinator:
            return [value, *self._receive_values()]
        self._send_value(value)
        return []

    def broadcast(self, value: Any) -> Any:
        """Return the coordinator's JSON value on every host."""
        if not self.is_coordinator:
            return self._receive_values()[0]
        self._send_value(value)
        return value

    def wait_for_all(self) -> None:
        self.gather(None)
        self.broadcast(None)

    def _add_peer(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._peers.append(connection.makefile("rwb"))

    def _send_value(self, value: Any) -> None:
        for peer in self._peers:
            peer.write(json.dumps(value).encode() + b"\n")
            peer.flush()

    def _receive_values(self) -> list[Any]:
        lines = [peer.readline() for peer in self._peers]
        if not all(lines):
            raise ConnectionError("the runner on another host has exited")
        return [json.loads(line) for line in lines]


def _try_connect(host: str, port: int) -> socket.socket | None:
    try:
        return socket.create_connection((host, port))
    except ConnectionRefusedError:
        return None
