# Workloads that nobody had tuned for

All figures are measured on real processes and tmpfs. Those with a range are three alternating runs on an idle machine;
the others are single runs on a host with a load average above 100. [workloads.md](figures-0.3.0/workloads.md)
has the current figures.

A survey ran about 40 combinations of fio, `qemu-img` and `nbdcopy`, on uncapped and on emulated devices. Request size,
alignment, flushes and several connections showed no cliff. Two ordinary operations did not finish within its timeout.

## Exporting a fragmented volume with QEMU

QEMU asks for one extent of the next 2 GiB, once per extent and twice per conversion. Each request listed up to 1,024
versions per shard and returned the first extent, so the time was quadratic.

| Option | Result |
|---|---|
| Adapt the queried length to the density of extents | Not built. A window of 64 extents still lists each one 64 times. |
| Cache the listing | Not built. A stale hole corrupts the copy, and only a probe of each shard shows that no other gateway wrote. |
| Keep the listing's boundaries as hints, and query only the hinted extent | 1,000 blocks in 2 GiB: from 7.4 s (6.9-7.8) to 1.4 s (1.3-1.4). |
| Also report 64 or more extents without a 1 MiB hole as data | 40,000 blocks: from over 20 s to 3.9 s (3.7-4.1). With hints alone, 160,000 round trips would take an estimated 40 s. |

## Zeroing a new volume

mkfs discards the whole device, and image copies zero every hole. A request wrote one tombstone per shard: about a million
per TiB of QEMU's 32 MiB requests, each charged to the budget, durable on three copies and never dropped. QEMU's requests
are also unaligned, so each allocated two data blocks.

The gateway now probes first and skips the shards in which no member has a version of the range. A read quorum would not
be enough: a tombstone also overwrites a failed write that only one member holds.

| Step | `qemu-img convert` of a 256 GiB hole | `nbdcopy` of a 1 TiB hole |
|---|---|---|
| Tombstones | 9.8 s (9.8-11.4) | over 12 s, 326 MiB of memory |
| A probe per request | 3.9 s (3.9-4.0), measured with the next step, which serial requests do not use | over 12 s, 471 MiB |
| Waiting requests share a probe, and count toward the connection's memory limit | | 0.75 s, 34 MiB |

The first version made `nbdcopy` no faster: it sends thousands of requests at once, their probes timed out behind each
other, and the tombstones that followed spent 71% of the gateway's time in the linear lock queue.

The simulator then failed 3 of 600 seeds, because a write could overtake a zeroing that was being probed. NBD permits
that, but the gateway had kept the order of arrival, so an overlapping write now waits. Another 2 of 3,000 failed because
a zeroing's own partial blocks waited behind those writes.

Unexplained: `nbdcopy` of a 256 GiB hole takes 0.2 to 0.3 s on the development host and 2.9 s on the idle machine.

## Block status of 40 TB: not improved

A request covers under 4 GiB, which is striped over all 124 shards, and needs a read quorum of each. That is 1.15 million
quorum reads at 5 µs each; 30% of the gateway's time goes to waking the servers. `qemu-img map` and `nbdcopy` ask for
2 GiB and 128 MiB at a time, and take proportionally longer.

| Option, none built | Reason |
|---|---|
| A lease on the answer | Correctness would depend on clocks. |
| One ownership check per server instead of per shard | It gains only in a fleet with fewer servers than the pool has replicas. |
| NBD's extended headers, with 64-bit lengths | The right fix, but Debian 12's QEMU and libnbd lack them. |
