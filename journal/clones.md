# Clones and flattening

## Problem

50 virtual machines needed 50 copies of an image. Sharing one volume was no way out either: two readers on two gateways depose each other, and got 47% of the rate that they got on one gateway (real, below).

## Decision

A clone is an ordinary volume with a `VolumeSource` record. **A live block that is a hole is inherited**, and is read from the source snapshot at the same volume offset, without an epoch. Everything else follows from keeping holes and zeros apart.

| Who writes a zero extent | Kind (sequence modulo 4) |
|---|---|
| A trim, or the flattening of zeros | zeros |
| A settlement's rewrite | That of the extent that it rewrites |
| The history, for a live hole | inherited. Without a source it reads as zeros, so the history need not know what a clone is. |
| The repair that undoes an unacknowledged corrupt write | It keeps the write's version, so data gets the sequence of a hole. Former *zeros* are stored as a block of data, or they would expose the source. |

## Options

**Which zero extent is inherited?** Reserving one sequence in four for "inherited", and letting every other one mean zeros, would skip fewer sequences. But the repair above would then turn an inherited block into zeros, and a member cannot read the source.

**What does flattening leave?** The design copied only data, and dropped the source record. A gateway that opened the clone earlier would then have to learn of that before the source is deleted, and one that opened it later would write trims of any kind, which the first takes for holes. So flattening also stores zero extents, and the record stays. No gateway ever needs the news, and a hole whose source is gone is always an error, never zeros. A read that meets such a hole repeats once, because the flattening may have ended between its two steps. The cost is at least one index row per shard and 64 GiB of zeros. At first each run of zeros took one write per shard: 262 s for 10 TB with 5,000 scattered blocks in 102 shards. Joining the runs within each shard made that 17 s (real, single runs, each with a killed manager).

**Flattening against tenant writes.** Each write probes its blocks under the range lock, in the epoch in which it is sent, as a partial write reads them. If one is no longer inherited, the pass is repeated. That also replaces the design's rule of never resending across epochs.

**A partial write of an inherited block** fails once, reads the source, and starts again. Reading inside the attempt would save a round trip, but an outage of the source's shard would then hold the clone's epoch for 25 s.

**Holds.** Within a pool there is no hold record: the manager derives it from the clones, so it cannot leak. Across pools, the design took the hold first and accepted a leak after a crash. We create the clone first, and then record it in the source, under its never-reused ID. The source's manager asks the clone's pool every 10 s and before each deletion, and may take a missing clone for a deleted one. Nothing leaks, whichever of the clone, its pool or the command ends first. The price: if the command dies between its two steps, the clone is unprotected until the command is repeated or the flattening ends. Its reads then fail, and are never wrong.

**Whose budget?** Within a pool, a source read has the class of the clone's request, hedges like it, and counts for the source's shard. In another pool it yields to that pool's tenants, which is why such a clone is flattened at once.

## Read speed

An unwritten clone first took a probe of itself, a probe of the source and a read: three round trips for one. The clones of a snapshot now share a cache of its locations per gateway thread (`LocationCache`), filled 256 blocks per probe. An entry needs no invalidation, because one address and version always have the same contents; a mismatch repeats the probe.

Real processes, from `bench/measure_clones.py`: the test build, 8 servers, two gateways and fio on four cores of a host with a load average of 100. Medians of 5 alternating runs, with the range. CPU time is that of the servers and the first gateway.

| Unwritten clone / plain volume | Without the cache | With it |
|---|---|---|
| 4 KiB at depth 32, IOPS | 8,349 (8,160 to 9,779) / 14,587: 57% | 11,432 (9,945 to 12,323) / 16,338: 70% |
| The same, µs of CPU per read | 107 / 56 | 88 / 59 |
| 4 KiB at depth 1, IOPS | 1,568 / 2,203: 71% | 1,649 (1,602 to 1,798) / 2,038: 81% |
| 1 MiB at depth 4, MiB/s | 454 / 491: 92% | 456 (428 to 477) / 473: 96% |

| Two readers of 4 KiB at depth 32, IOPS | One gateway | Two gateways |
|---|---|---|
| One volume | 24,578 (23,696 to 29,024) | 11,478 (10,441 to 12,698): 47% |
| Two clones of one snapshot | 21,572 (18,532 to 22,067) | 18,636 (17,563 to 26,434): 86%, with one more process on the same cores |

500 clones of 10 GiB take 5.5 s with 8 commands at a time, and store 0 bytes. One command at a time takes 18.5 s; the manager's part is about 1 ms per clone in its log, and the rest is the start of the command and its lookups. Flattening 10 GiB with 256 MiB of data takes 1.4 s.

What stands in the way of 100%: the clone's own quorum read must show the hole before the source's data may be returned. Sending both at once would hide a round trip, but read the source in vain for every written block. An owner could remember its holes for the length of an epoch, but must still prove with a quorum that the epoch has not ended.

## Bugs found on the way

- **An open snapshot returned zeros after `cluster recover`.** The recovery expires the snapshots, but only the cleanup tells the control blocks, and an unchanged block is read without looking at one. A lost write then looked like a block that was never written. The shard's config now has `loss_revision`; members answer only under the current config, so no reader can miss it.
- **A write after skipped sequences was never "just above the watermark"**, for which members keep their last undo space. A healthy, full shard of a clone took no write (1 of 500 seeds). `skip_to_kind` now advances the watermark of an empty tail.
- A first version closed the connection when a partial write that might have been stored found its block inherited. That was needless, because a read that returns the hole has sealed the attempt, and merged sector writes would have reached it with a single gateway.

## Not built

Clones from or into encrypted pools, and clones of a snapshot that still needs another pool, are refused. In the simulator, clones are created before the faults begin, and a clone in another pool is mostly flattened by then; only directed tests have faults of its hold.
