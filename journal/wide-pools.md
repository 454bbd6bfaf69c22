# Layouts of wide pools

A 40 TB pool has 1,356 shards. Each volume lists nearly all of them twice, so 1,000 volumes make a catalog of about 4 MB.
Figures are from 120 real servers on a shared host with a load average of 45 to 120, one run each.

## Creating volumes

The manager copied the whole catalog for each of 118 members, and then blanked the unchanged volumes.

| Change, cumulative | Manager CPU, first and 1,000th volume | Manager memory |
|---|---|---|
| None | 626 ms for the last | 1,100 MiB |
| Deltas from a list of recent changes; shard bitmaps; one volume set for all members on a server | 21 ms, 45 ms | 72 MiB |
| `volume create` fetches one volume, not the layout, to print its export name | 19 ms, 20 ms | 70 MiB |
| Other work on the manager and the store | 8 ms, 26 ms | 80 to 101 MiB |
| Bitmaps in the stored Raft snapshot | 8 ms, 9 ms | 64.5 MiB |

The manager already has 47 MiB after it creates the pool. Each compaction holds several copies of the Raft snapshot. We
first kept lists there, because a voter of 0.3.0 can be chosen at any time, and as the manager it would take the shards
for empty. But such a voter gets a snapshot only by a message, so the sender now expands it.

| Encoding | Size per segment | Verdict |
|---|---|---|
| List | 2.6 KB | The cause |
| Ranges | A few bytes, until deletions and mixed stripe sizes scatter the shards with the most free space | Unbounded |
| **Bitmap** | 170 B | Chosen |
| Stripe a volume over few shards | Small | One volume could no longer use the pool's IOPS. [Later solved](volume-width.md) |

## Attachments

Each attachment fetched the whole layout, once to negotiate and once on the thread that serves it.

The plan was one layout per gateway, updated by deltas. That still sends every volume to each of a thousand gateways
that need one each. So a request names its volumes, and only configs come as deltas. 2,000 attachments take 0.8 s through
one gateway and 0.9 s through 50.

An attached volume on the same gateway still waited up to 198 ms. We blamed its own first connections and fences, but
those take 41 to 92 ms. Each attachment caused a report to the manager, and each report searched all shards for late
servers. Searching at most twice a second gave 44 ms. Letting a burst share its reports then gave 52 ms, and shortened the
attachments from 0.8 to 0.6 s. The volume still misses that window.

## A silent rack

Our benchmark showed a stall of 2 s, and we suspected hedging and layout collections. But the gateway saw no request above
0.4 s. The load had connected just before the fault, and the second lookup, on the serving thread, waited for an election
after the handshake had succeeded. That lookup now accepts any answer with the negotiated volume. The benchmark also
lets its load run for 2 s first, so it no longer covers that case. The longest request was then 173 ms, on a host that
stalls a request for 120 ms without any fault of the cluster, and 5 ms in simulated time with 24 servers.
