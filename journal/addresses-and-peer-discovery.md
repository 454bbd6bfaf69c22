# Addresses and peer discovery

## Problem

A trial on hosts with several interfaces and a turnover of servers found three outages that no disk or process fault causes.
All figures are from real processes in network namespaces.

| Event | Result in 0.4.1 |
|---|---|
| The storage interface of every host gets its address 3 s after the server starts | Each server advertised its management address, and the cluster was still down after 45 s. |
| One host behind a join name with three records loses power | A connection spent its whole timeout on the first record, and gossip used no other. |
| The join servers are retired, and a gateway restarts later | Each attachment failed after 25 s with "server is shutting down". The log said nothing. |

## The advertised address

0.4.1 took the source address of any route to a join address, once. A default route matches every address, so it says nothing about where the peers are.

| Option | Verdict |
|---|---|
| Require `--advertise` | Not built: one more value per host, and no help with addresses from DHCP. |
| Wait until a peer answers a connection attempt | Not built: a management network that is routed to the storage network answers too, and retired join servers never do. |
| Always keep the last address | Not built: it keeps a wrong choice for ever. |
| Rank the routes, and repeat the choice while the server runs | Chosen. |

The order is a specific route, the last address, and the default route. The kernel reports the prefix length of the matching route
(`RTM_F_FIB_MATCH`). The server repeats the choice every 3 s, which sends no packet while its address exists. If the result changes, it stops as on SIGTERM and starts again
in the same process, because peers already handle a restart at a new address. So a wrong first choice lasts about 3 s longer than its cause.
The default route replaces a missing address only after 30 s, so that a link that flaps causes no restart.

Remaining: a server with a default route only cannot tell a late storage interface from none. It advertises the wrong address at its first start, until the interface appears.

## Names with several addresses

Connection attempts overlap: their number doubles every 100 ms, so the 2 s timeout covers any realistic name. Dividing the timeout among the addresses
would have failed on slow networks. A datagram goes to up to eight addresses, in rotation; gossip already tolerates duplicates.

## The peer cache

A running gateway already remembered up to 64 servers. It now stores them. Two rules keep it from attaching to a former cluster with the same secret:
the default file name contains a checksum of the join addresses, and the file is used only after those have failed. The second costs up to 5 s at a start
whose join addresses are silent. A thread writes the file, because its file system may be on one of the gateway's own volumes.

Commands have no cache. They fail at once and name the addresses, somebody is there to pass `--join`, and a deletion should not reach a cluster that the command line does not name.

## Messages

NBD has no error for "the backend does not answer". Clients print `NBD_REP_ERR_SHUTDOWN` as a stopping server and `NBD_REP_ERR_UNKNOWN` as a missing export.
`NBD_REP_ERR_POLICY` is the least specific refusal, so the gateway sends it with the cause as its text. libnbd 1.14 omits that text from its error, so the gateway's log has the cause too.
