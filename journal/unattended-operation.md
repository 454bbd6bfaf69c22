# Running without an operator

## Removing dead servers

Pools replace a dead server by themselves, but it stays in the gossip of its rack and in every listing, and a rebuild of a group may wait for it.

| Option | Assessment |
|---|---|
| The directory's leader removes them | Needs no further process, but a cluster-wide setting, and a scan of every pool from a server that serves block I/O. Not built |
| `server remove --silent-for`, from a timer | The gossip does not record since when a server is down. Not built |
| **`gateway run --remove-servers-after`** | Chosen. It observes the outage itself, so a restart only delays a removal. A removal changes no quorum, so a race loses nothing |

It removes nothing while any pool lacks a manager or is unavailable, because that pool's references are unknown.
