# The version gate

## Problem

The manual of 0.5.0 promises an upgrade rack by rack, but nothing computed the fleet's lowest protocol version. The fixes of
0.6.0 add Raft commands, stored fields and frames that a server of 0.5.0 would ignore or misread.

## Options

| Option | Result |
|---|---|
| Each sender checks the version of its link | Enough for a frame, but not for a Raft command, which a later voter must apply too. |
| Each manager checks its own members | Every pool has its own gate, and a repair can add an old server afterwards. |
| Each server derives the version from its rack summaries | A server that has just joined knows only itself, and would open the gate. |
| A command in the directory's log | The servers that are no voters need gossip anyway, and a recovery of the directory could lose it. |
| An operator's command | It is safe, but a forgotten step would leave the fixes off. |
| The directory's leader lists the fleet, and raises a maximum in the cluster record | Chosen. A maximum needs no order, so it survives elections and recoveries. |

The listing is gossip, and can miss a server. So the gate does not rest on it alone: a process that knows of the open gate
refuses every outgoing link to an older server. Only servers listen, so this needs no role in the handshake, and gateways of
0.5.0 keep working. A server that is down holds the gate until it is upgraded or removed, because refusing it could cost a
shard its majority.

The leader lists the fleet only when all servers in its own sample support a higher version, so a cluster that is not being
upgraded pays nothing but 2 bytes in each gossip datagram.

`tests/guest/test_rolling_upgrade.py` upgrades the binary of 0.5.0 under load, with the gateways before and after the gate opens.
