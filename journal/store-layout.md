# Store layout

## Problem

Fleets are sold to 80-90% of both device IOPS and capacity, so a 4 KiB write should cost at most 1.15 I/O units at 85%
full, and a read 1.0. A request of up to 16 KiB is one unit. Writes often arrive singly, must be durable after one device
latency, and may not overwrite the only durable copy. Each write carries about 40 bytes of metadata.

Unless marked as an estimate, figures are **simulated** with the production store (`store_benchmark units`, 512 MiB,
70% writes, last sixth of 0.4 to 2.4 million requests), as units per write / per read. *Mixed* is 70% 4 KiB, 15% 8 KiB
and 15% 16 KiB at any offset. docs/internals/formats.md has the current figures.

## Layouts built

Each row adds to the one before. Zipf 0.9, 85% full, single writes. `StoreOptions` has a switch for each step.

| Layout | 4 KiB | Mixed | Mixed write p99 at 30% load |
|---|---|---|---|
| 1. Redirect-on-write with a group-committed journal | 2.02 / 1.00 | 2.15 / 1.43 | 6.6 ms |
| 2. Journal tail in the data's request | 1.77 / 1.00 | 2.16 / 1.54 | 10.8 ms |
| 3. Cold data fills isolated blocks | 1.25 / 1.00 | 1.51 / 1.43 | 3.5 ms |
| 4. Write-back to the previous address | not used | 1.67 / 0.60 | 1.1 ms |

**1.** Group commit gains nothing at a few hundred writes a second: 2.02 at every fill.

**2.** A header per write must stay until a log covers it, and then leaves a one-block hole. So the inline block is the
journal's whole last page: the next commit supersedes it, and later data overwrites it. Recovery scans only the announced
areas. This gives 1.02 (mixed: 1.06) at 50% full, but little at 85%. The reason is a conservation law. Each written
block uses up one pair of adjacent free blocks. Freeing a random block creates `2 x free / live` such pairs, so the
supply keeps up only below two thirds full. Predicted for uniform writes at 85%: 1.7; simulated: 1.73.

**3.** The law holds locally, so the free third need only lie among the hot blocks. One age byte per block predicts
which data is cold. The threshold follows the supply of adjacent blocks. Variants, mixed at 85%:

| Variant | Units per write |
|---|---|
| Only single blocks may be cold | 2.11: they cannot fill the holes that larger writes leave |
| Writes of up to 16 KiB may be cold | 1.58 |
| Age without history, against 3/4 of the previous age carried over | 1.65 against 1.57 |
| Hot data at high addresses | no change; removed |
| A write that fits in no area still puts its last blocks and the tail in one | 1.56 to 1.51 |

**4.** We first estimated that write-back would gain 10% at most, and did not build it. That was wrong twice. Real
placement fills the fastest disks to 95%, where layout 3 costs 1.86 / 1.45. And batching, which we counted on under
load, needs long free runs, which layout 3 destroys. With 2 ms batches at a nominal load of 75%:

| Fill | Layout 3 | p99 | Layout 4 | p99 |
|---|---|---|---|---|
| 50% | 0.70 / 1.37 | 2.1 ms | 1.18 / 0.58 | 2.5 ms |
| 70% | 0.99 / 1.44 | 7.1 ms | 1.19 / 0.60 | 2.7 ms |
| 78% | 1.12 / 1.46 | 16 ms | 1.21 / 0.61 | 2.8 ms |
| 95% | 1.26 / 1.49 | 130 ms | 1.31 / 0.67 | 3.8 ms |

Reads below 1.0 are memory hits on recently written blocks; a guest with its own cache will see fewer of them. Without
skew, layout 4 costs 2.11 / 1.03 against 2.13 / 1.55 at 85%. For 4 KiB alone it costs 1.54 / 0.51 against 1.30 / 1.00,
so it is used only from 70% full and when some writes are larger. Three faults appeared on the way:

- Sequential filling left one isolated block per tail area, 2% of the device, which at 95% full was nearly all of the
  free space. An area now holds its whole run and announces a prefix.
- Backfill landed between temporary blocks and cut their runs. Filling from 85% to 96% ended at 1.32 / 1.35 and 117 ms.
  With a separate run for new data: 1.42 / 0.66 and 6.6 ms.
- Overload overflowed the cache, and the bypassing writes fragmented the device for good. Commits now wait. Without the
  shaper's bound on the device queue, a lasting overload at 90% full or more still ends in layout 3.

## Considered and not built (estimates)

| Option | Why not |
|---|---|
| A log with segment cleaning | About 1.5 extra units per block at 85% |
| Reading live blocks between holes to join them | Uniform 4 KiB from 1.74 to about 1.5, and it splits extents |
| A 512-byte header sector between each two blocks | 1.0 per write, but takes 6% of the capacity and misaligns real disks |
| Compressing a block to make room for its metadata | Nothing for encrypted or random data |
| Delaying commits in the store | Simulated: a 2 ms interval took 1.17 to 0.85. It belongs in the shaper, which knows the deadlines. |

## Result

The target of 1.15 at 85% holds with batching (0.86 skewed, 1.15 uniform) and is **missed for single writes** (1.24 and
1.74). We found no layout with 4 KiB alignment and 97% capacity that could meet it for uniform single writes.
[store-background-work](store-background-work.md) continues with pacing, caching and defragmentation.

## Index and CPU (measured)

A B-tree entry per extent would take about 34 bytes (estimate), so the index is a B-tree of sorted arrays with 16-byte
entries and a per-array epoch table. At 20 GiB the profile was cache misses: 22% in the binary search of an array and
17% in fetching checksums for checkpoints. Two passes of independent loads and a separate fetch loop together took an
overwrite from 4.9 (4.4-4.9) to 3.4 (3.2-3.5) µs; the interval also added write-back, which this load does not use.

Writes of 1 MiB reached 52% of the bare device with four commits in flight and one copy to align the data. The limit
for large writes is now eight. Three alternating runs on a loaded host were too noisy to show a difference.
