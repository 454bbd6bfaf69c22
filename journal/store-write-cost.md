# Write cost on a nearly full disk

Continues [store-layout](store-layout.md). Figures are **simulated** with `store_benchmark units` at 85% full, one run
each, unless marked. docs/internals/formats.md defines *single*, *loaded* and *mixed*.

## Problem

Single 4 KiB writes cost 1.28 (Zipf) and 1.74 (uniform) units against a target of 1.15, and mixed uniform traffic at 72%
load overloaded the disk. We suspected checkpoints and the journal. Counting by region showed otherwise:

| Units per write | Data | Tail slots | Journal pages | Checkpoints |
|---|---|---|---|---|
| 4 KiB Zipf, single | 1.000 | 0.258 | 0.012 | 0.007 |
| 4 KiB uniform, single | 1.000 | 0.723 | 0.012 | 0.008 |
| Mixed uniform, single | 2.052 | 0.011 | 0.026 | 0.015 |
| Mixed uniform, loaded | 1.440 | 0.107 | 0.026 | 0.015 |

## Packed blocks

No allocator can keep enough two-block runs: a uniform overwrite frees a block beside a free one with probability 0.28
at most. With Zipf 0.9 and perfect knowledge of the hot blocks we estimate 1.19. So the record must fit in the data block
itself, which is possible whenever LZ4 frees 75 bytes. We had dismissed this because it does nothing for random data; but
only encrypted or compressed guests write nothing else.

| Single writes, Zipf / uniform | All data compressible | Half | None |
|---|---|---|---|
| Before | 1.28 / 1.74 | 1.28 / 1.74 | 1.28 / 1.74 |
| Pack whenever a commit would need a tail slot | 1.05 / 1.04 | **1.39** / 1.39 | 1.28 / 1.74 |
| Not if hot data lacks only an announced area; pack at the lowest addresses | 1.04 / 1.05 | 1.15 / 1.38 | 1.28 / 1.74 |

The first rule put hot blocks among the cold ones, which made half-compressible traffic worse than before.

**Measured** on one real server (320 MiB on tmpfs, 85% full, 20,000 uniform writes at depth 1 after 60,000; write system
calls per NBD write): 1.046 with C++ source text as data, 1.758 with random bytes. Every block was correct after 15 kills.
The project's scenarios write random data, so they gain nothing.

| Choice | Reason |
|---|---|
| No flag in the index; the checksum tells packed from plain | Records, checkpoints and relocation stay unchanged. The writer excludes a collision. |
| A packed commit confirms nothing | Its block may be the only copy of its records, so it must not be reused before the next tail. A planted bug checks this. |
| 24 announced blocks | Costs 0.03 units per write. More would lengthen recovery and the unconfirmed suffix, now 32 commits instead of 8. |

For incompressible single writes the target stays **missed**, and we know no layout with 4 KiB alignment that meets it.

## A second attempt at 1.15 for incompressible data

Still **missed**: with format 4, single writes cost 1.28 (Zipf) and 1.75 (uniform), and loaded ones 0.98 and 1.36. The longer
records of that format add 0.01. Other designs, for uniform single writes:

| Design | Units per write | Why not |
|---|---|---|
| Fill the free blocks in address order (model, `model_gap_reads.py` of commit d2d4bcd0) | 1.72 | No gain; it validates the model |
| Also read the live blocks between near free ones, and rewrite them with the data and its tail (model, cheapest reads) | 1.60 | We had estimated 1.5. It rewrites other tenants' blocks in place, for 7%. |
| Batch for 5 ms even on an idle device | 1.37 | The median write takes 2.7 ms instead of 0.15 |
| Sell less capacity: 70% or 66% full | 1.32, 1.18 | That changes the target |

We now think that no design meets it with 4 KiB alignment. Nobody has checked this argument independently. Call two free
blocks *linked* if the server knows the contents between them. A write is one request only if it has two linked free blocks,
and it uses up one link. Moving known blocks creates no link on balance. Freeing a uniformly chosen block creates at most
`2 x free / live` = 0.35 links. Any other link needs a read. The best pattern alternates free and live blocks, and gives 3
links for 1.25 units. So a write costs at least 1 + 0.65 x 0.42 = 1.27, unless a large share of the device is cached or
tenants' own reads supply the links.

## Mixed uniform writes

At 650 requests a second on 900 IOPS, a write may cost 1.56 units before the device saturates.

| Change, each added to the last | Units per write | Write p99 |
|---|---|---|
| Before | 1.59 | 1,845 ms |
| Write back adjacent blocks together, however often each was written | 1.56 | 43 ms |
| Up to 7 blocks per write-back; an overwritten clean entry counts as rewritten (Zipf: 1.32 to 1.30) | 1.56 | 40 ms |
| While write-backs wait on a saturated device, the shaper batches writes for all of their slack | 1.52 | 5.4 ms |
| Temporary overwrites take the longest free runs (at 90% full: 1.56 to 1.55, 6.2 to 5.5 ms) | 1.52 | 5.4 ms |

The cost hardly moves because a queue enlarges the batches until the device just keeps up. Batching on purpose gives the
same saving without the queue.

| Also tried | Result |
|---|---|
| No write-back, with packed blocks | 1.30 per write but 1.55 per read; p99 185 ms |
| A cache of a third of the free runs, to leave longer ones | Overloaded at 90% full: best fit still cut the free space into 1,700 runs of 4 blocks |
| The longest runs also during defragmentation | It had not finished after 29 minutes: 3.0 units per write against 1.6 |
| Write-back for 4 KiB-only traffic | Loaded uniform p99 13 to 5 ms, but single writes 1.28 to 1.45 and 1.74 to 1.93. Not adopted. |

Such a write needs 0.4 units for its bytes, 0.9 for its write-back and its share of a tail. So 78% load, or 72% at 95%
full, still overloads the disk, and admission does not account for that.

## Unreadable blocks

The first tests with I/O errors on single blocks failed in five of seven cases. An error in a tail slot, in a *free* block
of a tail area, in unneeded parity or in two different journal pages made the disk unusable. Recovery now treats such a
block as corrupt. A transient failure of the whole device must not be handled so, because that would drop acknowledged
writes as torn. A block therefore counts as unreadable only if it fails before and after a successful read of a superblock.
