# A limit on the writes above the watermark

## Problem

One pending write holds back the watermark, while any number of later ones complete. Members retain what all of them have replaced, and the next seal
must list them. To bound the seal, it joined extents above 256, and a failed write inside a joined extent was not aborted.

| Option | Result |
|---|---|
| Members skip every sealed version of a long tail | [A stale read](bugs/failed_writes/failed-write-in-long-tail.md). Reverted. |
| Limit the writes in flight | Does not bound the tail: completed writes stay above a pending one. Not built. |
| **Send no write more than 256 above the watermark, and join no extents** | Chosen. A longer tail of 0.4.1 gets a longer seal; the test has 1,000 extents. |

A write waits in FIFO order after it has read its partial blocks and before the check of its origin, because nothing may delay it after that check.
It needs no timer: the oldest write is always sent, and commits or ends the epoch. The rewrites of a settlement have no limit, because its watermark cannot advance before they end.

## Cost

Measured on real processes: three servers on tmpfs, 4 KiB random writes for 3 s, alternating. All shared four cores of a host with a load of 100,
so the runs exclude only a large loss. We did not record the pool's shard count or how often the tail was full.

| Queue depth | Before, 1,000 IOPS | With the limit |
|---|---|---|
| 32 | 8.1, 8.1, 8.6 | 8.3, 8.9, 9.5 |
| 1,024 | 9.6, 10.7, 11.5 | 8.8, 10.7, 11.0 |

By calculation, one volume writes at most 256 requests per write latency to one shard, or 256,000 a second at 1 ms. A write that full members refuse now
stops its volume's other writes to that shard after 256, until its timeout. Seals are no longer shortened, so each crash of a gateway beside an absent member adds up to a few KiB.

## Little undo space

On sold-out servers, members refuse all but the oldest write. That caused no deadlock, but each refused write waited for its retry timer of up to 250 ms: in simulation,
88 of 768 overwrites completed in 20 s. A refused write is now repeated as soon as it is the oldest, and all complete (`FullTail.*`).
