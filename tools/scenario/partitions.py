"""Partitions servers on the loopback interface with nftables, in a private network namespace. Requires root."""

from harness.network import run_nft

# The group ID of a server process equals its port. A set holds the ports of the servers that are cut off.
RULESET = """
table inet partitions {
  set inbound { type inet_service; }
  set outbound { typeof meta skgid; }
  chain output {
    type filter hook output priority 0;
    th dport @inbound meta mark set 1
    tcp sport @inbound meta mark set 1
    meta skgid @outbound th dport < 32768 meta mark set 1
  }
  chain input {
    type filter hook input priority 0;
    meta mark 1 drop
  }
}
"""

SETS_BY_DIRECTION = {"inbound": ["inbound"], "outbound": ["outbound"], "both": ["inbound", "outbound"]}


def install_partition_rules() -> None:
    run_nft(RULESET)


def partition_server(port: int, direction: str) -> None:
    """Silently drop the connections and datagrams to the server (inbound), from it (outbound), or both."""
    run_nft("".join(f"add element inet partitions {name} {{ {port} }}\n" for name in SETS_BY_DIRECTION[direction]))


def heal_server(port: int) -> None:
    # Deleting an absent element is an error, so the transaction adds it first.
    run_nft(
        "".join(
            f"{verb} element inet partitions {name} {{ {port} }}\n"
            for name in SETS_BY_DIRECTION["both"]
            for verb in ("add", "delete")
        )
    )
