# Writes to a hot block

A gateway runs one write per block at a time. On hosts short of CPU, 8 of 70 scenario runs failed because Zipf traffic
reached one block faster than one write per write latency, and its queue grew until the 25 s timeout.

| Option | Result |
|---|---|
| Send overlapping writes at once, ordered by version | Not built. After an epoch change they are sent again, and a reader could see the later value, the earlier, and the later again. |
| Merge the bytes of waiting writes (commit cb41442) | Also joins adjacent small writes. But 3 of 5,000 simulator seeds failed: a cancelled write stayed in the merged data and took effect late, or took the other writes with it. Data that may be stored cannot be split again. |
| **Do not send a write whose bytes a waiting write replaces; acknowledge it when that one is durable** | 5,000 seeds pass. The deferred write has never been sent, so it can be cancelled, and it queues again if the other fails. No data is copied. |

The queue of a block now drains in one write per connection and distinct byte range. A review ruled out deferring across
connections: a write of an abandoned connection could queue again behind newer data. Adjacent writes within one block still run in turn.

The simulator's copy count required each write's own value on the disks, and so rejected both designs. It now also accepts
the value of a later write of the same gateway. The planted bug `overwrite_by_failed_write` shows that it still requires
a write quorum at the acknowledgment.
