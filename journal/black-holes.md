# Paths that drop large packets

## Problem

With MTU 9,000 on the hosts and 1,500 on one server's switch port, handshakes and heartbeats passed. The first large frame stalled
its link, which closed after 3 s, and the next link worked again. Each return restarted the 5 s grace period, so on real processes the
pools alternated between healthy and degraded.

## Options

| Option | Assessment |
|---|---|
| Pad the handshake, so that such a server counts as silent | Not built. It costs 9 KB each way per connection, and a gateway behind such a port would reach nobody. |
| `net.ipv4.tcp_mtu_probing` | A host setting that is off by default. |
| **Reconnect with `TCP_MAXSEG` 1,024** | The SYN announces it, so it binds both directions and old peers. The real pools were healthy after 2 minutes, with no I/O error. |
| **Move off a server that stays late** | Covers flapping and partial partitions, which small segments do not cure. See [jitter](jitter.md). |

## False alarms

One timeout is no evidence, since a pause of 4 s causes one too. We first required two within 15 s, and the simulator produced those
from partitions and power losses. Now a failed connection attempt between them clears the suspicion. The interval became
2 minutes, because a leader sends a new voter its one large message only every 40 s. Severe congestion can still
trigger it: 4 warnings among 300 real servers whose links tenants saturated. Such a link keeps its small segments until it closes.
